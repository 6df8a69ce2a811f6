package wire

import (
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const (
	// MaxRefreshedQueries limits RefreshOptions.Queries.
	MaxRefreshedQueries = 1024
	// maxQueryBytes has room for a key that JSON escapes in each field.
	maxQueryBytes = 64 << 10
)

// NeedsIndex reports whether q is a range of an index, and not of keys.
func (q *Query) NeedsIndex() bool { return q.Index != "" || q.RefersTo != "" }

// NewQueryDenial returns the failure of a query whose caller lacks the read right on keyPrefix.
func NewQueryDenial(keyPrefix string) *Failure {
	return NewFailure(Code_CODE_PERMISSION_DENIED, "the query needs the right to read every key with prefix %q", keyPrefix)
}

func (c *checker) checkQuery(query *Query) {
	if c.require(query != nil, "request has no query"); query == nil {
		return
	}
	c.checkLimit("query size in bytes", query.SizeVT(), maxQueryBytes)
	c.checkLimit("size of the query's prefix in bytes", len(query.Prefix), keyspace.MaxKeyBytes)
	for _, text := range append([]string{query.Index, query.RefersTo, query.Prefix, query.Start, query.End, query.SummedField}, query.Equal...) {
		c.require(utf8.ValidString(text), "query has a string that is not valid UTF-8")
	}
	if query.RefersTo != "" {
		c.checkKey(query.RefersTo)
	}
	c.require(query.Index == "" || query.RefersTo == "", "query has both an index and a key that its objects refer to")
	if query.SummedField != "" {
		c.require(query.CountsOnly && query.Index != "", "a sum needs a query of an index")
		c.require(query.Limit == 0, "the query of a sum has a limit; a sum covers the whole range")
	}
	c.require(query.Index != "" || len(query.Equal) == 0, "query has values for equal fields, but no index")
	c.require(query.Index != "" || !strings.HasPrefix(query.Prefix, keyspace.SystemPrefix), "prefix of the query starts with a NUL byte")
}

func (c *checker) checkQueryRequest(request *QueryRequest) {
	c.checkQuery(request.Query)
	c.require(!request.PrefersAtomic || len(request.Writes) == 0, "query request has both writes and prefers_atomic")
	for _, write := range request.Writes {
		c.checkKey(write.Key)
		c.checkWrite(write)
		c.require(len(write.RefEdits) == 0, "query request has a write with ref_edits")
	}
	c.checkLimit("count of objects written", len(request.Writes), keyspace.MaxWrittenObjects)
	c.checkLimit("size written in bytes", c.writtenBytes, keyspace.MaxWrittenBytes)
}
