package auth

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var rightsByName = map[string]Rights{
	"none":            {},
	"read":            {Read: []string{"a"}},
	"write":           {Write: []string{"a"}},
	"read-elsewhere":  {Read: []string{"z"}},
	"write-elsewhere": {Write: []string{"z"}},
	"call":            {Call: []string{"f*"}},
	"call-elsewhere":  {Call: []string{"g", "ff*"}},
	"monitor":         {Monitor: true},
	"admin":           {Admin: true},
}

// checkAllowedRights checks that exactly the admin right and the space-separated rightNames allow request.
func checkAllowedRights(t *testing.T, request *wire.Request, rightNames string) {
	t.Helper()
	for name, rights := range rightsByName {
		isAllowed := rights.Admin || slices.Contains(strings.Fields(rightNames), name)
		if failure := (&Principal{Name: name, Rights: rights}).CheckRequest(request); (failure == nil) != isAllowed {
			t.Errorf("%v with the right %s: failure is %v, expected allowed=%v", request, name, failure, isAllowed)
		}
	}
}

func TestEveryOperationAgainstEveryRight(t *testing.T) {
	rules := map[string]struct{ value, rightNames string }{
		"read":        {`{keys: "a"}`, "read write"},
		"commit":      {`{parts {writes {key: "a"}}}`, "write"},
		"validate":    {`{parts {reads {key: "a"}}}`, "read write"},
		"lock":        {`{parts {writes {key: "a"}}}`, "write"},
		"call":        {`{name: "f"}`, "read write read-elsewhere write-elsewhere call"}, // the worker checks each key
		"resolve":     {`{}`, "write write-elsewhere"},
		"scan":        {`{start: "a" end: "b"}`, "read write"},
		"traverse":    {`{keys: "a"}`, "read write"},
		"query":       {`{}`, "read write read-elsewhere write-elsewhere"}, // the front end checks the prefix
		"feed":        {`{}`, "read write read-elsewhere write-elsewhere"}, // the feed checks the prefixes
		"watch":       {`{keys: "a"}`, "read write"},
		"snapshot":    {`{start: "a" end: "b"}`, "read write"},
		"routes":      {`true`, "none read write read-elsewhere write-elsewhere monitor call call-elsewhere"},
		"renew_token": {`"a"`, "none read write read-elsewhere write-elsewhere monitor call call-elsewhere"},
		"admin":       {`{}`, ""},

		"install_catalog": {`{}`, ""},
		"indexes":         {`{drop: "a"}`, ""},
	}
	fields := new(wire.Request).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		switch rule, found := rules[name]; {
		case name == "id", name == "client_time": // need no right; the server bounds client_time
		case name == "running_count", name == "sequence", name == "is_background", name == "timeout_ms", name == "max_queue_delay_ms",
			name == "leader_timeout_ms": // only for scheduling
		case field.ContainingOneof() == nil || field.ContainingOneof().Name() != "operation":
			t.Errorf("Request.%s is outside the oneof operation, so no right covers it", name)
		case !found:
			t.Errorf("Request.%s has no rule: add one to Principal.CheckRequest and to this test", name)
		default:
			request := new(wire.Request)
			requireNoError(t, prototext.Unmarshal([]byte(name+": "+rule.value), request))
			checkAllowedRights(t, request, rule.rightNames)
		}
	}
}

func TestEveryChangeOfAnIndexNeedsAdminRight(t *testing.T) {
	for _, change := range []*wire.IndexRequest{
		{Create: new(wire.IndexDefinition)}, {Drop: new("")}, {PauseExpiry: new("")}, {ResumeExpiry: new("")},
		{Schemas: &wire.SchemaRequest{Set: new(wire.Schema)}}, {Schemas: &wire.SchemaRequest{Drop: new("")}},
	} {
		checkAllowedRights(t, &wire.Request{Operation: &wire.Request_Indexes{Indexes: change}}, "")
	}
}

func TestEveryAdminFieldNeedsAdminRight(t *testing.T) {
	fields := new(wire.AdminRequest).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		var admin wire.AdminRequest
		isValidValue := func(value string) bool {
			return prototext.Unmarshal([]byte(string(field.Name())+": "+value), &admin) == nil
		}
		if !slices.ContainsFunc([]string{`{}`, `"a"`, `1`}, isValidValue) {
			t.Fatalf("no test value fits AdminRequest.%s", field.Name())
		}
		checkAllowedRights(t, &wire.Request{Operation: &wire.Request_Admin{Admin: &admin}}, "")
	}
}
