package importer

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
)

// describeRows returns a line for each object and each error.
func describeRows(input string, options Options) string {
	var lines []string
	err := Read(strings.NewReader(input), options, Handler{
		HandleObject: func(object bulk.Object) error {
			line := fmt.Sprintf("%s=%s", object.Key, object.Value)
			if object.IsDeleted {
				line += "(deleted)"
			}
			if object.Group != "" {
				line += " in " + object.Group
			}
			for _, ref := range object.Refs {
				line += fmt.Sprintf(" %s>%s", ref.Label, ref.Key)
			}
			for _, counter := range object.Counters {
				line += fmt.Sprintf(" %s#%d", counter.Name, counter.Value)
			}
			lines = append(lines, line)
			return nil
		},
		HandleNotice: func(string) {},
		HandleBadRow: func(err error) { lines = append(lines, err.Error()) },
	})
	if err != nil {
		lines = append(lines, "fatal: "+err.Error())
	}
	return strings.Join(lines, "\n")
}

const (
	plainCSV     = "key,value,ref:depot,counter:trips\ntruck/1,Zoë,depot/7,12\ntruck/2,\"a \"\"b\"\"\",,\n"
	plainObjects = "truck/1=Zoë depot>depot/7 trips#12\ntruck/2=a \"b\""
)

func TestEquivalentFilesGiveTheSameObjects(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plainCSV, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, input := range map[string]string{
		"plain":                plainCSV,
		"byte order mark":      "\ufeff" + plainCSV,
		"CRLF":                 strings.ReplaceAll(plainCSV, "\n", "\r\n"),
		"CR":                   strings.ReplaceAll(plainCSV, "\n", "\r"),
		"semicolons":           "sep=;\n" + strings.ReplaceAll(plainCSV, ",", ";"),
		"UTF-16 with tabs":     utf16,
		"title and empty rows": "Fleet \"north\",,,\n\n,,,\n" + plainCSV + ",,,\n",
		"empty columns":        strings.ReplaceAll(plainCSV, "\n", ",,\n"),
		"padded cells":         strings.ReplaceAll(plainCSV, ",", ", "),
		"header spelling":      strings.Replace(plainCSV, "key,value,ref:", " Key , VALUE,Ref: ", 1),
		"repeated header":      plainCSV + "key,value,ref:depot,counter:trips",
		"decimal counter":      strings.Replace(plainCSV, "12", "12.0", 1),
		"JSON Lines": `{"key":"truck/1","value":"Zo\u00eb","refs":[{"label":"depot","key":"depot/7"}],"counters":{"trips":12}}` + "\r\n\n" +
			`{"key":"truck/2","value_base64":"YSAiYiI=","refs":null}`,
		"JSON Lines with short forms": `{"key":"truck/1","value":"Zoë","refs":{"depot":"depot/7"},"counter:trips":"12"}` + "\n" + `{"key":"truck/2","value":"a \"b\""}`,
	} {
		if actual := describeRows(input, Options{}); actual != plainObjects {
			t.Errorf("%s: got\n%s\nexpected\n%s", name, actual, plainObjects)
		}
	}
}

