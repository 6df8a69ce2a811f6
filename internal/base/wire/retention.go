package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// The entity with the cluster's encoded ChangeRetention, and the key of its object.
const (
	RetentionKind MetadataKind = "retention"
	RetentionName              = "changes"
	RetentionKey               = keyspace.MetadataPrefix + string(RetentionKind) + "/" + RetentionName
)

// FindChangeRetention returns the cluster's retention, or nil if it retains no changes. layout has it until m has a version.
func (m *Metadata) FindChangeRetention(layout *Layout) *ChangeRetention {
	if m.GetVersion() == 0 {
		return layout.GetChangeRetention()
	}
	if value, found := m.Get(RetentionKind, RetentionName); found {
		return DecodeChangeRetention(value)
	}
	return nil
}

// SetChangeRetention stores the limits of retention in the draft of the version after m's. Without limits it deletes them.
func (m *Metadata) SetChangeRetention(retention *ChangeRetention) {
	if retention.IsEmpty() {
		m.Delete(RetentionKind, RetentionName)
		return
	}
	m.Put(RetentionKind, RetentionName, retention.EncodeEntity(m.Version+1))
}

// EncodeEntity returns the value of the entity that has the limits of r from metadataVersion on.
func (r *ChangeRetention) EncodeEntity(metadataVersion uint64) []byte {
	return Encode(&ChangeRetention{
		MaxAgeMs: r.MaxAgeMs, MaxBytes: r.MaxBytes, Id: metadataVersion,
		PreviousPrefixes: r.PreviousPrefixes, ExcludedPrefixes: r.ExcludedPrefixes,
	})
}

// DecodeChangeRetention decodes the entity. Expiry is final, so a malformed value stands for the highest limits.
func DecodeChangeRetention(value []byte) *ChangeRetention {
	retention := new(ChangeRetention)
	if Decode(value, retention) != nil || retention.MaxAgeMs == 0 || retention.MaxBytes == 0 || retention.Id == 0 {
		return &ChangeRetention{MaxAgeMs: uint64(MaxRetentionAge.Milliseconds()), MaxBytes: math.MaxInt64, Id: math.MaxUint64}
	}
	return retention
}

// IsEmpty reports whether r has no limits, and so stands for a cluster that retains no changes.
func (r *ChangeRetention) IsEmpty() bool { return r.GetMaxAgeMs() == 0 && r.GetMaxBytes() == 0 }

// GetMaxAge returns MaxAgeMs as a duration.
func (r *ChangeRetention) GetMaxAge() time.Duration {
	return time.Duration(r.GetMaxAgeMs()) * time.Millisecond
}

// CheckLimits returns an error unless both limits of r are in their ranges, and its prefixes are valid.
func (r *ChangeRetention) CheckLimits() error {
	if r.MaxAgeMs < uint64(MinRetentionAge.Milliseconds()) || r.MaxAgeMs > uint64(MaxRetentionAge.Milliseconds()) {
		return fmt.Errorf("the maximum age of changes is %v, expected %v to %v", r.GetMaxAge(), MinRetentionAge, MaxRetentionAge)
	}
	if r.MaxBytes < MinRetentionBytes {
		return fmt.Errorf("the maximum size of a change log is %d bytes, expected at least %d", r.MaxBytes, MinRetentionBytes)
	}
	var c checker
	if c.checkFeedPrefixes(r.PreviousPrefixes, r.ExcludedPrefixes); c.failure != nil {
		return errors.New(c.failure.Message)
	}
	return nil
}

// HasAnyPrefix reports whether key starts with one of prefixes.
func HasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// KeepsPrevious reports whether a change of key has the body that it replaces.
func (r *ChangeRetention) KeepsPrevious(key string) bool {
	return HasAnyPrefix(key, r.PreviousPrefixes) && !strings.HasPrefix(key, keyspace.SystemPrefix)
}

// ExcludesCommit reports whether commit changes application keys, and r excludes them all. Any other is retained whole.
func (r *ChangeRetention) ExcludesCommit(commit *Commit) (isExcluded bool) {
	isRetained := func(key string) bool {
		if strings.HasPrefix(key, keyspace.SystemPrefix) {
			return false
		}
		isExcluded = HasAnyPrefix(key, r.ExcludedPrefixes)
		return !isExcluded
	}
	return len(r.ExcludedPrefixes) > 0 && !changesAnyKey(commit, isRetained) && isExcluded
}

// EncodeExcludedOrigin returns the origin of a commit that r excludes. It names the excluded prefixes that commit changes.
func (r *ChangeRetention) EncodeExcludedOrigin(commit *Commit, wallTimeUs int64) []byte {
	origin := &ChangeOrigin{ExcludingRetentionId: r.Id}
	for _, prefix := range r.ExcludedPrefixes {
		if changesAnyKey(commit, func(key string) bool { return strings.HasPrefix(key, prefix) }) {
			origin.Omissions = append(origin.Omissions, &Omission{Prefix: prefix, WallTimeUs: wallTimeUs})
		}
	}
	return Encode(origin)
}

func changesAnyKey(commit *Commit, matches func(key string) bool) bool {
	return slices.ContainsFunc(commit.Parts, func(part *Part) bool {
		return slices.ContainsFunc(part.Writes, func(write *Write) bool { return matches(write.Key) }) ||
			slices.ContainsFunc(part.Adds, func(add *Add) bool { return matches(add.Key) })
	})
}

const maxOmissionCount = 2 * MaxFeedPrefixes

// MergeOmissions returns one element for each prefix of omissions and added, and shares no memory with added. It may modify the
// slice omissions, but no Omission. Beyond maxOmissionCount prefixes, the empty prefix replaces the first two.
func MergeOmissions(omissions []*Omission, added ...*Omission) []*Omission {
	for _, next := range added {
		if index := slices.IndexFunc(omissions, func(other *Omission) bool { return other.Prefix == next.Prefix }); index >= 0 {
			omissions[index] = combineOmissions(omissions[index].Prefix, omissions[index], next)
			continue
		}
		omissions = append(omissions, &Omission{Prefix: strings.Clone(next.Prefix), WallTimeUs: next.WallTimeUs, CommitTime: next.CommitTime})
		if len(omissions) > maxOmissionCount {
			omissions = MergeOmissions(omissions[2:], combineOmissions("", omissions[0], omissions[1]))
		}
	}
	return omissions
}

func combineOmissions(prefix string, a, b *Omission) *Omission {
	return &Omission{Prefix: prefix, WallTimeUs: max(a.WallTimeUs, b.WallTimeUs), CommitTime: max(a.CommitTime, b.CommitTime)}
}

// PeekExcludingRetention returns ChangeOrigin.ExcludingRetentionId of an encoded origin.
func PeekExcludingRetention(origin []byte) (id uint64) {
	if len(origin) > 0 && origin[0]>>3 == originExclusionField {
		id, _ = binary.Uvarint(origin[1:])
	}
	return id
}

// LogsReplacedBody reports whether the vote for w needs the stored body of its key, which then counts as rewritten.
func (w *Write) LogsReplacedBody() bool {
	return len(w.RefEdits) > 0 || w.Previous != nil && w.Relocation == nil
}
