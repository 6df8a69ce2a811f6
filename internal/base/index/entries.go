package index

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// MaxEntryBytesPerObject bounds the entries of one object in one index. Only a reference field can reach it.
const MaxEntryBytesPerObject = 16 << 20

// MaxChangedEntryBytes bounds the entries that one commit changes, and so those of one object in all indexes.
const MaxChangedEntryBytes = 32 << 20

// entryOverheadBytes is what an entry counts towards MaxEntryBytesPerObject, apart from its values and its object's key.
const entryOverheadBytes = 32

// projection is what an index has of one object. Each target stands for one entry, whose values are
// head, the target and tail. The only target is "" if no reference is among the values.
type projection struct {
	head, tail string
	targets    []string
	hasNull    bool
}

var noReference = []string{""}

func (x *Index) projectDocument(d *document) (p projection) {
	if d == nil {
		return projection{}
	}
	for i := range x.conditions {
		if !x.conditions[i].isMetBy(d) {
			return projection{}
		}
	}
	for i := range x.fields {
		f, value := &x.fields[i], encodedNull
		if f.kind != referenceField {
			value = d.readMember(f)
		} else if p.targets = d.listTargets(f); p.targets != nil {
			continue
		} else if f.label == anyLabel {
			return projection{}
		}
		if p.hasNull = p.hasNull || value == encodedNull; p.targets == nil {
			p.head += value
		} else {
			p.tail += value
		}
	}
	if p.targets == nil {
		p.targets = noReference
	}
	return p
}

func (p *projection) sortTargets() {
	if len(p.targets) > 1 {
		slices.Sort(p.targets)
		p.targets = slices.Compact(p.targets)
	}
}

func (p *projection) countBytes(key string) int {
	return len(p.targets) * (entryOverheadBytes + len(p.head) + len(p.tail) + 2*len(key))
}

// CheckDeletable fails if the deletion of an object, whose content is an encoded wire.Content, could exceed MaxChangedEntryBytes.
func (c *Catalog) CheckDeletable(key string, content []byte) error {
	// The partition's prefix and the delimiters of the target and key may exceed entryOverheadBytes by this much.
	const extraOverheadBytes = 8
	referenceIndexCount := 0
	for _, x := range c.ListIndexes() {
		if x.CoversKey(key) && slices.ContainsFunc(x.fields, func(f field) bool { return f.kind == referenceField }) {
			referenceIndexCount++
		}
	}
	if referenceIndexCount < 2 { // MaxEntryBytesPerObject is the lower limit
		return nil
	}
	d, byteCount := &document{content: content}, 0
	for _, x := range c.ListIndexes() {
		if !x.CoversKey(key) {
			continue
		}
		p := x.projectDocument(d)
		p.sortTargets()
		byteCount += p.countBytes(key)
		for _, target := range p.targets {
			byteCount += extraOverheadBytes + min(2*len(target), maxEncodedStringBytes)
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
// partitions by the object, so that equal values spread and a change of them stays on one shard.
func (x *Index) buildEntryKey(key string, p *projection, target string) string {
	values := p.head
	if target != "" {
		values += encodeString(target, orderedStringBytes) + p.tail
	}
	if x.Definition.IsUnique && !p.hasNull {
		return x.findPartitionPrefix(values) + values + uniqueSuffix
	}
	return x.findPartitionPrefix(key) + values + encodeString(key, orderedKeyBytes)
}

// ListEntryKeys returns the keys of the entries of an existing object, whose content is an encoded
// wire.Content. It fails only past MaxEntryBytesPerObject.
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
	before, after := x.projectDocument(previous), x.projectDocument(next)
	hasSameValues := before.head == after.head && before.tail == after.tail
	if hasSameValues && slices.Equal(before.targets, after.targets) {
		return nil
	}
	before.sortTargets()
	after.sortTargets()
	if err := x.checkSize(key, &after); err != nil {
		return err
	}
	if x.checkSize(key, &before) != nil {
		before.targets = nil // it precedes the index, and has no entries
	}
	appendMissing := func(entryKeys []string, own, other *projection) []string {
		for _, target := range own.targets {
			if _, isShared := slices.BinarySearch(other.targets, target); !isShared || !hasSameValues {
				entryKeys = append(entryKeys, x.buildEntryKey(key, own, target))
			}
		}
		return entryKeys
	}
	changes.Removed, changes.Added = appendMissing(changes.Removed, &before, &after), appendMissing(changes.Added, &after, &before)
	return nil
}
