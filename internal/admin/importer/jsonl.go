package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/jsontext"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxBracketCount bounds the recursion of gjson.Valid. encoding/json checks a line with more.
const maxBracketCount = 10_000

// extendedJSONTypes are the wrappers in which mongoexport writes a scalar, as in {"$oid": "65a1"}.
var extendedJSONTypes = []string{"$oid", "$uuid", "$date", "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal"}

func (r *reader) readJSONLines(lines *lineReader) error {
	for {
		current, err := lines.readLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("line %d: %w", lines.lineNumber+1, err)
		}
		// Concatenated files leave a byte order mark at the start of a line.
		if text := strings.TrimSpace(strings.TrimPrefix(current.text, byteOrderMark)); text != "" || current.err != nil {
			parsed := row{schema: &r.schema, firstLine: lines.lineNumber}
			if current.err == nil {
				current.err = r.parseLine(text, &parsed)
			}
			if err := r.emitRow(&parsed, current.err); err != nil {
				return err
			}
		}
	}
}

// parseJSON uses gjson, which is several times faster than encoding/json and keeps the order of
// members and the spelling of numbers, but does not describe errors.
func parseJSON(encoded string) (gjson.Result, error) {
	if strings.Count(encoded, "[")+strings.Count(encoded, "{") > maxBracketCount || !gjson.Valid(encoded) {
		if err := json.Unmarshal([]byte(encoded), new(json.RawMessage)); err != nil {
			return gjson.Result{}, fmt.Errorf("invalid JSON: %w", err)
		}
	}
	return gjson.Parse(encoded), nil
}

// visitMembers calls visit for each member of an object or element of an array, until the first error.
func visitMembers(value gjson.Result, visit func(name, value gjson.Result) error) (err error) {
	value.ForEach(func(name, member gjson.Result) bool {
		err = visit(name, member)
		return err == nil
	})
	return err
}

func countMembers(object gjson.Result) (count int) {
	object.ForEach(func(_, _ gjson.Result) bool { count++; return true })
	return count
}

// findMembers returns the members of object at path, whose names are separated by dots.
func findMembers(object gjson.Result, path string) (found []gjson.Result) {
	object.ForEach(func(name, member gjson.Result) bool {
		if rest, isPrefix := strings.CutPrefix(normalizeName(path), normalizeName(name.Str)); isPrefix && rest == "" {
			found = append(found, member)
		} else if isPrefix && rest[0] == '.' && member.IsObject() {
			found = append(found, findMembers(member, rest[1:])...)
		}
		return true
	})
	return found
}

// checkSurrogates refuses JSON text with an escape that decoding would replace with U+FFFD.
func checkSurrogates(encoded string) error {
	if escape := jsontext.FindLoneSurrogate(encoded); escape != "" {
		return fmt.Errorf("%#.40q has the lone surrogate %s, which UTF-8 cannot represent", encoded, escape)
	}
	return nil
}

// unwrapExtendedJSON returns the scalar inside one of extendedJSONTypes, and any other value unchanged.
func unwrapExtendedJSON(value gjson.Result) gjson.Result {
	if value.IsObject() && countMembers(value) == 1 {
		for name, member := range value.Map() {
			if slices.Contains(extendedJSONTypes, name) {
				return unwrapExtendedJSON(member)
			}
		}
	}
	return value
}

func (r *reader) parseLine(text string, parsed *row) error {
	object, err := parseJSON(text)
	if err != nil || !object.IsObject() {
		return cmp.Or(err, fmt.Errorf("%#.40q is not a JSON object", text))
	}
	printedMemberCount := 0
	err = visitMembers(object, func(name, value gjson.Result) error {
		f := r.findField(name.Str)
		f.markPresent()
		if f.encodedName = name.Raw; f.kind == dataField && f.convert == nil {
			if parsed.addData(name.Raw, value.Raw); isPrintedMember(name.Str) {
				printedMemberCount++
			}
			return nil
		}
		return cmp.Or(checkSurrogates(name.Raw), f.checkSpelling(name.Str), parsed.setJSONField(f, value))
	})
	// This is how `qgraph watch --json` prints an absent object.
	if string(parsed.data) == `,"exists":false` && r.keyName == "key" && countMembers(object) == 2 {
		parsed.IsDeleted = true
	} else if printedMemberCount > 0 && printedMemberCount == parsed.dataCount && r.keyName == "key" && !parsed.IsDeleted && isPrintedLine(object) {
		return errPrintedLine
	}
	for _, f := range r.optionFields {
		isNested := strings.Contains(f.name, ".") && !hasMember(object, f.name)
		if f.kind == groupField || isNested && f.kind != dataField && f.kind != ignoredField {
			err = cmp.Or(err, parsed.setFieldAtPath(*f, object))
		}
	}
	for _, name := range r.template.fieldNames {
		f := r.findField(name)
		f.kind, f.name = keyPartField, name
		err = cmp.Or(err, parsed.setFieldAtPath(f, object))
	}
	return err
}

