package importer

import (
	"errors"
	"strings"

	"github.com/tidwall/gjson"
)

var errPrintedLine = errors.New("the row has the form of a change, a counter or a versioned object as qgraph prints it, so its members " +
	"adds, counter, deleted, exists, previous or version would become part of the value; remove them from the row, or skip them with " +
	`--ignore-field; {"key": KEY, "exists": false} deletes an object; if they are data, pass --type NAME=json for one of them`)

// isPrintedMember reports whether the JSON output of a qgraph command uses name for something other than an object's content.
func isPrintedMember(name string) bool {
	switch name {
	case "adds", "counter", "deleted", "exists", "previous", "version":
		return true
	}
	return false
}

// isPrintedLine reports whether object, all of whose data fields satisfy isPrintedMember, has a form that the commands changes,
// get and watch print.
func isPrintedLine(object gjson.Result) bool {
	switch value := object.Get("value"); {
	case !value.Exists():
		return object.Get("deleted").Type == gjson.True || object.Get("exists").IsBool() && object.Get("version").Exists() || object.Get("adds").IsObject()
	case value.Type == gjson.String:
		return object.Get("refs").IsArray()
	default:
		return value.Type == gjson.Number && object.Get("counter").Type == gjson.String
	}
}

var errExistsField = errors.New("the field exists is the row's only data, so it may mark a deletion; " +
	"pass --delete-field exists=false if so, or else --type exists=boolean")

// hasOnlyExistsField reports a row that resembles {"key": KEY, "exists": false}, which is a deletion only in exactly that form.
func (r *reader) hasOnlyExistsField(parsed *row) bool {
	return parsed.dataCount == 1 && strings.EqualFold(parsed.lastDataName, `"exists"`) && r.keyName == "key" && r.findField("exists").convert == nil
}
