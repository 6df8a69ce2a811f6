package interfaces

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

type reference struct {
	Label string `json:"label"`
	Key   string `json:"key"`
}

// step is one call in a transaction. Kind is the name of the TypeScript method, or "fail".
type step struct {
	Kind    string      `json:"kind"`
	Key     string      `json:"key"`
	Keys    []string    `json:"keys,omitempty"`
	Value   []byte      `json:"value,omitempty"`
	Refs    []reference `json:"refs,omitempty"`
	Group   string      `json:"group"`
	Counter string      `json:"counter"`
	Delta   int64       `json:"delta,string"`
	Min     *int64      `json:"min,omitempty,string"`
	Max     *int64      `json:"max,omitempty,string"`
	After   string      `json:"after"`
	Labels  []string    `json:"labels,omitempty"`
	Depth   int         `json:"depth"`
	Limit   int         `json:"limit"`
	Steps   []step      `json:"steps,omitempty"`
	Query   *query      `json:"query,omitempty"`
}

type transaction struct {
	Steps          []step `json:"steps"`
	IsReadOnly     bool   `json:"isReadOnly"`
	IdempotencyKey string `json:"idempotencyKey,omitempty"`
	// SequenceKey, unless it is empty, names an object whose value the function first lengthens by one byte.
	SequenceKey string `json:"sequenceKey,omitempty"`
}

type object struct {
	Key    string      `json:"key"`
	Exists bool        `json:"exists,omitempty"`
	Value  []byte      `json:"value,omitempty"`
	Refs   []reference `json:"refs,omitempty"`
}

// output is the result of one step. Errors have the names of the TypeScript client's codes.
type output struct {
	Keys    []string `json:"keys,omitempty"`
	Objects []object `json:"objects,omitempty"`
	Counter string   `json:"counter,omitempty"`
	Error   string   `json:"error,omitempty"`
}

type result struct {
	Outputs    []output `json:"outputs,omitempty"`
	Error      string   `json:"error,omitempty"`
	IsReplayed bool     `json:"isReplayed,omitempty"`
	// The length and the version that the function has read from SequenceKey.
	SequenceNumber  int    `json:"sequenceNumber,omitempty"`
	SequenceVersion uint64 `json:"sequenceVersion,omitempty,string"`
}

var (
	// The last two names have opposite orders in UTF-8 and UTF-16.
	objectNames  = []string{"a", "b", "{t}/a", "{t}/\uff5e", "{t}/😀"}
	counterNames = []string{"n", "é"}
	labels       = []string{"", "next"}
	values       = []string{"", "\ufeffé", "\x00\xff", `{}`, `{"n":1,"id":340123450000000017,"2":[1.10]}`}
	readKinds    = []string{"get", "getMany", "getCounter", "scan", "traverse", "query", "query", "count"}
	writeKinds   = []string{"put", "put", "put", "delete", "add", "add", "add", "addRef", "addRef", "removeRef", "setGroup"}
	oversizedKey = strings.Repeat("é", 513)
)

// generator draws the same program for one seed in every namespace.
type generator struct {
	*rand.Rand
	namespace  string
	keys       []string
	writeKinds []string
	// largeIntegerPercent is the share of deltas and bounds that are near the limits of int64.
	largeIntegerPercent int
	lastEdit            step
}

func newGenerator(seed uint64, namespace string) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), namespace: namespace}
	for _, index := range g.Perm(len(objectNames))[:1+g.IntN(len(objectNames))] {
		g.keys = append(g.keys, namespace+objectNames[index])
	}
	// Each program repeats a few kinds of writes, so that they meet on one reference or counter.
	frequentKinds := drawElement(g, nil, []string{"addRef", "removeRef"}, []string{"add"}, []string{"setGroup"})
	g.writeKinds = slices.Concat(writeKinds, slices.Repeat(frequentKinds, 12))
	g.largeIntegerPercent = drawElement(g, 0, 5, 60)
	return g
}

func drawElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func drawList[T any](length int, draw func() T) (list []T) {
	for range length {
		list = append(list, draw())
	}
	return list
}

func (g *generator) drawKey() string {
	if g.IntN(60) == 0 {
		return drawElement(g, "", "\x00reserved", oversizedKey)
	}
	return drawElement(g, g.keys...)
}

func (g *generator) drawReference() reference {
	return reference{drawElement(g, labels...), g.drawKey()}
}

func (g *generator) drawInteger() int64 {
	if g.IntN(100) < g.largeIntegerPercent {
		return math.MaxInt64 + g.Int64N(4) - 1 // wraps around to the lower limit
	}
	return g.Int64N(7) - 3
}

func (g *generator) drawBound() *int64 {
	if g.IntN(5) > 0 {
		return nil
	}
	return new(g.drawInteger())
}

