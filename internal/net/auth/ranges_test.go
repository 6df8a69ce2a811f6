package auth

import (
	"crypto/x509"
	"encoding/json"
	"net/url"
	"testing"
)

func TestParseRange(t *testing.T) {
	for text, expected := range map[string]string{
		`shipment/: depot = "leeds"`:                      `{"prefix":"shipment/","where":{"depot":["leeds"]}}`,
		`a:b/: depot="x and y = 1" and open = true`:       `{"prefix":"a:b/","where":{"depot":["x and y = 1"],"open":[true]}}`,
		`"": "home depot" = ["a]", 7] and to:ref = "d/1"`: `{"prefix":"","where":{"\"home depot\"":["a]",7],"to:ref":["d/1"]}}`,
	} {
		template, err := ParseRange(text)
		requireNoError(t, err)
		if encoded, _ := json.Marshal(template.Range); string(encoded) != expected {
			t.Errorf("%s is parsed as %s, expected %s", text, encoded, expected)
		}
		certificate := &x509.Certificate{URIs: []*url.URL{formatURI(clientRole, "a", Rights{Ranges: []Range{template.Range}})}}
		principal, err := parseCertificate(certificate)
		if requireNoError(t, err); !principal.Ranges[0].Equal(template.Range) {
			t.Errorf("%s is %v after a certificate", text, principal.Ranges)
		}
	}
	for _, text := range []string{
		``, `shipment/`, `depot = "leeds"`, `s/: depot = leeds`, `s/: depot = 'leeds'`, `s/: depot = `, `s/: depot != "a"`, `s/: depot >= 1`, `s/: depot = null`,
		`s/: a = 1 or b = 2`, `s/: a = 1 and a = 2`, `s/: a = 1 and`, `s/*: a = 1`, `s/: a = {}`, `s/: a = [[1]]`, `s/: a = claim()`, `s/: a:time = "soon"`,
	} {
		if template, err := ParseRange(text); err == nil {
			t.Errorf("%q is parsed as %v, expected an error", text, template)
		}
	}
}

func TestTokenWithAnIncompleteRangeIsRefused(t *testing.T) {
	for _, encoded := range []string{
		`null`, `{}`, `{"where": {"a": 1}}`, `{"prefix": null, "where": {"a": 1}}`, `{"prefix": "s/"}`, `{"prefix": "s/", "where": {}}`,
		`{"prefix": "s/", "where": {"a": null}}`, `{"prefix": "s/", "where": {"a": [null]}}`, `{"prefix": "s/", "where": {"a": 1}, "unless": {"b": 1}}`,
		`{"prefix": "\u0000", "where": {"a": 1}}`,
	} {
		var claims tokenClaims
		if err := json.Unmarshal([]byte(`{"ranges": [`+encoded+`]}`), &claims); err == nil {
			t.Errorf("range %s is decoded as %v, expected an error", encoded, claims.Ranges)
		}
	}
}

func TestClaimIsOnlyAValue(t *testing.T) {
	template, err := ParseRange(`s/: depot = claim(org.depot)`)
	requireNoError(t, err)
	for _, c := range []struct {
		claim    any
		expected string
	}{
		{`x" and open = "y`, `["x\" and open = \"y"]`},
		{`["a","b"]`, `["[\"a\",\"b\"]"]`},
		{[]any{"a", json.Number("9007199254740993"), nil, "", []any{"b"}}, `["a",9007199254740993]`},
		{nil, ""}, {"", ""}, {[]any{}, ""}, {map[string]any{"a": "b"}, ""},
	} {
		applied, found := template.applyClaims(map[string]any{"org": map[string]any{"depot": c.claim}})
		encoded, _ := json.Marshal(applied)
		if found != (c.expected != "") || found && string(encoded) != `{"prefix":"s/","where":{"depot":`+c.expected+`}}` {
			t.Errorf("claim %v gives %s and found=%v, expected the values %q", c.claim, encoded, found, c.expected)
		}
	}
}
