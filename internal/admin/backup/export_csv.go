package backup

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"regexp"
	"strings"
)

var csvColumns = []string{"key", "value", "value_base64", "refs", "counters"}

// CSV has a column for each member of JSONLines, and is safe to open in a spreadsheet: a cell that would be a formula
// starts with an apostrophe. The last column names those cells, so that an import restores them. Excel needs
// the byte order mark to read UTF-8.
var CSV = ExportFormat{
	header:      "\uFEFF" + strings.Join(csvColumns, ",") + ",escaped_cells\n",
	writeObject: func(output *bytes.Buffer, object *exportedObject) error { return writeCSVRow(output, object, true) },
}

// RawCSV is CSV for other programs. It has no byte order mark, and changes no cell.
var RawCSV = ExportFormat{
	header:      strings.Join(csvColumns, ",") + "\n",
	writeObject: func(output *bytes.Buffer, object *exportedObject) error { return writeCSVRow(output, object, false) },
}

var (
	formulaStart   = regexp.MustCompile(`^([\t\r\n]|\s*[=+@＝＋－＠-])`)
	negativeNumber = regexp.MustCompile(`^-\d+(\.\d+)?$`)
)

// writeCSVRow quotes every cell that has text, so that an import neither trims it nor takes it for a missing value.
func writeCSVRow(output *bytes.Buffer, object *exportedObject, escapesFormulas bool) error {
	cells := []string{object.Key, "", base64.StdEncoding.EncodeToString(object.ValueBase64), "", ""}
	if object.Value != nil {
		cells[1] = *object.Value
	}
	for index, member := range []any{object.Refs, object.Counters} {
		if encoded, err := json.Marshal(member); err != nil {
			return err
		} else if string(encoded) != "null" {
			cells[3+index] = string(encoded)
		}
	}
	if escapesFormulas {
		cells = append(cells, escapeFormulas(cells))
	}
	for index, text := range cells {
		if text != "" {
			cells[index] = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
	}
	_, err := output.WriteString(strings.Join(cells, ",") + "\n")
	return err
}

// escapeFormulas changes cells, and returns the names of the columns that it has changed.
func escapeFormulas(cells []string) string {
	var names []string
	for index, text := range cells {
		if formulaStart.MatchString(text) && !negativeNumber.MatchString(text) {
			cells[index], names = "'"+text, append(names, csvColumns[index])
		}
	}
	return strings.Join(names, " ")
}
