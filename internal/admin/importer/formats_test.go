package importer

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
)

// expectRows compares the result of describeRows with expected, in which ... matches the rest of a line.
func expectRows(t *testing.T, input string, options Options, expected ...string) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(strings.Join(expected, "\n")), `\.\.\.`, ".*") + "$"
	if actual := describeRows(input, options); !regexp.MustCompile(pattern).MatchString(actual) {
		t.Errorf("input %.200q: got\n%.1000s\nexpected\n%s", input, actual, strings.Join(expected, "\n"))
	}
}

func TestQuotedLineEndsAreKept(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for _, inner := range []string{"\n", "\r\n", "\r", "\r\r\n\n"} {
			expectRows(t, "key,value"+end+`a,"x`+inner+`y"`+end+"b,1\nc,2\rd,3", Options{}, "a=x"+inner+"y", "b=1", "c=2", "d=3")
		}
	}
	// The CR is the last byte of the first buffer.
	expectRows(t, "key,value\r\na,"+strings.Repeat("v", headBytes-14)+"\r\nb", Options{}, "a=v...", "line 3: ...")
}

func TestPostgresTextIsDecodedOrRefused(t *testing.T) {
	input, options := "key\tvalue\tdepot\na\t\"x\"\t\\N\nb\tc:\\\\n\\t\\101\\x42\t\\\\N\n", Options{RefFields: []string{"depot=depot/"}}
	expectRows(t, input, options, "line 2: ...--format postgres...", "line 3: ...--format postgres...")
	options.Format = "postgres"
	expectRows(t, input, options, `a="x"`, "b=c:\\n\tAB depot>depot/\\N")
	expectRows(t, "key\tvalue\na\tc:\\new\n", Options{Format: "csv"}, `a=c:\new`)
}

func TestDuplicateKeys(t *testing.T) {
	edges := "key,ref:load\nt1,s1\nt2,s3\nt1,s2\nt1,s1\n"
	expectRows(t, edges, Options{}, "t1= load>s1", "t2= load>s3", `line 4: duplicate key "t1", first on line 2...`)
	expectRows(t, edges, Options{Duplicates: DuplicatesMerge}, "t1= load>s1 load>s2", "t2= load>s3")
	expectRows(t, "key,value\na,1\na,2", Options{Duplicates: DuplicatesLast}, "a=1", "a=2")
	expectRows(t, "key,value\na,1\na,2", Options{Duplicates: DuplicatesMerge}, "line 3: ...another value...", "a=1")
	expectRows(t, "key,counter:n\na,1\na,2", Options{}, "a= n#1", "line 3: duplicate...")
}

func TestLossyJSONIsRefused(t *testing.T) {
	for _, members := range []string{
		`"key":"a\ud83d"`, `"key":"\ude00\ud83d"`, `"key":"\uD83D\u0041"`, `"key":"a","value":"\ud83d"`, `"key":"a","ref:\ud83d":"b"`,
		`"key":"a","refs":[{"key":"\ud83d"}]`, `"key":"a","counters":{"\ud83d":1}`,
	} {
		expectRows(t, "{"+members+"}", Options{}, "line 1: ...lone surrogate...")
	}
	expectRows(t, `{"key":"\ud83d\ude00\\ud83d","b":"\ud83d"}`, Options{}, `😀\ud83d={"b":"\ud83d"}`)
	expectRows(t, "\xff\xfek\x00e\x00y\x00\n\x00\x3d\xd8a\x00", Options{}, "line 2: ...lone surrogate...")
	expectRows(t, `{"key":"a","Key":"b"}`, Options{}, "line 1: ...twice")
	expectRows(t, `{"key":"a","refs":[{"key":"b","lable":"c"}]}`, Options{}, "line 1: ...would be lost")
}

