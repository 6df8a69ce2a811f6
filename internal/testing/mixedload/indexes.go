package mixedload

import (
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

const (
	rankCount = 3
	nextLabel = 2
	// With this indexProfile.PartitionCount, the indexes that are read by one value are partitioned by it.
	partitionedByValue = 3
)

// tagSpellings has the tags in the order of an index, each in two cases.
var tagSpellings = [...][2]string{{"cold", "COLD"}, {"strasse", "Straße"}, {"été", "E\u0301TÉ"}}

// listTags returns the indexes in tagSpellings of the member "tags" of a value.
func listTags(value int) (tags []int) {
	for tag := range tagSpellings {
		if value>>tag&1 == 1 {
			tags = append(tags, tag)
		}
	}
	return tags
}

func encodeTags(value int) string {
	var elements []string
	for _, tag := range listTags(value) {
		elements = append(elements, `"`+tagSpellings[tag][value/len(tagSpellings)%2]+`"`)
	}
	return "[" + strings.Join(elements, ",") + "]"
}

// indexedFields are the members of a JSON value that indexes use. A slot of 0 is null.
type indexedFields struct {
	rank, slot int
	isInvalid  bool // for StrictSchema
}

// indexProfile is the use of indexes in one run.
type indexProfile struct {
	// UniqueField is that of the only unique index.
	UniqueField       string
	IsUniquePermanent bool
	// AreOthersPermanent lets every query of them succeed.
	AreOthersPermanent bool
	// SlotChangeProbability is that of a Put that gives its object another slot than its own.
	SlotChangeProbability float64
	PartitionCount        uint32
}

func drawIndexProfile(r random) *indexProfile {
	return &indexProfile{
		UniqueField: drawElement(r, "slot", "slot", "slot", "next:ref"), IsUniquePermanent: r.drawBool(0.6),
		SlotChangeProbability: drawElement(r, 0.05, 0.3, 0.8), PartitionCount: drawElement[uint32](r, 2, 3, 16),
		AreOthersPermanent: r.drawBool(0.4),
	}
}

// ListIndexes returns the indexes that must be ready before SetUp, and those to create and drop at any time.
func (l *Load) ListIndexes() (permanent, transient []*wire.IndexDefinition) {
	p := l.indexes
	if p == nil {
		return nil, nil
	}
	transient = []*wire.IndexDefinition{
		{Name: "rank", Prefix: "m", Fields: []string{"rank"}, PartitionCount: p.PartitionCount},
		{Name: "referrers", Fields: []string{"*:ref"}, PartitionCount: p.PartitionCount},
		{Name: "partial", Prefix: "m", Fields: []string{"next:ref", "slot"}, Conditions: []string{"rank > 0"}, PartitionCount: p.PartitionCount},
		{Name: "tags", Prefix: "m", Fields: []string{"tags[]:nocase", "slot"}, PartitionBy: "tags[]:nocase"},
	}
	unique := &wire.IndexDefinition{Name: "unique", Prefix: "m", Fields: []string{p.UniqueField}, IsUnique: true, PartitionCount: p.PartitionCount}
	if p.PartitionCount == partitionedByValue {
		for _, definition := range []*wire.IndexDefinition{transient[1], unique} {
			definition.PartitionCount, definition.PartitionBy = 0, definition.Fields[0]
		}
	}
	if p.AreOthersPermanent {
		permanent, transient = transient, []*wire.IndexDefinition{{Name: "unread", Fields: []string{"slot"}, PartitionCount: p.PartitionCount}}
	}
	if p.IsUniquePermanent {
		return append(permanent, unique), transient
	}
	return permanent, append(transient, unique, unique)
}

// mayLackIndex reports whether the index of query may be missing, incomplete, or newer than the query's cursor.
func (p *indexProfile) mayLackIndex(query txn.Query) bool {
	if query.Index == "unique" {
		return !p.IsUniquePermanent
	}
	return (query.Index != "" || query.RefersTo != "") && !p.AreOthersPermanent
}

func (l *Load) describeUniqueness() *model.Uniqueness {
	if l.indexes == nil {
		return nil
	}
	return &model.Uniqueness{IsTransient: !l.indexes.IsUniquePermanent, ListValues: func(body model.Body) (values []int) {
		if slot := l.codec.fields[body.Value].slot; l.indexes.UniqueField == "slot" && slot != 0 {
			return []int{slot}
		}
		for _, ref := range body.Refs {
			if ref.Label == nextLabel && l.indexes.UniqueField != "slot" {
				values = append(values, int(ref.Key))
			}
		}
		return values
	}}
}

// setIndexedFields completes the new body of key. The set-up violates no unique index.
func (r *run) setIndexedFields(key model.Key, body *model.Body) {
	p := r.load.indexes
	if p == nil {
		return
	}
	fields := indexedFields{rank: r.random.IntN(rankCount), slot: 1 + int(key)}
	if r.isSetUp && p.UniqueField != "slot" {
		body.Refs = nil
	} else if !r.isSetUp && r.random.drawBool(p.SlotChangeProbability) {
		fields.slot = r.random.IntN(2 + len(r.load.codec.names))
	}
	fields.isInvalid = r.load.config.UsesSchemas && !r.isSetUp && r.random.drawBool(invalidValueProbability)
	r.load.codec.fields[body.Value] = fields
}
