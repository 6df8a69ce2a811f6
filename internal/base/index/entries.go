package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// MaxEntryBytesPerObject bounds the entries of one object in one index. Only a reference or an array can reach it.
const MaxEntryBytesPerObject = 16 << 20

// MaxChangedEntryBytes bounds the entries that one commit changes, and so those of one object in all indexes.
const MaxChangedEntryBytes = 32 << 20

// entryOverheadBytes is what an entry counts towards MaxEntryBytesPerObject, apart from its values and its object's key.
const entryOverheadBytes = 32

// projection is what an index has of one object. Each target stands for one entry, whose values are
// head, the target and tail. A target is the key of a reference, or an encoded element of an array. The only target
// is "" if there are neither.
type projection struct {
	head, tail string
	targets    []string
	hasNull    bool
	hasArray   bool
}

var noReference = []string{""}

// projectDocument fails, with an empty projection, if that would depend on a value that does not fit.
func (x *Index) projectDocument(d *document) (p projection, err error) {
	if d == nil {
		return projection{}, nil
	}
	for i := range x.conditions {
		isMet, conditionErr := x.conditions[i].isMetBy(d)
		if !isMet && conditionErr == nil {
			return projection{}, nil
		}
		err = cmp.Or(err, conditionErr)
	}
	for i := range x.fields {
		f, value := &x.fields[i], encodedNull
		if f.kind != referenceField {
			d.visitMembers(f, func(member gjson.Result) {
				var memberErr error
				if value, memberErr = f.encodeMember(member); f.isRepeated() {
					p.targets, p.hasArray = append(p.targets, value), true
				}
				err = cmp.Or(err, memberErr)
			})
			if f.isRepeated() {
				continue
			}
		} else if p.targets = d.listTargets(f); p.targets != nil {
			continue
		} else if f.selectsAnyLabel {
			return projection{}, nil
		}
		p.hasNull = p.hasNull || value == encodedNull
		if p.targets == nil {
			p.head += value
		} else {
			p.tail += value
		}
	}
	if err != nil {
		return projection{}, err
	}
	if p.targets == nil {
		p.targets = noReference
	}
	return p, nil
}

// DescribeUnfitValue returns why a field or condition is null for an object that has a value for it, or "". content is
// an encoded wire.Content.
func (x *Index) DescribeUnfitValue(key string, content []byte) (description string) {
	if !x.CoversKey(key) {
		return ""
	}
	d := &document{content: content}
	for i := range x.conditions {
		c := &x.conditions[i]
		cause := d.describeUnfitMember(&c.field, c.comparesContainers())
		if isMet, _ := c.isMetBy(d); !isMet && cause == "" {
			return ""
		}
		description = cmp.Or(description, cause)
	}
	for i := range x.fields {
		description = cmp.Or(description, d.describeUnfitMember(&x.fields[i], false))
	}
	return description
}

func (p *projection) sortTargets() {
	if len(p.targets) > 1 {
		slices.Sort(p.targets)
		p.targets = slices.Compact(p.targets)
	}
}

func (p *projection) countBytes(key string) int {
	byteCount := len(p.targets) * (entryOverheadBytes + len(p.head) + len(p.tail) + 2*len(key))
	for i := 0; p.hasArray && i < len(p.targets); i++ {
		byteCount += len(p.targets[i])
	}
	return byteCount
}

// CheckDeletable fails if the deletion of an object, whose content is an encoded wire.Content, could exceed MaxChangedEntryBytes.
func (c *Catalog) CheckDeletable(key string, content []byte) error {
	// The partition's prefix and the delimiters of the target and key may exceed entryOverheadBytes by this much.
	const extraOverheadBytes = 8
	repeatedIndexCount := 0
	for _, x := range c.ListIndexes() {
		if x.CoversKey(key) && slices.ContainsFunc(x.fields, func(f field) bool { return f.isRepeated() }) {
			repeatedIndexCount++
		}
	}
	if repeatedIndexCount < 2 { // MaxEntryBytesPerObject is the lower limit
		return nil
	}
	d, byteCount := &document{content: content}, 0
	for _, x := range c.ListIndexes() {
		if !x.CoversKey(key) {
			continue
		}
		p, _ := x.projectDocument(d) // an object that does not fit has no entries
		p.sortTargets()
		byteCount += p.countBytes(key)
		for _, target := range p.targets {
			if byteCount += extraOverheadBytes; !p.hasArray {
				byteCount += min(2*len(target), maxEncodedStringBytes)
			}
		}
	}
	if byteCount > MaxChangedEntryBytes {
		return fmt.Errorf("the entries of %q in all indexes have about %d bytes; the limit is %d", key, byteCount, MaxChangedEntryBytes)
	}
	return nil
}

