package jsonedit

import (
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/wtf8"
)

// holderFiller fills the holders in a value that has just been decoded.
type holderFiller struct {
	// reportsLoss makes it an error that a struct without UnknownFields loses a stored value.
	reportsLoss bool
	// partialValues, unless nil, collects the values that are read only in part.
	partialValues *[]partialValue
}

// fillHolders fills each UnknownFields in the addressable value, which was decoded from stored. It returns the members of
// value itself if that is an object and a holder, which the root always is.
func (f holderFiller) fillHolders(value reflect.Value, stored string, isRoot bool) (*keptMembers, error) {
	content := dereferenceValue(value)
	if !isContainer(stored) || !content.IsValid() {
		return nil, nil
	}
	description := describeType(content.Type())
	if description.containsHolder && content.CanAddr() { // decoding puts no struct into an interface
		err := visitChildren(content, description, splitItems(stored), true, func(child reflect.Value, text *string) error {
			_, err := f.fillHolders(child, *text, false)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	holder := description.findHolder(content)
	if !isObject(stored) || !isRoot && !holder.CanSet() || !value.CanInterface() {
		return nil, nil
	}
	baseline, err := encodeValue(value, nil, forComparison)
	if err != nil || !isObject(baseline) {
		return nil, err
	}
	kept, err := f.listMembers(content, description, stored, baseline)
	if err == nil && holder.CanSet() && kept.isNeeded() {
		holder.Set(reflect.ValueOf(UnknownFields{kept}).Convert(holder.Type()))
	}
	return kept, err
}

// listMembers relates the members of stored to those of baseline, the encoding of value.
func (f holderFiller) listMembers(value reflect.Value, description *typeDescription, stored, baseline string) (*keptMembers, error) {
	members, baselines := splitItems(stored), newItemFinder(baseline)
	kept := &keptMembers{members: make([]keptMember, len(members))}
	if description.isCustom {
		kept.customType = description.goType
	}
	var omittedNames []string // at most one per field
	for index, member := range members {
		encodedName, memberType, declared := member.name, description.getElementType(), description.findField(member.name)
		if declared != nil {
			encodedName, memberType = declared.name, declared.goType
		} else if description.isCustom {
			encodedName = matchName(baselines, member.name)
		}
		isEncoded, encoded := baselines.findIndex(encodedName) >= 0, baselines.takeText(encodedName)
		if isEncoded && encoded == "" || declared != nil && slices.Contains(omittedNames, encodedName) {
			return nil, newDuplicateError(member.name)
		}
		related, err := keptValue{stored: member.text, isKept: true}, error(nil) // an unknown member
		switch isMap := description.isKind(reflect.Map); {
		case encoded != "":
			related, err = f.newKeptValue(member.text, encoded, memberType, !isMap)
		case declared != nil:
			omittedNames = append(omittedNames, encodedName)
			related, err = f.newOmittedValue(member.text, value, declared)
		case isMap:
			err = newLossError("is not in the encoding of %v", description.goType)
		}
		if err != nil {
			return nil, addPathStep(err, member, index)
		}
		kept.members[index] = keptMember{related, member.quotedName, member.name, encodedName}
	}
	return kept, nil
}

// newKeptValue relates stored to baseline, the encoding of the goType that it was decoded into. See findLoss.
func (f holderFiller) newKeptValue(stored, baseline string, goType reflect.Type, isField bool) (keptValue, error) {
	related := keptValue{stored: stored, baseline: baseline}
	loss := findLoss(stored, baseline, goType, isField)
	switch {
	case loss == nil:
	case isContainer(stored) && goType != nil && describeType(goType).containsStruct:
		// A struct can move, so only its own UnknownFields can keep its members.
		if f.reportsLoss {
			return related, loss
		}
	case isContainer(stored):
		related.isKept, related.partLoss = true, loss
	default:
		related.isKept = true
	}
	if related.isKept {
		related.unreadValue = visitLossyValues(stored, baseline, goType, findUnreadValue)
	}
	if related.partLoss != nil && f.partialValues != nil {
		_ = visitLossyValues(stored, baseline, goType, func(stored, baseline string, goType reflect.Type) error {
			if isContainer(stored) {
				*f.partialValues = append(*f.partialValues, partialValue{stored, baseline, goType})
			}
			return nil
		})
	}
	return related, nil
}

// newOmittedValue is newKeptValue for a field of parent that omitempty or omitzero leaves out.
func (f holderFiller) newOmittedValue(stored string, parent reflect.Value, omitted *field) (related keptValue, err error) {
	encoded := "null"
	if value, _ := parent.FieldByIndexErr(omitted.index); value.CanAddr() && value.CanInterface() {
		encoded, err = encodeValue(value, nil, forComparison)
	}
	if err != nil { // MarshalJSON need not accept a value that is omitted
		encoded = "null"
	}
	related, err = f.newKeptValue(stored, encoded, omitted.goType, true)
	related.baseline, related.isKept = "", true
	return related, err
}

// addKeptMembers returns encoded, the encoding of value, with the members of each UnknownFields in value. It leaves out
// those of excluded, if value itself holds them.
func addKeptMembers(value reflect.Value, encoded string, excluded *keptMembers, use purpose) (string, error) {
	value = dereferenceValue(value)
	if !isContainer(encoded) || !value.IsValid() {
		return encoded, nil
	}
	description := describeType(value.Type())
	if description.mayContainHolder() && !description.isCustom {
		items := splitItems(encoded)
		err := visitChildren(value, description, items, false, func(child reflect.Value, text *string) (err error) {
			*text, err = addKeptMembers(child, *text, nil, use)
			return err
		})
		if err != nil {
			return "", err
		}
		encoded = joinItems(items, encoded)
	}
	if holder := description.findHolder(value); holder.IsValid() && holder.CanInterface() {
		if kept := holder.Convert(reflect.TypeFor[UnknownFields]()).Interface().(UnknownFields).kept; kept != nil && kept != excluded {
			return kept.mergeInto(encoded, use)
		}
	}
	return encoded, nil
}

// dereferenceValue follows pointers and interfaces. The result is invalid if one is nil.
func dereferenceValue(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	return value
}

// visitChildren calls visit for each field, element or map value of parent that has one of items, with that item's text.
// With isSettable, each child is addressable, and parent gets its changes.
func visitChildren(
	parent reflect.Value, description *typeDescription, items []item, isSettable bool, visit func(child reflect.Value, text *string) error,
) error {
	var keyByName map[string]reflect.Value
	if description.isKind(reflect.Map) && parent.CanInterface() {
		keyByName = make(map[string]reflect.Value, parent.Len())
		for _, key := range parent.MapKeys() {
			name := formatMapKey(key)
			keyByName[name] = key
			if !utf8.ValidString(name) { // its encoding has U+FFFD for each invalid byte
				quoted, _ := json.Marshal(name) // a string has no error
				keyByName[wtf8.Unquote(string(quoted))] = key
			}
		}
	}
	for index := range items {
		if !isContainer(items[index].text) {
			continue
		}
		var err error
		text, declared, key := &items[index].text, description.findField(items[index].name), keyByName[items[index].name]
		switch {
		case declared != nil:
			child, _ := parent.FieldByIndexErr(declared.index) // invalid within a nil embedded pointer
			err = visit(child, text)
		case key.IsValid() && isSettable:
			child := reflect.New(parent.Type().Elem()).Elem()
			child.Set(parent.MapIndex(key))
			err = visit(child, text)
			parent.SetMapIndex(key, child)
		case key.IsValid():
			err = visit(parent.MapIndex(key), text)
		case (description.isKind(reflect.Slice) || description.isKind(reflect.Array)) && index < parent.Len():
			err = visit(parent.Index(index), text)
		}
		if err != nil {
			return addPathStep(err, items[index], index)
		}
	}
	return nil
}

// formatMapKey returns the member name that encoding/json writes for key.
func formatMapKey(key reflect.Value) string {
	marshaler, isMarshaler := reflect.TypeAssert[encoding.TextMarshaler](key)
	switch {
	case key.Kind() == reflect.String:
		return key.String()
	case isMarshaler && (key.Kind() != reflect.Pointer || !key.IsNil()):
		text, _ := marshaler.MarshalText() // encoding/json reports an error
		return string(text)
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10)
	case key.CanUint():
		return strconv.FormatUint(key.Uint(), 10)
	}
	return ""
}
