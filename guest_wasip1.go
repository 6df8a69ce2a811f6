package qgraph

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/client/guest"
)

// This file replaces tx.go and errors.go in a deployed function. They document its names.

const (
	MaxKeyBytes       = keyspace.MaxKeyBytes
	MaxObjectBytes    = keyspace.MaxObjectBytes
	MaxWrittenObjects = keyspace.MaxWrittenObjects
	MaxWrittenBytes   = keyspace.MaxWrittenBytes
	MaxReadObjects    = keyspace.MaxReadObjects
)

type (
	Tx          = guest.Tx
	Object      = guest.Object
	Ref         = guest.Ref
	Clock       = guest.Clock
	ClockEntry  = vclock.Entry
	Bound       = guest.Bound
	Traversal   = guest.Traversal
	ScanOptions = guest.ScanOptions
	Query       = guest.Query
	Page        = guest.Page
	Totals      = guest.Totals
)

var (
	ErrNotFound         = guest.ErrNotFound
	ErrBound            = guest.ErrBound
	ErrUniqueViolation  = guest.ErrUniqueViolation
	ErrUnavailable      = guest.ErrUnavailable
	ErrOverloaded       = guest.ErrOverloaded
	ErrTooLarge         = guest.ErrTooLarge
	ErrInvalid          = guest.ErrInvalid
	ErrPermissionDenied = guest.ErrPermissionDenied
	ErrReadOnly         = guest.ErrReadOnly
	ErrTxDone           = errors.New("qgraph: transaction used after its function returned")
	ErrClosed           = errors.New("qgraph: client is closed")
	ErrOutcomeExpired   = errors.New("qgraph: outcome expired")
)

type BoundError struct{ Key, Counter, Message string }

func (e *BoundError) Error() string { return ErrBound.Error() + ": " + e.Message }
func (e *BoundError) Unwrap() error { return ErrBound }

type UniqueViolationError struct{ Index, Key, ExistingKey string }

func (e *UniqueViolationError) Error() string { return ErrUniqueViolation.Error() + ": " + e.Key }
func (e *UniqueViolationError) Unwrap() error { return ErrUniqueViolation }

func Min(limit int64) Bound { return guest.Min(limit) }
func Max(limit int64) Bound { return guest.Max(limit) }

func refuseWrite(_ *Tx, key string, cause error) error { return guest.RefuseWrite(key, cause) }
