package schema

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestFormatsFollowTheirGrammars(t *testing.T) {
	for format, texts := range map[string]struct{ valid, invalid []string }{
		"date": {[]string{"2028-02-29"}, []string{"2030-02-29", "+030-01-08", "2030-1-08", "2030-+1-08", "2030-01-08 "}},
		"date-time": {
			[]string{"2030-01-08T14:00:00Z", "2030-01-08t14:00:00.123456789012z", "2016-12-31T15:59:60-08:00"},
			[]string{"", "2030-01-08", "2030-01-08T", "2030-01-08T+1:00:00Z", "2030-01-08 14:00:00Z", "2030-02-30T01:00:00Z", "2030-01-08T14:00:00"},
		},
		"time": {
			[]string{"00:00:00-00:00", "23:59:60Z", "00:29:60+00:30", "14:00:00.5+23:59"},
			[]string{"14:-0:00Z", "14:00:+1Z", "14:00:00+-0:00", "14:00:00+01:+1", "24:00:00Z", "14:00:60Z", "14:00:00.Z", "14:00:00.5", "14:00:00Z01:00", "14:00:00+24:00"},
		},
		"email": {
			[]string{"a.b+c@example.com", `"a b\"@"@example.com`, "a@[127.0.0.1]", "a@[IPv6:::1]", "a@localhost"},
			[]string{"@example.com", "a@", "a", "a..b@c", "a@example.com.", "a,b@c", "\"a\nb\"@c", `"ü"@c`, "a@[+1.2.3.4]", "a@[::1]", strings.Repeat("a", 65) + "@c"},
		},
		"hostname": {[]string{"a-1.example.com", "1a"}, []string{"", ".", "a.", "-a", "a_b", strings.Repeat("a", 64)}},
		"ipv4":     {[]string{"0.1.2.255"}, []string{"+1.2.3.-0", "01.2.3.4", "1.2.3", "1.2.3.256", "::ffff:1.2.3.4"}},
		"ipv6":     {[]string{"::1", "::ffff:1.2.3.4"}, []string{"1.2.3.4", "fe80::1%eth0", ":1"}},
		"uri": {
			[]string{"https://u:p@example.com:80/a%20b?c=/?#d", "urn:isbn:1", "a:", "file:///a", "http://[::1]:80", "http://[v1.a]/", "http://a%20b/", "mailto:a@b"},
			[]string{
				"", "//example.com", "https://example.com/delivery note.pdf", "http://a/ü", "http://a?%zz", "http://a?%2", "http://a#b#c",
				"http://a:b/", "http://a@b@c/", "http://[::1", "http://[1.2.3.4]/", "1a:b", "http://a/[b]", "http://a/{b}",
			},
		},
		"uri-reference": {[]string{"", "#a", "../a:b", "//example.com", "?a:b", "a:b"}, []string{"not a <uri>", `\\a`, ":a", "a|b"}},
	} {
		s := mustCompile(t, fmt.Sprintf(`{"format": %q}`, format))
		for isValid, texts := range map[bool][]string{true: texts.valid, false: texts.invalid} {
			for _, text := range texts {
				value, _ := json.Marshal(text)
				if err := s.Check(string(value), new(MaxValueSteps)); isValid != (err == nil) {
					t.Errorf("%s %q gives %v, expected valid=%t", format, text, err, isValid)
				}
			}
		}
	}
}
