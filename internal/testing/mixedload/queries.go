package mixedload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// executeKeyQuery lists the tag or group of key, or all objects, often between two of them.
func executeKeyQuery(r *run, key model.Key) error {
	return r.runQuery(r.drawKeyQuery(drawElement(r.random, r.load.codec.prefixes[key], r.load.codec.prefixes[key], "m")))
}

func (r *run) drawKeyQuery(prefix string) (txn.Query, model.Query) {
	query := txn.Query{Prefix: prefix}
	keys := r.drawKeyBounds(&query)
	return query, model.Query{Range: keys}
}

// slotCount is above every slot.
const slotCount = 2 * model.MaxKeyCount

// A key is distinct in its first keyBoundBytes. An index orders longer ones only by their start.
const keyBoundBytes = 100

// drawKeyBounds may add bounds on the key to query. It returns the keys that those and its prefix select.
func (r *run) drawKeyBounds(query *txn.Query) (keys model.KeySet) {
	names := r.load.codec.names
	drawBound := func() string { name := names[r.drawKey()]; return name[:min(len(name), keyBoundBytes)] }
	start, end := "", "~"
	if r.random.drawBool(0.3) {
		start = drawBound()
		query.Start, query.ExcludeStart = start, r.random.drawBool(0.5)
	}
	if r.random.drawBool(0.3) {
		end = drawBound()
		query.End, query.IncludeEnd = end, r.random.drawBool(0.5)
	}
	for key, name := range names {
		if strings.HasPrefix(name, query.Prefix) && isInBounds(query, strings.Compare(name, start), strings.Compare(name, end)) {
			keys.Add(model.Key(key))
		}
	}
	return keys
}

// isInBounds takes the comparisons of a value with the start and the end of query.
func isInBounds(query *txn.Query, startOrder, endOrder int) bool {
	return (startOrder > 0 || startOrder == 0 && !query.ExcludeStart) && (endOrder < 0 || endOrder == 0 && query.IncludeEnd)
}

// getRank returns the position of key in the order of the names.
func (t *keyTable) getRank(key model.Key) int {
	return slices.Index(slices.Sorted(slices.Values(t.names)), t.names[key])
}

// runQuery draws the order and the form of the result. It counts, or reads one or two pages.
func (r *run) runQuery(query txn.Query, operation model.Query) (err error) {
	query.Reverse, query.KeysOnly, query.Limit = r.random.drawBool(0.4), r.random.drawBool(0.3), drawElement(r.random, 0, 0, 1, 1, 2, 3)
	operation.IsReverse, operation.KeysOnly, operation.Limit = query.Reverse, query.KeysOnly, query.Limit
	operation.Counts = r.random.drawBool(0.25)
	if operation.Counts && query.Limit == 0 {
		operation.GetSummand = r.load.findSummand(query)
	}
	readsNextPage := r.random.drawBool(0.3)
	if query.Cursor, err = r.readPage(query, operation); err == nil && query.Cursor != "" && readsNextPage {
		operation.SkippedCount = query.Limit
		_, err = r.readPage(query, operation)
	}
	return err
}

func (r *run) readPage(query txn.Query, operation model.Query) (cursor string, err error) {
	isFirstRead := r.isView && len(r.Steps) == 0
	var page txn.Page
	var count int
	if operation.GetSummand != nil {
		var totals txn.Totals
		if totals, err = r.tx.Sum(query, summedFields[query.Index]); err == nil {
			count = int(r.load.codec.packTotals(totals))
			r.load.countEvent("index_sums")
		}
	} else if operation.Counts {
		count, err = r.tx.Count(query)
	} else {
		page, err = r.tx.Query(query)
	}
	if errors.Is(err, txn.ErrInvalid) && r.load.indexes.mayLackIndex(query) {
		return "", fmt.Errorf("%w: %w", errFunction, err) // the run has ended, and its reads must be validated
	} else if err != nil {
		return "", err
	}
	if query.Index != "" || query.RefersTo != "" {
		r.load.countEvent("index_read")
	}
	operation.Description, operation.GetRank = fmt.Sprintf("%.40v", query), r.load.codec.getRank
	result := model.Result{Counter: int64(count), Copies: r.load.codec.decodeObjects(page.Objects)}
	for index := 0; query.KeysOnly && index < len(page.Keys); index++ {
		result.Copies = append(result.Copies, model.Copy{Key: r.load.codec.decodeKey(page.Keys[index])})
	}
	r.MaySkipValidation = r.MaySkipValidation || isFirstRead
	r.recordStep(operation, result)
	return page.Cursor, nil
}

