package schema

import (
	"errors"
	"math"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// MaxCommitSteps bounds the checks of all values of one commit.
const MaxCommitSteps = 8 * MaxValueSteps

// unsafeBatch makes the members of a batch run alone (M3).
var unsafeBatch = &wire.Failure{Code: wire.Code_CODE_INVALID, Message: "the batch may hide a member's violation of a schema"}

// Set has the schemas of a catalog. It is immutable.
type Set struct{ members []member }

type member struct {
	prefix string
	*Schema
	err error // instead of Schema
}

// CompileSet takes documents that a server has accepted. One that fails here, as after a change of the library, refuses every value.
func CompileSet(sources ...*wire.Schema) *Set {
	set := new(Set)
	for _, source := range sources {
		compiled, err := compileStored(source.Document)
		set.members = append(set.members, member{source.Prefix, compiled, err})
	}
	return set
}

// CoversKey reports whether any of sources applies to the object with key.
func CoversKey(sources []*wire.Schema, key string) bool {
	for _, source := range sources {
		if coversKey(source.Prefix, key) {
			return true
		}
	}
	return false
}

func coversKey(prefix, key string) bool {
	return strings.HasPrefix(key, prefix) && !strings.HasPrefix(key, keyspace.SystemPrefix)
}

// CheckValue returns the violation of the first schema that value does not fit, and that schema's prefix. Its only
// error is ErrTooManySteps.
func (s *Set) CheckValue(key, value string, remainingSteps *int) (prefix string, _ *wire.SchemaViolation, _ error) {
	return s.checkValue(key, value, remainingSteps, false)
}

// SummarizeViolation returns nil if value is valid. The result has no part of value, so it may outlast the object.
func (s *Set) SummarizeViolation(key, value string) *wire.SchemaViolation {
	_, violation, _ := s.checkValue(key, value, new(math.MaxInt), true) // the budget leaves no error
	return violation
}

func (s *Set) checkValue(key, value string, remainingSteps *int, summarizes bool) (prefix string, _ *wire.SchemaViolation, _ error) {
	for _, m := range s.members {
		if !coversKey(m.prefix, key) {
			continue
		}
		err := m.err
		if err == nil {
			err = m.Check(value, remainingSteps)
		}
		switch violation, isViolation := errors.AsType[*Violation](err); {
		case errors.Is(err, ErrTooManySteps):
			return "", nil, err
		case isViolation && m.err == nil:
			if summarizes {
				violation = newViolation(m.summarizePath(violation.Path), violation.Summary)
			}
			return m.prefix, &wire.SchemaViolation{Key: key, Path: truncateText(violation.Path), Message: truncateText(violation.Message)}, nil
		case err != nil:
			return m.prefix, &wire.SchemaViolation{Key: key, Message: truncateText(err.Error())}, nil
		}
	}
	return "", nil, nil
}

func truncateText(text string) string {
	const maxBytes = 300
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxBytes)], ""))
}

// CheckCommit returns a failure unless every value that commit writes is valid, also those that later members of its
// batch overwrite. isDescribed is set if the client knew which writes need their overwritten bodies. The only error is
// ErrTooManySteps.
func (s *Set) CheckCommit(commit *wire.Commit, isDescribed bool, remainingSteps int) (*wire.Failure, error) {
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			if failure, err := s.checkWrite(write, commit.IsBatch, isDescribed, &remainingSteps); failure != nil || err != nil {
				return failure, err
			}
		}
	}
	return nil, nil
}

func (s *Set) checkWrite(write *wire.Write, isBatch, isDescribed bool, remainingSteps *int) (*wire.Failure, error) {
	isCovered := false
	for _, m := range s.members {
		isCovered = isCovered || coversKey(m.prefix, write.Key)
	}
	if !isCovered || len(write.RefEdits) > 0 { // an edit of references keeps the value
		return nil, nil
	} else if isBatch && (!isDescribed || write.Indexing.GetOmitsOverwritten()) {
		return unsafeBatch, nil
	}
	failure, err := s.checkBody(write.Key, wire.Body{Content: write.Content, Exists: !write.Delete}, remainingSteps)
	for _, delta := range write.Indexing.GetOverwritten() {
		if *remainingSteps -= 1 + len(write.Content)/bytesPerStep; failure != nil || err != nil {
			break
		} else if *remainingSteps < 0 {
			return nil, ErrTooManySteps
		}
		failure, err = s.checkBody(write.Key, delta.BuildBody(write.Content), remainingSteps)
	}
	return failure, err
}

func (s *Set) checkBody(key string, body wire.Body, remainingSteps *int) (*wire.Failure, error) {
	if !body.Exists {
		return nil, nil
	}
	prefix, violation, err := s.CheckValue(key, wire.FindValue(body.Content), remainingSteps)
	if violation != nil {
		return wire.NewSchemaViolation(prefix, violation), nil
	}
	return nil, err
}
