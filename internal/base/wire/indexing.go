package wire

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// The deltas of one commit have at most maxDeltaBytes. A hint above maxHintBytes costs more than the read that it saves.
const (
	maxDeltaBytes = 1 << 20
	maxHintBytes  = 16 << 10
)

// Body is the state of an object, without its counters. The zero value is an absent object.
type Body struct {
	Content []byte // an encoded Content
	Exists  bool
}

func hasAnyPrefix(key string, prefixes []string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(key, prefix) {
			return !strings.HasPrefix(key, keyspace.SystemPrefix)
		}
	}
	return false
}

// CoversKey reports whether the object with key may have entries in an index. p may be nil.
func (p *IndexedPrefixes) CoversKey(key string) bool {
	return p != nil && hasAnyPrefix(key, p.Prefixes)
}

// IndexingBuilder sets Write.Indexing in the writes of one commit that need it.
type IndexingBuilder struct {
	Prefixes  *IndexedPrefixes // may be nil
	usedBytes int
}

func (w *Write) openIndexing() *WriteIndexing {
	if w.Indexing == nil {
		w.Indexing = new(WriteIndexing)
	}
	return w.Indexing
}

// SetPrevious describes the body that write replaces.
func (b *IndexingBuilder) SetPrevious(write *Write, previous Body) {
	if b.Prefixes.CoversKey(write.Key) {
		write.openIndexing().Previous = b.buildDelta(write.Content, previous, maxHintBytes)
	}
}

// AddOverwritten describes bodies that earlier members of a batch have given the object of write.
func (b *IndexingBuilder) AddOverwritten(write *Write, bodies ...Body) {
	if !hasAnyPrefix(write.Key, b.Prefixes.GetConstrainedPrefixes()) {
		return
	}
	for _, body := range bodies {
		if indexing, delta := write.openIndexing(), b.buildDelta(write.Content, body, maxDeltaBytes); delta != nil {
			indexing.Overwritten = append(indexing.Overwritten, delta)
		} else {
			indexing.OmitsOverwritten = true
		}
	}
}

// OmitOverwritten is AddOverwritten for a body that is not known.
func (b *IndexingBuilder) OmitOverwritten(write *Write) {
	if hasAnyPrefix(write.Key, b.Prefixes.GetConstrainedPrefixes()) {
		write.openIndexing().OmitsOverwritten = true
	}
}

// buildDelta returns nil if the result would be too large.
func (b *IndexingBuilder) buildDelta(base []byte, body Body, maxBytes int) *ContentDelta {
	content, prefixBytes, suffixBytes := body.Content, 0, 0
	commonLimit := min(len(base), len(content))
	for prefixBytes < commonLimit && base[prefixBytes] == content[prefixBytes] {
		prefixBytes++
	}
	for prefixBytes+suffixBytes < commonLimit && base[len(base)-1-suffixBytes] == content[len(content)-1-suffixBytes] {
		suffixBytes++
	}
	middle := content[prefixBytes : len(content)-suffixBytes]
	if len(middle) > min(maxBytes, maxDeltaBytes-b.usedBytes) {
		return nil
	}
	b.usedBytes += len(middle)
	return &ContentDelta{IsAbsent: !body.Exists, PrefixBytes: uint32(prefixBytes), Middle: middle, SuffixBytes: uint32(suffixBytes)}
}

// BuildBody returns the body that d describes. base is the content of its write. The result may be malformed.
func (d *ContentDelta) BuildBody(base []byte) Body {
	return Body{slices.Concat(base[:d.PrefixBytes], d.Middle, base[len(base)-int(d.SuffixBytes):]), !d.IsAbsent}
}

func (c *checker) checkIndexing(write *Write) {
	if indexing := write.Indexing; indexing != nil {
		isTooLong := func(d *ContentDelta) bool {
			return int(d.GetPrefixBytes())+int(d.GetSuffixBytes()) > len(write.Content)
		}
		c.require(!isTooLong(indexing.Previous) && !slices.ContainsFunc(indexing.Overwritten, isTooLong),
			"a delta shares more bytes than the content of its write has")
		c.deltaBytes += len(indexing.Previous.GetMiddle())
		for _, delta := range indexing.Overwritten {
			c.deltaBytes += len(delta.Middle)
		}
		c.checkLimit("size of the deltas in bytes", c.deltaBytes, maxDeltaBytes)
		c.require(len(indexing.ChangesDigest)+len(indexing.ReleasingKeys) == 0, "only servers set changes_digest and releasing_keys")
	}
}

// NewUniqueViolation refuses to give the object with key the values that existingKey has in an index.
// existingKey is empty if the client may not know it.
func NewUniqueViolation(indexName, key, existingKey string) *Failure {
	written, existing := "an object", "another object"
	if key != "" {
		written = fmt.Sprintf("%q", key)
	}
	if existingKey != "" {
		existing = fmt.Sprintf("%q", existingKey)
	}
	failure := NewFailure(Code_CODE_UNIQUE_VIOLATION, "%s has the same values as %s in index %q", written, existing, indexName)
	failure.UniqueViolation = &UniqueViolation{Index: indexName, Key: key, ExistingKey: existingKey}
	return failure
}

// HideExistingKey returns f without the existing key of a unique violation, unless canRead accepts that.
func (f *Failure) HideExistingKey(canRead func(key string) bool) *Failure {
	if violation := f.UniqueViolation; violation != nil && !canRead(violation.ExistingKey) {
		return NewUniqueViolation(violation.Index, violation.Key, "")
	}
	return f
}

// FormatName returns the name of s that users see.
func (s IndexState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "INDEX_STATE_"))
}

// GetChangedName returns the name of the index that r is to change. isChange is false if r only lists the indexes.
func (r *IndexRequest) GetChangedName() (name string, isChange bool) {
	if r.Drop == nil && r.Create != nil {
		return r.Create.Name, true
	}
	if changed := cmp.Or(r.Drop, r.PauseExpiry, r.ResumeExpiry); changed != nil {
		return *changed, true
	}
	return "", false
}