func hasMember(object gjson.Result, expected string) (isFound bool) {
	object.ForEach(func(name, _ gjson.Result) bool {
		isFound = normalizeName(name.Str) == normalizeName(expected)
		return !isFound
	})
	return isFound
}

// setFieldAtPath sets f from the member of object whose path is f.name, if there is one.
func (r *row) setFieldAtPath(f field, object gjson.Result) error {
	switch members := findMembers(object, f.name); len(members) {
	case 0:
		return nil
	case 1:
		f.markPresent()
		return r.setJSONField(f, members[0])
	default:
		return fmt.Errorf("the row has the field %q twice", f.name)
	}
}

// setJSONField takes the text of a string, and any other value as it was written. null is absent.
func (r *row) setJSONField(f field, value gjson.Result) error {
	if f.kind == ignoredField {
		return nil
	}
	if f.kind != valueField && f.kind != refsField && f.kind != countersField {
		value = unwrapExtendedJSON(value)
	}
	text, isKeptAsWritten := value.Raw, f.kind == valueField || f.kind == dataField || f.kind == deleteField
	if value.Type == gjson.String {
		text, isKeptAsWritten = value.Str, false
		if f.convertsOnlyNumbers {
			f.convert = nil
		}
	}
	switch err := checkSurrogates(value.Raw); {
	case err != nil && !isKeptAsWritten:
		return err
	case value.Type == gjson.Null:
		r.setNull(f)
		return nil
	case f.kind == refsField:
		return r.addRefs(value)
	case f.kind == countersField:
		return r.setCounters(value)
	case f.kind == refField && value.IsArray():
		return visitMembers(value, func(_, key gjson.Result) error { return r.setJSONField(f, key) })
	case f.kind == valueField:
		err = r.setField(f, text)
		r.value.encoded = value.Raw
		return err
	case value.Type == gjson.Number:
		return r.setUnquotedField(f, text)
	case value.Type != gjson.String && !isKeptAsWritten:
		return fmt.Errorf("field %q is %#.40q, expected a string or a number; name a nested field as OUTER.INNER", f.name, value.Raw)
	}
	return r.setField(f, text)
}

func (r *row) setCounters(counters gjson.Result) error {
	if !counters.IsObject() {
		return fmt.Errorf(`counters is %#.60q, expected {"NAME": INTEGER, ...}`, counters.Raw)
	}
	r.ReplacesCounters = true
	return visitMembers(counters, func(name, value gjson.Result) error {
		return r.setJSONField(field{kind: counterField, name: name.Str}, value)
	})
}

func (r *row) addRefs(refs gjson.Result) error {
	malformed := func() error {
		return fmt.Errorf(`refs is %#.60q, expected [{"label": LABEL, "key": KEY}, ...] or {LABEL: KEY, ...}`, refs.Raw)
	}
	switch {
	case refs.IsObject():
		return visitMembers(refs, func(label, keys gjson.Result) error {
			return r.setJSONField(r.schema.findLabelField(label.Str), keys)
		})
	case !refs.IsArray():
		return malformed()
	}
	return visitMembers(refs, func(_, ref gjson.Result) error {
		var label, key gjson.Result
		err := visitMembers(ref, func(name, member gjson.Result) error {
			switch {
			case name.Str == "label" && !label.Exists():
				label = member
			case name.Str == "key" && !key.Exists():
				key = member
			case ref.IsObject():
				return fmt.Errorf("the reference %#.60q has members other than one label and one key, which would be lost", ref.Raw)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if key.Type != gjson.String || label.Type != gjson.String && label.Type != gjson.Null {
			return malformed()
		}
		r.Refs = append(r.Refs, txn.Ref{Label: label.Str, Key: key.Str})
		return nil
	})
}