func (g *generator) drawStep(kinds ...string) step {
	s := step{Kind: drawElement(g, kinds...)}
	switch s.Kind {
	case "get", "delete":
		s.Key = g.drawKey()
	case "getMany":
		s.Keys = drawList(g.IntN(4), g.drawKey)
	case "getCounter":
		s.Key, s.Counter = g.drawKey(), drawElement(g, counterNames...)
	case "modifyJson": // sets the member Counter to Delta. Go may sort a new member in, so its name sorts last.
		s.Key, s.Counter, s.Delta = g.drawKey(), "é", g.drawInteger()
	case "scan":
		s.Key, s.Limit = g.namespace+drawElement(g, "{t}", "{t}/", "{t}/", "{t}/😀", "untagged"), g.IntN(4)
		s.After = drawElement(g, "", drawElement(g, g.keys...))
	case "query", "count":
		s.Query = g.drawQuery()
	case "traverse":
		s.Keys, s.Depth, s.Limit = drawList(g.IntN(3), g.drawKey), g.IntN(4), g.IntN(5)
		s.Labels = labels[:g.IntN(len(labels))]
	case "put":
		s.Key, s.Value, s.Refs = g.drawKey(), []byte(drawElement(g, values...)), drawList(g.IntN(4), g.drawReference)
	case "add":
		s.Key, s.Counter, s.Delta = g.drawKey(), drawElement(g, counterNames...), g.drawInteger()
		s.Min, s.Max = g.drawBound(), g.drawBound()
	case "addRef", "removeRef":
		s.Key, s.Refs = g.drawKey(), []reference{g.drawReference()}
		if g.lastEdit.Refs != nil && g.IntN(2) == 0 {
			s.Key, s.Refs = g.lastEdit.Key, g.lastEdit.Refs
		}
		g.lastEdit = s
	case "setGroup":
		s.Key, s.Group = g.drawKey(), drawElement(g, "", "north", "south", "é")
		if index := slices.IndexFunc(g.keys, keyspace.IsMovable); index >= 0 && g.IntN(2) == 0 {
			s.Key = g.keys[index]
		}
	case "nest":
		s.Steps = drawList(g.IntN(4), g.drawFunctionStep)
		if g.IntN(2) == 0 {
			s.Steps = append(s.Steps, step{Kind: "fail"})
		}
	}
	return s
}

// drawRequest returns a transaction that is one call of the HTTP API: a read, or a list of writes.
func (g *generator) drawRequest() transaction {
	if g.IntN(3) == 0 {
		return transaction{Steps: []step{g.drawStep(readKinds...)}, IsReadOnly: true}
	}
	return transaction{Steps: drawList(1+g.IntN(6), func() step { return g.drawStep(g.writeKinds...) })}
}

// drawRequests returns requests of which some have an idempotency key and are repeated later. The last
// ones read the final state.
func (g *generator) drawRequests(count int) (requests []transaction) {
	for _, key := range g.keys[g.IntN(2):] { // most edits of an empty store would fail
		put := g.drawStep("put")
		put.Key = key
		requests = append(requests, transaction{Steps: []step{put}})
	}
	for index := range count {
		request := g.drawRequest()
		if !request.IsReadOnly && g.IntN(3) == 0 {
			request.IdempotencyKey = fmt.Sprint(g.namespace, index)
		}
		if index > 0 && g.IntN(6) == 0 {
			request = drawElement(g, requests...)
		}
		requests = append(requests, request)
	}
	for _, read := range g.listStateReads() {
		requests = append(requests, transaction{Steps: []step{read}, IsReadOnly: true})
	}
	return requests
}

func (g *generator) drawFunctionStep() step {
	return g.drawStep(drawElement(g, readKinds, g.writeKinds, g.writeKinds, []string{"nest", "modifyJson"})...)
}

// drawFunction returns a transaction that mixes all kinds of steps. If it commits, it ends with listStateReads.
func (g *generator) drawFunction() transaction {
	function := transaction{Steps: drawList(1+g.IntN(6), g.drawFunctionStep), IsReadOnly: g.IntN(12) == 0}
	if g.IntN(12) == 0 {
		function.Steps = append(function.Steps, step{Kind: "fail"})
	}
	if g.IntN(6) == 0 {
		function.IdempotencyKey = fmt.Sprint(g.namespace, g.IntN(2))
	}
	function.Steps = append(function.Steps, g.listStateReads()...)
	return function
}

// listStateReads returns steps that read every object and counter.
func (g *generator) listStateReads() []step {
	reads := []step{{Kind: "getMany", Keys: g.keys}}
	for _, key := range g.keys {
		for _, counter := range counterNames {
			reads = append(reads, step{Kind: "getCounter", Key: key, Counter: counter})
		}
	}
	return reads
}
