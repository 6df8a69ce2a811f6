package importer

import "testing"

func TestEscapedCellsColumnWorksAtAnyPosition(t *testing.T) {
	const expected = "phone=+44 113\ntext='quoted"
	for _, test := range []struct {
		input   string
		options Options
	}{
		{"key,value,escaped_cells\nphone,'+44 113,value\ntext,'quoted,\n", Options{}},
		{"key,value,escaped_cells,\nphone,'+44 113,value,\ntext,'quoted,\n", Options{}},
		{"Escaped_Cells,Value,Key\nvalue,'+44 113,phone\n,'quoted,text\n", Options{}},
		{"key,value,escaped_cells,remarks\nphone,'+44 113,value,\ntext,'quoted,,value\n", Options{IgnoredFields: []string{"remarks"}}},
	} {
		if actual := describeRows(test.input, test.options); actual != expected {
			t.Errorf("%q gives %q, expected %q", test.input, actual, expected)
		}
	}
}
