//go:build !linux

package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func setDirectIO(vfs.File, bool) (isDirect bool, err error) { return false, nil }

func newAsyncWriter(int) (asyncWriter, error) { return nil, errors.ErrUnsupported }