func TestUnusableOptionsImportNothing(t *testing.T) {
	for message, options := range map[string]Options{
		`no row has the field "dpot"`: {RefFields: []string{"dpot"}},
		`no row has the field "trps"`: {CounterFields: []string{"trps"}},
		"both name":                   {RefFields: []string{"depot"}, CounterFields: []string{"Depot"}},
		"twice":                       {Types: []string{"depot=string", "depot=integer"}},
		"FIELD=TYPE":                  {Types: []string{"depot=date"}},
		"--null":                      {NullTexts: []string{"NA"}},
		"single quotes":               {KeyTemplate: "truck/"},
		"byte order mark":             {Encoding: "windows-1252"},
	} {
		expectRows(t, byteOrderMark+`{"key":"a","depot":7}`, options, "fatal: ..."+message+"...")
	}
	expectRows(t, `{"key":"a"}`+"\n"+`{"key":"b","depot":7}`, Options{RefFields: []string{"depot"}}, "a=", "b= depot>7")
}

func TestFilesOfOtherTools(t *testing.T) {
	options := Options{KeyField: "id", RefFields: []string{"depot=depot/"}, CounterFields: []string{"trips"}}
	pandas := ",id,value,size,depot,trips\n0,a,1.5,20\" pallet,7.0,100000.0000\n1,b,,NA,,\n"
	expectRows(t, pandas, options, "line 2: ...--type depot=integer...", `b={"value":"","size":"NA"}`)
	options.Types = []string{"depot=integer", "value=number"}
	for _, input := range []string{
		pandas,
		`"","id","value","size","depot","trips"` + "\n" + `"1","a",1.5,"20"" pallet",7,1e+05` + "\n" + `"2","b",NA,"NA",NA,NA`,
		`{"id":{"$oid":"a"},"value":{"$numberDouble":"1.5"},"size":"20\" pallet","depot":{"$numberInt":"7"},"trips":{"$numberLong":"100000"}}` +
			"\n" + `{"id":{"$oid":"b"},"value":null,"size":"NA"}`,
	} {
		expectRows(t, input, options, `a={"value":1.5,"size":"20\" pallet"} depot>depot/7 trips#100000`, `b={"value":null,"size":"NA"}`)
	}
	expectRows(t, "key,a,value,b\nk,1,2,TRUE", Options{Types: []string{"b=boolean"}}, `k={"a":"1","value":"2","b":true}`)
	expectRows(t, "key,a\nk,\"1,5\"", Options{Types: []string{"a=number"}}, "line 2: ...expected a number...")
	expectRows(t, "key,counter:n\nk,1.200E+03", Options{}, "k= n#1200")
	expectRows(t, "key,counter:n\nk,1.23457E+11", Options{}, "line 2: ...64-bit integer...")
	expectRows(t, "key,ref:country\nk,NA", Options{}, "line 2: ...--null...")
	expectRows(t, "key,ref:country\nk,NA", Options{NullTexts: []string{""}}, "k= country>NA")
	expectRows(t, "id,kind\n1,key\n2,lock", Options{}, "fatal: ...may be a header...")
}

func TestKeyTemplatesAndNestedFields(t *testing.T) {
	options := Options{KeyTemplate: "load/{${Depot}}/${id}", RefFields: []string{"depot=depot/"}, IgnoredFields: []string{"id"}}
	expectRows(t, "id,depot,value\n1,7,x\n2,,y", options, "load/{7}/1=x depot>depot/7", "line 3: ...missing or empty")
	nested := `{"_id":{"depot":7,"id":{"$oid":"a"}}}`
	expectRows(t, nested, Options{KeyTemplate: "${_id.depot}/${_id.id}"}, "7/a="+nested)
	expectRows(t, nested, Options{KeyField: "_id.id", RefFields: []string{"_id.depot"}}, "a="+nested+" _id.depot>7")
}

