//go:build !linux

package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bypassPageCache(vfs.File) (isDirect bool, err error) { return false, nil }

func newAsyncWriter(int) (asyncWriter, error) { return nil, errors.ErrUnsupported }