func (x *Index) checkSize(key string, p *projection) error {
	byteCount := p.countBytes(key)
	if byteCount > MaxEntryBytesPerObject {
		return fmt.Errorf("the %d entries of %q in index %q have over %d bytes; the limit is %d",
			len(p.targets), key, x.Definition.Name, byteCount, MaxEntryBytesPerObject)
	}
	return nil
}

// buildEntryKey partitions by the values where they are unique, so that duplicates meet. Otherwise it
// partitions by the object, so that equal values spread and a change of them stays on one shard. The first
// value overrides both in an index that is partitioned by it.
func (x *Index) buildEntryKey(key string, p *projection, target string) string {
	values := p.head
	if p.hasArray {
		values += target + p.tail
	} else if target != "" {
		values += encodeString(target, orderedStringBytes) + p.tail
	}
	if x.Definition.IsUnique && !p.hasNull && (!p.hasArray || target != encodedNull) {
		return x.findPartitionPrefix(values, values) + values + uniqueSuffix
	}
	return x.findPartitionPrefix(values, key) + values + encodeString(key, orderedKeyBytes)
}

// ListEntryKeys returns the keys of the entries of an existing object, whose content is an encoded
// wire.Content. It fails with ErrUnfitValue, or past MaxEntryBytesPerObject.
func (x *Index) ListEntryKeys(key string, content []byte) ([]string, error) {
	if !x.CoversKey(key) {
		return nil, nil
	}
	var changes Changes
	err := x.addChanges(&changes, key, nil, &document{content: content})
	return changes.Added, err
}

// Changes has the keys of the entries that a write of one object removes and adds.
type Changes struct{ Removed, Added []string }

// ComputeDigest returns a hash of c, which is empty if c is.
func (c Changes) ComputeDigest() []byte {
	if len(c.Removed)+len(c.Added) == 0 {
		return nil
	}
	encoded := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(c.Removed)))
	for _, keys := range [...][]string{c.Removed, c.Added} {
		for _, key := range keys {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(key))), key...)
		}
	}
	digest := sha256.Sum256(encoded)
	return digest[:20]
}

// addChanges takes nil for an absent object.
func (x *Index) addChanges(changes *Changes, key string, previous, next *document) error {
	before, after, err := x.projectChange(key, previous, next)
	before.visitMissingTargets(&after, func(target string) { changes.Removed = append(changes.Removed, x.buildEntryKey(key, &before, target)) })
	after.visitMissingTargets(&before, func(target string) { changes.Added = append(changes.Added, x.buildEntryKey(key, &after, target)) })
	return err
}

// projectChange returns projections with sorted targets. They are empty after an error, and may be if no entry changes.
func (x *Index) projectChange(key string, previous, next *document) (before, after projection, err error) {
	before, _ = x.projectDocument(previous) // if it does not fit, it precedes the index, and has no entries
	if after, err = x.projectDocument(next); err != nil {
		return projection{}, projection{}, fmt.Errorf("%w, in object %q and index %q: %w", ErrUnfitValue, key, x.Definition.Name, err)
	}
	if before.hasSameValues(&after) && slices.Equal(before.targets, after.targets) {
		return projection{}, projection{}, nil
	}
	before.sortTargets()
	after.sortTargets()
	if err := x.checkSize(key, &after); err != nil {
		return projection{}, projection{}, err
	}
	if x.checkSize(key, &before) != nil {
		before.targets = nil // it precedes the index, and has no entries
	}
	return before, after, nil
}

func (p *projection) hasSameValues(other *projection) bool {
	return p.head == other.head && p.tail == other.tail
}

// visitMissingTargets visits the targets of the entries that p has and other lacks. Both have sorted targets.
func (p *projection) visitMissingTargets(other *projection, visit func(target string)) {
	hasSameValues := p.hasSameValues(other)
	for _, target := range p.targets {
		if _, isShared := slices.BinarySearch(other.targets, target); !isShared || !hasSameValues {
			visit(target)
		}
	}
}