// executeIndexQuery reads one of the indexes of Load.ListIndexes.
func executeIndexQuery(r *run, key model.Key) error {
	if r.load.indexes == nil {
		return executeKeyQuery(r, key)
	}
	if r.random.drawBool(0.2) {
		_, err := r.readPage(drawUniqueQuery(r, key))
		return err
	}
	if r.random.drawBool(0.1) {
		return r.runQuery(r.buildTagQuery(txn.Query{Index: "tags"}, func(int) bool { return true }))
	}
	return r.runQuery(drawIndexQuery(r, key))
}

func drawIndexQuery(r *run, key model.Key) (txn.Query, model.Query) {
	return drawElement(r.random, drawRankQuery, drawRankQuery, drawReferrerQuery, drawPartialQuery, drawTagQuery)(r, key)
}

func listPositionIf(isListed bool, position int) []int {
	if !isListed {
		return nil
	}
	return []int{position}
}

// drawRankQuery selects a range of ranks, or a range of the keys with one rank.
func drawRankQuery(r *run, _ model.Key) (txn.Query, model.Query) {
	query, keys := txn.Query{Index: "rank"}, r.load.codec.selectRange("", "")
	start, end := r.random.IntN(rankCount), 1+r.random.IntN(rankCount)
	switch r.random.IntN(3) {
	case 0:
		query.Start, query.End, query.ExcludeStart, query.IncludeEnd = start, end, r.random.drawBool(0.3), r.random.drawBool(0.5)
	case 1:
		start, end = 0, rankCount
	default:
		query.Equal = []any{start}
		keys = r.drawKeyBounds(&query)
	}
	return query, model.Query{Range: keys, ListPositions: func(body model.Body) []int {
		rank := r.load.codec.fields[body.Value].rank
		return listPositionIf(rank == start && query.Equal != nil || query.Equal == nil && isInBounds(&query, rank-start, rank-end), rank)
	}}
}

func drawReferrerQuery(r *run, target model.Key) (txn.Query, model.Query) {
	query := txn.Query{RefersTo: r.load.codec.names[target]}
	keys := r.drawKeyBounds(&query)
	return query, model.Query{Range: keys, ListPositions: func(body model.Body) []int {
		return listPositionIf(slices.ContainsFunc(body.Refs, func(ref model.Ref) bool { return ref.Key == target }), 0)
	}}
}

// drawPartialQuery selects the whole index, in which an object has an entry for each reference.
func drawPartialQuery(r *run, _ model.Key) (txn.Query, model.Query) {
	c := r.load.codec
	return txn.Query{Index: "partial"}, model.Query{Range: c.selectRange("", ""), ListPositions: func(body model.Body) (positions []int) {
		fields := c.fields[body.Value]
		for _, ref := range body.Refs {
			if ref.Label == nextLabel && fields.rank > 0 {
				positions = append(positions, (1+c.getRank(ref.Key))*slotCount+fields.slot)
			}
		}
		return append(positions, listPositionIf(positions == nil && fields.rank > 0, fields.slot)...)
	}}
}

// drawTagQuery selects the objects with one tag, which are in one partition.
func drawTagQuery(r *run, _ model.Key) (txn.Query, model.Query) {
	selected := r.random.IntN(len(tagSpellings))
	query := txn.Query{Index: "tags", Equal: []any{tagSpellings[selected][r.random.IntN(2)]}}
	return r.buildTagQuery(query, func(tag int) bool { return tag == selected })
}

// buildTagQuery takes the tags that query selects. An object without any has the tag -1.
func (r *run) buildTagQuery(query txn.Query, isSelected func(tag int) bool) (txn.Query, model.Query) {
	c := r.load.codec
	return query, model.Query{Range: c.selectRange("", ""), ListPositions: func(body model.Body) (positions []int) {
		tags := listTags(body.Value)
		if tags == nil {
			tags = []int{-1}
		}
		for _, tag := range tags {
			positions = append(positions, listPositionIf(isSelected(tag), tag*slotCount+c.fields[body.Value].slot)...)
		}
		return positions
	}}
}

// drawUniqueQuery looks up one value. It may have several objects until the commit, which a cursor cannot tell apart.
func drawUniqueQuery(r *run, key model.Key) (txn.Query, model.Query) {
	c, value := r.load.codec, int(key)
	query := txn.Query{Index: "unique", Equal: []any{c.names[key]}}
	if r.load.indexes.UniqueField == "slot" {
		value++
		query.Equal = []any{value}
	}
	listValues := r.load.describeUniqueness().ListValues
	return query, model.Query{Range: c.selectRange("", ""), ListPositions: func(body model.Body) []int {
		return listPositionIf(slices.Contains(listValues(body), value), 0)
	}}
}