func TestOtherFieldsFormTheValue(t *testing.T) {
	options := Options{KeyField: "id", KeyPrefix: "truck/", RefFields: []string{"depot=depot/"}, CounterFields: []string{"trips"}, Encoding: "windows-1252"}
	for input, expected := range map[string]string{
		"id,zip,driver,depot,trips\n007,01234,\"Zo\xeb\n<B>\",7,-3\n":          `truck/007={"zip":"01234","driver":"Zoë\n<B>"} depot>depot/7 trips#-3`,
		`{"id":9007199254740993,"load":{"kg":1.50},"depot":[7,"8"],"trips":3}`: `truck/9007199254740993={"load":{"kg":1.50}} depot>depot/7 depot>depot/8 trips#3`,
		`{"id":"a","value":{"b": [1, 2]},"depot":null,"trips":null}`:           `truck/a={"b": [1, 2]}`,
	} {
		if actual := describeRows(input, options); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
}

func TestBadRowIsReportedWithItsLine(t *testing.T) {
	check := func(before, row, after, message string) {
		t.Helper()
		lines := strings.Split(describeRows(before+"\n"+row+"\n"+after, Options{}), "\n")
		if len(lines) != 3 || lines[0] != "a=1" || lines[2] != "b=2" || !strings.HasPrefix(lines[1], "line 3: ") || !strings.Contains(lines[1], message) {
			t.Errorf("row %.50q: got %.500q, expected two objects and %q on line 3", row, lines, message)
		}
	}
	for row, message := range map[string]string{
		"c,3": "has 2 cells", "c,3,4,5": "cell 4", ",3,": "key field", `c,"5" pipe,`: "in quotes", "c,\xeb,": "--encoding", "c,3,1.000": "64-bit integer",
		strings.Repeat("k", 2000) + ",3,": "the limit is 1024",
	} {
		check("key,value,counter:n\na,1,", row, "b,2,", message)
	}
	for row, message := range map[string]string{
		`{"key":"c"`: "invalid JSON", `7`: "not a JSON object", `{"value":1}`: "key field", `{"key":{}}`: "expected a string", `{"key":"\u0000c"}`: "reserved prefix",
		`{"key":"c","value":1,"weight":2}`: "would be lost", `{"key":"c","value_base64":"*"}`: "value_base64", `{"key":"c","refs":[{"label":"x"}]}`: "refs is",
		`{"key":"c","counters":{"n":1.5}}`: "64-bit integer", `{"key":"c","refs":7}`: "refs is", "{\"key\":\"\xeb\"}": "--encoding",
		`{"key":"c","value":"` + strings.Repeat("v", 1<<20) + `"}`: "1 MiB", strings.Repeat("v", maxRowBytes+1): "longer than",
	} {
		check("\n"+`{"key":"a","value":1}`, row, `{"key":"b","value":2}`, message)
	}
}

func TestUnreadableInputNamesTheCause(t *testing.T) {
	for input, message := range map[string]string{
		"id,name\n1,a\n": "--key-field", "key,a,A\n": "twice", "[\n": "has no end", "PK\x03\x04\x14\x00": "save a workbook as CSV",
		"key,value\na,\"" + strings.Repeat("v\n", maxRowBytes): "unclosed quote",
	} {
		if actual := describeRows(input, Options{}); !strings.HasPrefix(actual, "fatal: ") || !strings.Contains(actual, message) {
			t.Errorf("input %.30q: got %.200q, expected a failure with %q", input, actual, message)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(plainCSV)
	f.Add(`{"key":"a","refs":{"b":["c"]},"counters":{"d":1},"e":null}`)
	f.Fuzz(func(t *testing.T, input string) {
		_ = Read(strings.NewReader(input), Options{}, Handler{HandleNotice: func(string) {}, HandleBadRow: func(error) {}, HandleObject: func(object bulk.Object) error {
			if object.Key == "" {
				t.Error("an object has no key")
			}
			return nil
		}})
	})
}

func TestGroupField(t *testing.T) {
	plain := Options{GroupField: "depot"}
	for _, c := range []struct {
		input    string
		options  Options
		expected string
	}{
		{"key,Depot,driver\na, 7,Zoë\nb,,Al\n", plain, `a={"Depot":" 7","driver":"Zoë"} in 7` + "\n" + `b={"Depot":"","driver":"Al"}`},
		{"key,value,depot\na,red,7\n", plain, "a=red in 7"},
		{`{"key":"a","value":"red","depot":7}` + "\n" + `{"key":"b","value":"blue","depot":null}`, plain, "a=red in 7\nb=blue"},
		{"key,depot\na,7\n", Options{GroupField: "depot=depot/", RefFields: []string{"depot=depot/"}}, "a= in depot/7 depot>depot/7"},
		{"key,value\ndepot/7,x\n", Options{GroupField: "key"}, "depot/7=x in depot/7"},
		{`{"key":"a","value":{"depot":"7"}}`, Options{GroupField: "value.depot"}, `a={"depot":"7"} in 7`},
		{"key,value\na,x\n", plain, `fatal: line 1: the header has no column "depot", which --group-field names`},
		{`{"key":"a"}`, plain, `fatal: no row has the field "depot", which --group-field names`},
		{`{"key":"a","depot":[7]}`, plain, `line 1: field "depot" is`},
		{`{"key":"{t}","depot":7}`, plain, `line 1: qgraph: invalid argument: key "{t}" has a {tag}`},
		{"key,value,depot\na,x,7\na,x,8\n", plain, "a=x in 7\nline 3: duplicate key"},
	} {
		if actual := describeRows(c.input, c.options); !strings.HasPrefix(actual, c.expected) {
			t.Errorf("%q gives\n%s\nexpected\n%s", c.input, actual, c.expected)
		}
	}
}
