package txn

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Query selects a range of an index or of keys. Package qgraph documents its fields.
type Query struct {
	Index        string
	RefersTo     string
	Equal        []any
	Prefix       string
	Start, End   any
	ExcludeStart bool
	IncludeEnd   bool
	Reverse      bool
	Limit        int
	Cursor       string
	KeysOnly     bool
}

// Page is the result of a Query.
type Page struct {
	Keys    []string
	Objects []Object
	Cursor  string
}

// EncodeQuery returns query as a message, which a server checks.
func EncodeQuery(query Query) (encoded *wire.Query, err error) {
	if query.Limit < 0 {
		return nil, fmt.Errorf("%w: Query.Limit is %d, expected 0 or more", ErrInvalid, query.Limit)
	}
	encodeValue := func(name string, value any) string {
		text, cause := json.Marshal(value)
		if original, isString := value.(string); isString && !utf8.ValidString(original) {
			cause = errors.New("the string is not valid UTF-8")
		}
		if cause != nil {
			err = fmt.Errorf("%w: encode Query.%s as JSON: %w", ErrInvalid, name, cause)
		}
		return string(text)
	}
	encoded = &wire.Query{
		Index: query.Index, RefersTo: query.RefersTo, Prefix: query.Prefix, Limit: uint64(query.Limit), Cursor: query.Cursor,
		ExcludesStart: query.ExcludeStart, IncludesEnd: query.IncludeEnd, IsReverse: query.Reverse, OmitsObjects: query.KeysOnly,
	}
	for _, value := range query.Equal {
		encoded.Equal = append(encoded.Equal, encodeValue("Equal", value))
	}
	encodeBound := func(name string, value any) string {
		if value == nil {
			return ""
		}
		text := encodeValue(name, value)
		if _, isLiteral := value.(json.RawMessage); text == "null" && !isLiteral { // such as a nil *time.Time
			return ""
		}
		return text
	}
	encoded.Start, encoded.End = encodeBound("Start", query.Start), encodeBound("End", query.End)
	return encoded, err
}