func TestDeletions(t *testing.T) {
	expectRows(t, `{"key":"a"}`+"\n"+`{"exists":false,"key":"a"}`+"\n"+`{"key":"a","value":1}`, Options{}, "a=", "a=(deleted)", "a=1")
	expectRows(t, `{"exists":false,"key":"a","b":1}`, Options{}, `a={"exists":false,"b":1}`)
	expectRows(t, `{"exists":false,"id":"a"}`, Options{KeyField: "id"}, `a={"exists":false}`)
	expectRows(t, "key,value,gone\na,1,TRUE\nb,2,\nc,3,x", Options{DeleteField: "gone"}, "a=(deleted)", "b=2", "line 4: ...true or false")
	expectRows(t, "key,value,op\na,1,D\nb,2,U", Options{DeleteField: "op=D"}, "a=(deleted)", "b=2")
}

func BenchmarkReadJSONLines(b *testing.B) {
	var input []byte
	for index := range 200_000 {
		input = fmt.Appendf(input, `{"key":"truck/%d","value":"a text of medium length","refs":[{"label":"depot","key":"depot/7"}]}`+"\n", index)
	}
	for b.Loop() {
		if err := Read(bytes.NewReader(input), Options{}, Handler{HandleObject: func(bulk.Object) error { return nil }}); err != nil {
			b.Fatal(err)
		}
	}
}

// The inputs are those of R's write.csv2 and write.table, and of mongoexport --type=csv.
func TestQuotedHeaderWithEachDelimiter(t *testing.T) {
	options := Options{KeyField: "id", Types: []string{"kg=decimal-comma"}}
	expectRows(t, "\"id\";\"kg\"\n1;1,5\n2;1e+06\n3;1.500\n", options, `1={"kg":1.5}`, `2={"kg":1e+06}`, "line 4: ...-1234,5...")
	expectRows(t, "\"id\"\t\"kg\"\n\"1\"\t7\t2\n", options, "line 2: ...row.names=FALSE")
	const id = "65a000000000000000000007"
	expectRows(t, "_id,depot\nObjectId("+id+"),\nx,", Options{KeyField: "_id", Types: []string{"_id=objectid", "depot=objectid"}},
		id+`={"depot":null}`, "line 3: ...hexadecimal...")
}

func TestJSONArrayAndIndentedObjects(t *testing.T) {
	const first, second = "{\n \"key\": \"a\",\n \"value\": {\"n\": 1.50, \"s\": \"< >\"}\n}", `{"key": "b"}`
	for _, input := range []string{"\uFEFF [" + first + ",\n" + second + "]\n", first + "\n" + second} {
		expectRows(t, input, Options{}, `a={"n":1.50,"s":"< >"}`, "b=")
	}
	expectRows(t, "["+second+", 7, {\"key\": \"\xff\"}]", Options{}, "b=", "line 2: ...", "line 3: ...UTF-8...")
	expectRows(t, "["+second+", {", Options{}, "b=", "...object 2 is invalid JSON...")
	expectRows(t, "["+second+"]["+second+"]", Options{}, "b=", "...continues after its end...")
	expectRows(t, `[{"key": "`+strings.Repeat("k", maxRowBytes), Options{}, "...object 1 is longer...")
}

func TestHeaderWithOtherColumnsEndsTheImport(t *testing.T) {
	for _, header := range []string{"key,y,x", "x,y,KEY", "\ufeffkey,x,z", `"key","y","x"`, "key,x,a,b"} {
		expectRows(t, "key,x,y\na,1,2\n"+header+"\nb,3,4\n", Options{}, `a={"x":"1","y":"2"}`, "fatal: line 3 looks like a header...")
	}
	expectRows(t, "key,value\nkey,1\n1,key\n", Options{}, "key=1", "1=key")
	expectRows(t, "key,x,y\n1,key,x\n", Options{}, `1={"x":"key","y":"x"}`)
	expectRows(t, "key,value,value_base64,refs,counters\n"+`"value","key",,,"{}"`, Options{}, "value=key")
}

func TestHeaderNameMayHaveALineEnd(t *testing.T) {
	expectRows(t, "Trucks\r\n\"gross\nweight\",key\r\n5,a\r\n", Options{}, `a={"gross\nweight":"5"}`)
}
