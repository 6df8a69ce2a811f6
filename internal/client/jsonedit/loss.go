package jsonedit

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// LossError names a stored value that a write would lose or change.
type LossError struct {
	// Path is like .stops[2].gate, and empty for the root.
	Path  string
	cause string
}

func (e *LossError) Error() string {
	if e.Path == "" {
		return "the stored value " + e.cause
	}
	return fmt.Sprintf("the stored %s %s", strings.TrimPrefix(e.Path, "."), e.cause)
}

func newLossError(format string, arguments ...any) *LossError {
	return &LossError{cause: fmt.Sprintf(format, arguments...)}
}

func newDuplicateError(name string) error {
	return addPathStep(newLossError("repeats the name of an earlier member, perhaps in another case"), item{name: name, quotedName: `"`}, 0)
}

// addPathStep makes the path of err, if that is a *LossError, relative to the container that has child at index.
func addPathStep(err error, child item, index int) error {
	loss, isLoss := errors.AsType[*LossError](err)
	switch {
	case !isLoss:
		return err
	case child.quotedName == "":
		return &LossError{"[" + strconv.Itoa(index) + "]" + loss.Path, loss.cause}
	case child.name == "" || strings.ContainsAny(child.name, ".[ "):
		return &LossError{"[" + strconv.Quote(child.name) + "]" + loss.Path, loss.cause}
	}
	return &LossError{"." + child.name + loss.Path, loss.cause}
}

// findLoss returns a *LossError for the first value in stored that encoded lacks or changes. encoded is the encoding of
// the goType that stored was decoded into. goType is nil within an interface or a custom type.
// A struct's field is written even if its member is null, so there, with isField, that is no loss.
func findLoss(stored, encoded string, goType reflect.Type, isField bool) error {
	if stored == encoded || isField && stored == "null" && encoded != zeroTimeText {
		return nil
	}
	var description *typeDescription
	if goType != nil {
		description = describeType(goType)
	}
	switch {
	case isObject(stored) && isObject(encoded):
		return findLossInObject(stored, encoded, description)
	case isArray(stored) && isArray(encoded):
		elements := splitItems(encoded)
		for index, element := range splitItems(stored) {
			if index == len(elements) {
				return addPathStep(newLossError("is beyond the %d elements that its Go type keeps", index), element, index)
			}
			if err := findLoss(element.text, elements[index].text, description.getElementType(), false); err != nil {
				return addPathStep(err, element, index)
			}
		}
		return nil
	case isSameScalar(stored, encoded):
		return nil
	}
	return newLossError("is %.60s, which its Go type would write as %.60s", describeValue(stored), describeValue(encoded))
}

func findLossInObject(stored, encoded string, description *typeDescription) error {
	members := newItemFinder(encoded)
	for _, member := range splitItems(stored) {
		isFound, text := members.findIndex(member.name) >= 0, members.takeText(member.name)
		memberType, declared := description.getElementType(), (*field)(nil)
		if description.isKind(reflect.Struct) {
			declared = description.findField(member.name)
		}
		if declared != nil {
			memberType = declared.goType
		}
		var err error
		switch {
		case text != "":
			err = findLoss(member.text, text, memberType, declared != nil)
		case isFound:
			return newDuplicateError(member.name)
		case !description.isKind(reflect.Struct):
			err = newLossError("is not in the encoding of its Go type")
		case declared == nil:
			err = newLossError("has no field in %v", description.goType)
		case declared.name != member.name:
			err = newLossError("would be renamed to %q by %v", declared.name, description.goType)
		default:
			err = newLossError("is %.60s, which %v omits", describeValue(member.text), description.goType)
		}
		if err != nil {
			return addPathStep(err, member, 0)
		}
	}
	return nil
}