// Query returns the keys and objects that query selects.
func (t *Tx) Query(query Query) (page Page, err error) {
	if page, err = PrefetchQuery(t, query); err == nil && !query.KeysOnly && len(page.Keys) > 0 {
		page.Objects, err = t.GetMany(page.Keys...)
	}
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

// PrefetchQuery is Tx.Query without Page.Objects. Unless query.KeysOnly is set, their read normally needs no request.
func PrefetchQuery(t *Tx, query Query) (page Page, err error) {
	encoded, err := EncodeQuery(query)
	if err != nil {
		return Page{}, t.RefuseRead(err)
	}
	for {
		result, err := t.readQuery(encoded)
		if err != nil {
			return Page{}, err
		}
		page.Keys, page.Cursor = slices.Grow(page.Keys, len(result.Keys)), strings.Clone(result.Cursor)
		for _, key := range result.Keys {
			page.Keys = append(page.Keys, strings.Clone(key))
		}
		if len(page.Keys) > keyspace.MaxReadObjects {
			return Page{}, t.RefuseRead(fmt.Errorf(
				"%w: the query has over %d results; set Query.Limit, and read each page in a transaction of its own", ErrTooLarge, keyspace.MaxReadObjects))
		}
		if page.Cursor == "" || len(page.Keys) == query.Limit {
			return page, nil
		}
		encoded = encoded.CloneVT()
		encoded.Cursor, encoded.Limit = page.Cursor, uint64(max(query.Limit-len(page.Keys), 0))
	}
}

// readQuery returns one page, whose ranges join the read set.
func (t *Tx) readQuery(query *wire.Query) (*wire.QueryResult, error) {
	if err := t.beginRead(); err != nil {
		return nil, err
	}
	defer t.endCall()
	name := string(wire.Encode(query))
	answered := t.view.set.queries.byName[name]
	if answered == nil {
		result, err := t.fetchQuery(query)
		if err != nil {
			return nil, t.endRunOnError(err)
		}
		if answered = (&answeredQuery{name, query, result.Query}); result.IsAtomic {
			t.view.set.queries.addQuery(answered)
		} else {
			t.needsValidation, t.newRanges = true, appendPartRanges(t.newRanges, result.Query.Parts)
		}
	}
	result := answered.result
	if !t.options.ReadOnly || t.queries.addQuery(answered) {
		t.ranges = appendPartRanges(t.ranges, result.Parts)
	}
	t.readCount += len(result.Keys)
	if err := t.endRead(nil); err != nil {
		return nil, err
	}
	return result, nil
}

// fetchQuery sends query, and keeps the objects of its result for the following reads.
func (t *Tx) fetchQuery(query *wire.Query) (*wire.Response, error) {
	writes, err := t.listQueryWrites(query)
	if err != nil {
		return nil, err
	}
	request := &wire.QueryRequest{
		Query: query, Writes: writes, PrefersAtomic: t.isFirstReadOfView(), Transaction: t.getLockID(), CallerRights: t.buildCallerRights(),
	}
	response, err := t.call(&wire.Request{Operation: &wire.Request_Query{Query: request}})
	switch {
	case err != nil:
		return nil, err
	case response.Query == nil:
		return nil, errors.New("qgraph: the server answered a query without a result")
	case response.IsAtomic:
		t.view.set.items = make(map[itemName]setItem, len(response.Items))
		for _, item := range response.Items {
			t.view.set.addItem(item, false)
		}
	default:
		t.prefetched.addAll(response.Items)
	}
	return response, nil
}

// listQueryWrites returns the run's writes that may change the result of query (H10). The entries of an object
// depend on its whole content, so one with edited references is read first.
func (t *Tx) listQueryWrites(query *wire.Query) (writes []*wire.Write, err error) {
	for index := 0; t.writtenObjects > 0 && index < len(t.entries); index++ {
		e := &t.entries[index]
		switch write := (&wire.Write{Key: e.key, Delete: e.change.kind == changeDelete}); {
		case e.change.kind == changeNone || strings.HasPrefix(e.key, keyspace.SystemPrefix):
		case !query.NeedsIndex():
			if e.change.replacesBody() && strings.HasPrefix(e.key, query.Prefix) {
				writes = append(writes, write)
			}
		default:
			write.Content, writes = e.change.content, append(writes, write)
		}
	}
	var editedKeys []string
	for _, write := range writes {
		if index, _ := t.findEntry(write.Key); t.entries[index].change.kind == changeEdit {
			editedKeys = append(editedKeys, write.Key)
		}
	}
	if len(editedKeys) == 0 {
		return writes, nil
	}
	if err := t.loadObjects(make([]Object, len(editedKeys)), editedKeys); err != nil {
		return nil, err
	}
	for _, write := range writes {
		if index, _ := t.findEntry(write.Key); t.entries[index].change.kind == changeEdit {
			e := &t.entries[index]
			if write.Delete = e.body.absent; !write.Delete {
				write.Content = wire.EditContent(e.body.content, e.change.edits)
			}
		}
	}
	return writes, nil
}

func appendPartRanges(ranges []shardRange, parts []*wire.Part) []shardRange {
	for _, part := range parts {
		for _, read := range part.Ranges {
			ranges = append(ranges, shardRange{part.Shard, read})
		}
	}
	return ranges
}

// answeredQuery is one page of a view. Only a server can refresh its result (V1).
type answeredQuery struct {
	name   string // the encoded query
	query  *wire.Query
	result *wire.QueryResult
}

// querySet is a set of queries, in the order of their addition. The zero value is empty.
type querySet struct {
	list   []*answeredQuery
	byName map[string]*answeredQuery
}

// addQuery returns false if the set has answered already. Another answer to the same query is added too.
func (s *querySet) addQuery(answered *answeredQuery) bool {
	if s.byName[answered.name] == answered {
		return false
	}
	if s.byName == nil {
		s.byName = map[string]*answeredQuery{}
	}
	s.list, s.byName[answered.name] = append(s.list, answered), answered
	return true
}

func (s *querySet) cloneSet() (cloned querySet) {
	for _, answered := range s.list {
		cloned.addQuery(answered)
	}
	return cloned
}

// applyResults takes the refreshed result of each query, and reports whether any has changed.
func (s *querySet) applyResults(results []*wire.QueryResult) (hasChanged bool) {
	for index, answered := range s.list {
		previous, next := answered.result, results[index]
		hasChanged = hasChanged || previous.Count != next.Count || previous.Cursor != next.Cursor || !slices.Equal(previous.Keys, next.Keys) ||
			decodeTotals(previous.Totals) != decodeTotals(next.Totals)
		answered.result = next
	}
	return hasChanged
}
