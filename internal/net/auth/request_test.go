package auth

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestCheckRequest(t *testing.T) {
	alice := &Principal{Name: "alice", Rights: Rights{Read: []string{"depot/"}, Write: []string{"truck/"}}}
	reader := &Principal{Name: "reader", Rights: Rights{Read: []string{""}}}
	read := func(keys ...string) *wire.Request {
		return &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: keys}}}
	}
	scan := func(start, end string) *wire.Request {
		return &wire.Request{Operation: &wire.Request_Scan{Scan: &wire.ScanRequest{Start: start, End: end}}}
	}
	commit := func(part *wire.Part) *wire.Request {
		return &wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{Parts: []*wire.Part{{}, part}}}}
	}
	write := func(key string) *wire.Request { return commit(&wire.Part{Writes: []*wire.Write{{Key: key}}}) }
	secretRead := &wire.Part{Reads: []*wire.Read{{Key: "secret"}}}
	for name, test := range map[string]struct {
		principal *Principal
		request   *wire.Request
		isAllowed bool
	}{
		"read":                         {alice, read("depot/1", "truck/1"), true},
		"read with one other key":      {alice, read("depot/1", "secret"), false},
		"write":                        {alice, write("truck/1"), true},
		"write of a readable key":      {alice, write("depot/1"), false},
		"add to a readable key":        {alice, commit(&wire.Part{Adds: []*wire.Add{{Key: "depot/1"}}}), false},
		"read set of a commit":         {alice, commit(secretRead), false},
		"range of a commit":            {alice, commit(&wire.Part{Ranges: []*wire.RangeRead{{Start: "depot/", End: "z"}}}), false},
		"read set of a validation":     {alice, &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{secretRead}}}}, false},
		"scan of a prefix":             {alice, scan("depot/", "depot0"), true},
		"scan past a prefix":           {alice, scan("depot/", "depot00"), false},
		"scan without an end":          {alice, scan("depot/", ""), false},
		"snapshot of application keys": {reader, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.SnapshotRequest{Start: "\x01"}}}, true},
		"snapshot as a backup":         {reader, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.SnapshotRequest{}}}, false},
		"scan of application keys":     {reader, scan("\x01", ""), true},
		"scan including system keys":   {reader, scan("", ""), false},
		"extension of a scan": {alice, &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{
			Refresh: &wire.RefreshOptions{LimitedScans: []*wire.LimitedScan{{ScannedEnd: "secret", End: "secret0"}}},
		}}}, false},
		"traversal from another key":  {alice, &wire.Request{Operation: &wire.Request_Traverse{Traverse: &wire.TraverseRequest{Keys: []string{"secret"}}}}, false},
		"watch":                       {alice, &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Keys: []string{"depot/1"}, Prefixes: []string{"truck/{a}"}}}}, true},
		"live query of another root":  {alice, &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"secret"}}}}}, false},
		"watch of another key":        {alice, &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Keys: []string{"secret"}}}}, false},
		"watch of a wider prefix":     {alice, &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Prefixes: []string{"depot"}}}}, false},
		"own idempotency key":         {alice, write("\x00idempotency/alice/k"), true},
		"another's idempotency key":   {alice, read("\x00idempotency/alice2/k"), false},
		"idempotency key of a reader": {reader, write("\x00idempotency/reader/k"), false},
		"system key":                  {reader, read("\x00layout"), false},
		"resolve":                     {alice, &wire.Request{Operation: &wire.Request_Resolve{Resolve: &wire.ResolveRequest{}}}, true},
		"resolve by a reader":         {reader, &wire.Request{Operation: &wire.Request_Resolve{Resolve: &wire.ResolveRequest{}}}, false},
		"resolve by a monitor":        {&Principal{Rights: Rights{Monitor: true}}, &wire.Request{Operation: &wire.Request_Resolve{Resolve: &wire.ResolveRequest{}}}, false},
		"status":                      {reader, &wire.Request{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetStatus: true}}}, false},
		"unknown kind":                {reader, &wire.Request{}, false},
		"status by an administrator":  {Anonymous, &wire.Request{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetStatus: true}}}, true},
	} {
		if failure := test.principal.CheckRequest(test.request); (failure == nil) != test.isAllowed {
			t.Errorf("%s: failure is %v, expected allowed=%v", name, failure, test.isAllowed)
		}
	}
}

func TestAllowedRangeHoldsOnlyReadableKeys(t *testing.T) {
	text := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "a", "b", "\x7f", "\u0080", "\U0010FFFF"}), 0, 3), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		principal := &Principal{Name: "p", Rights: Rights{Read: rapid.SliceOfN(text, 0, 2).Draw(t, "read")}}
		start, end := text.Draw(t, "start"), text.Draw(t, "end")
		for _, key := range rapid.SliceOfN(text, 50, 50).Draw(t, "keys") {
			if principal.CanReadRange(start, end) && key >= start && (end == "" || key < end) && !principal.CanRead(key) {
				t.Fatalf("range is allowed but holds the unreadable key %q", key)
			}
		}
	})
}
