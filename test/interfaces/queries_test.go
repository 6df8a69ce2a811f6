package interfaces

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

// indexedPrefix starts the namespaces whose objects are in the indexes "referrers" and "next".
const indexedPrefix = "indexed/"

// query has the names of the TypeScript client and of HTTP.
type query struct {
	Index        string  `json:"index,omitempty"`
	RefersTo     string  `json:"refersTo,omitempty"`
	Prefix       string  `json:"prefix"`
	Start        *string `json:"start,omitempty"`
	End          *string `json:"end,omitempty"`
	ExcludeStart bool    `json:"excludeStart"`
	IncludeEnd   bool    `json:"includeEnd"`
	Reverse      bool    `json:"reverse"`
	KeysOnly     bool    `json:"keysOnly"`
	Limit        int     `json:"limit,omitempty"`
}

func (g *generator) drawQuery() *query {
	drawBool := func() bool { return g.IntN(2) == 0 }
	drawBound := func() *string { return drawElement(g, nil, nil, new(drawElement(g, g.keys...))) }
	q := &query{
		Prefix: g.namespace + drawElement(g, "", "", "", "{t}", "{t}/😀"), Start: drawBound(), End: drawBound(),
		ExcludeStart: drawBool(), IncludeEnd: drawBool(), Reverse: drawBool(), KeysOnly: drawBool(), Limit: g.IntN(3),
	}
	if kind := g.IntN(12); kind == 0 {
		q.Index = "missing"
	} else if kind < 5 && strings.HasPrefix(g.namespace, indexedPrefix) {
		q.Index = "next"
	} else if kind < 9 && strings.HasPrefix(g.namespace, indexedPrefix) {
		q.RefersTo = drawElement(g, g.keys...)
	}
	return q
}

func (q *query) containsValue(value string) bool {
	return strings.HasPrefix(value, q.Prefix) &&
		(q.Start == nil || value > *q.Start || value == *q.Start && !q.ExcludeStart) &&
		(q.End == nil || value < *q.End || value == *q.End && q.IncludeEnd)
}

// listResults returns the keys of all pages.
func (m *model) listResults(q *query) (keys []string) {
	var entries [][]string // a value and a key
	for key, stored := range m.objects {
		if q.Index == "" && q.RefersTo == "" {
			entries = append(entries, []string{key, key})
		}
		for _, ref := range stored.Refs {
			if q.Index != "" && ref.Label == "next" {
				entries = append(entries, []string{ref.Key, key})
			} else if ref.Key == q.RefersTo {
				entries = append(entries, []string{key, key})
			}
		}
	}
	if slices.SortFunc(entries, slices.Compare); q.Reverse {
		slices.Reverse(entries)
	}
	for _, entry := range slices.CompactFunc(entries, slices.Equal) {
		if q.containsValue(entry[0]) {
			keys = append(keys, entry[1])
		}
	}
	return keys
}

// applyQuery returns a count, or the first two pages.
func (m *model) applyQuery(s step) output {
	q, keys := s.Query, m.listResults(s.Query)
	switch {
	case q.Index == "missing":
		return output{Error: "invalid"}
	case s.Kind == "count":
		return output{Counter: fmt.Sprint(min(len(keys), cmp.Or(q.Limit, len(keys))))}
	}
	keys = keys[:min(len(keys), cmp.Or(2*q.Limit, len(keys)))]
	if q.KeysOnly {
		return output{Keys: keys}
	}
	return output{Keys: keys, Objects: m.readObjects(keys, 0).Objects}
}

func runGoQuery(tx *qgraph.Tx, s step) (output, error) {
	q := s.Query
	converted := qgraph.Query{
		Index: q.Index, RefersTo: q.RefersTo, Prefix: q.Prefix, ExcludeStart: q.ExcludeStart, IncludeEnd: q.IncludeEnd,
		Reverse: q.Reverse, KeysOnly: q.KeysOnly, Limit: q.Limit,
	}
	if q.Start != nil {
		converted.Start = *q.Start
	}
	if q.End != nil {
		converted.End = *q.End
	}
	if s.Kind == "count" {
		count, err := tx.Count(converted)
		return output{Counter: fmt.Sprint(count)}, err
	}
	first, err := tx.Query(converted)
	var second qgraph.Page
	if converted.Cursor = first.Cursor; first.Cursor != "" {
		second, err = tx.Query(converted)
	}
	pages, err := convertGoObjects(append(first.Objects, second.Objects...), err)
	pages.Keys = append(first.Keys, second.Keys...)
	return pages, err
}

func sendQuery(ctx context.Context, client qgraphv1.GraphServiceClient, s step) (result, error) {
	request := new(qgraphv1.QueryRequest)
	if err := protojson.Unmarshal([]byte(encodeJSON(s.Query)), request); err != nil {
		return result{}, err
	}
	if s.Kind == "count" {
		response, err := client.Count(ctx, request)
		return result{Outputs: []output{{Counter: fmt.Sprint(response.GetCount())}}}, err
	}
	first, err := client.Query(ctx, request)
	var second *qgraphv1.QueryResponse
	if request.Cursor = first.GetCursor(); request.Cursor != "" {
		second, err = client.Query(ctx, request)
	}
	pages, err := convertResponse(&qgraphv1.QueryResponse{Objects: append(first.GetObjects(), second.GetObjects()...)}, err)
	pages.Outputs[0].Keys = append(first.GetKeys(), second.GetKeys()...)
	return pages, err
}
