package jsonedit

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const (
	// MaxPatchOperations limits the operations of one patch.
	MaxPatchOperations = 1000
	// maxPatchDepth limits the tokens of a pointer, and the nesting of a tested value. Each level is scanned once more.
	maxPatchDepth = 64
	// maxScanCount allows the deepest test at the longest path. Moves could otherwise descend by that path in each operation.
	maxScanCount = 2 * maxPatchDepth
)

// ErrPatchFailed reports a well-formed patch that does not apply to the value.
var ErrPatchFailed = errors.New("qgraph: patch does not apply")

// Patch is a parsed JSON Patch (RFC 6902). journal/json-patch.md compares it with the libraries.
type Patch []patchOperation

type patchOperation struct {
	kind       string
	path, from pointer
	value      string
}

// pointer is a JSON Pointer (RFC 6901).
type pointer struct {
	text   string
	tokens []string
}

// ParsePatch returns an error that names the operation, if text is not a JSON Patch.
func ParsePatch(text []byte) (Patch, error) {
	root, err := parseNode(text)
	if err != nil {
		return nil, fmt.Errorf("the patch is %w", err)
	}
	if !isArray(root.text) {
		return nil, errors.New(`the patch is no array, such as [{"op": "replace", "path": "/status", "value": "open"}]`)
	}
	items := splitItems(root.text)
	if len(items) > MaxPatchOperations {
		return nil, fmt.Errorf("the patch has %d operations, above the limit of %d", len(items), MaxPatchOperations)
	}
	patch := make(Patch, len(items))
	for index, each := range items {
		if patch[index], err = parseOperation(each.text); err != nil {
			return nil, fmt.Errorf("patch[%d]: %w", index, err)
		}
	}
	return patch, nil
}

func parseOperation(text string) (operation patchOperation, err error) {
	object := &node{text: text}
	if !isObject(text) {
		return operation, errors.New("the operation is no object")
	} else if err := object.expand(); err != nil {
		return operation, err
	}
	if operation.kind, err = object.getString("op"); err != nil {
		return operation, err
	}
	switch operation.kind {
	case "add", "replace", "test":
		value, found := object.members["value"]
		if !found {
			return operation, errors.New(`the operation has no member "value"`)
		}
		operation.value = value.text
	case "move", "copy":
		if operation.from, err = parsePointer(object, "from"); err != nil {
			return operation, err
		}
	case "remove":
	default:
		return operation, fmt.Errorf("op %.100q is none of add, remove, replace, move, copy and test", operation.kind)
	}
	if operation.path, err = parsePointer(object, "path"); err != nil {
		return operation, err
	}
	if operation.kind == "remove" && operation.path.text == "" {
		return operation, errors.New("the whole value cannot be removed; delete the object instead")
	}
	if operation.kind == "move" && strings.HasPrefix(operation.path.text, operation.from.text+"/") {
		return operation, fmt.Errorf("%.100q cannot be moved into itself", operation.from.text)
	}
	return operation, nil
}

var tokenUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

func parsePointer(operation *node, name string) (pointer, error) {
	text, err := operation.getString(name)
	switch {
	case err != nil:
		return pointer{}, err
	case text != "" && text[0] != '/':
		return pointer{}, fmt.Errorf(`%s %.100q does not start with "/"`, name, text)
	case strings.Count(text, "~") != strings.Count(text, "~0")+strings.Count(text, "~1"):
		return pointer{}, fmt.Errorf(`%s %.100q has a "~" that is not written as "~0"`, name, text)
	case strings.Count(text, "/") > maxPatchDepth:
		return pointer{}, fmt.Errorf("%s %.100q has over %d levels", name, text, maxPatchDepth)
	}
	tokens := strings.Split(text, "/")[1:]
	for index, token := range tokens {
		tokens[index] = tokenUnescaper.Replace(token)
	}
	return pointer{text, tokens}, nil
}

// Apply returns the patched value. It keeps the order of members, and the text of every value that the patch does not
// enter. Its errors wrap ErrPatchFailed.
func (p Patch) Apply(value []byte) ([]byte, error) {
	root, err := parseNode(value)
	if err != nil {
		return nil, fmt.Errorf("%w: the stored value is %w", ErrPatchFailed, err)
	}
	document := patchedDocument{root: root}
	for index, operation := range p {
		if err := document.applyOperation(operation); err != nil {
			return nil, fmt.Errorf("%w: patch[%d], %s of %.100q: %w", ErrPatchFailed, index, operation.kind, operation.path.text, err)
		}
	}
	return document.root.appendText(make([]byte, 0, len(value))), nil
}

func parseNode(text []byte) (*node, error) {
	if !utf8.Valid(text) {
		return nil, errors.New("not UTF-8")
	}
	if !json.Valid(text) {
		return nil, fmt.Errorf("not JSON: %w", json.Unmarshal(text, new(json.RawMessage)))
	}
	return &node{text: strings.TrimSpace(string(text))}, nil
}

type patchedDocument struct {
	root *node
	// copiedBytes is limited, because each copy can double the document.
	copiedBytes int
}

func (d *patchedDocument) applyOperation(operation patchOperation) error {
	switch operation.kind {
	case "add":
		return d.addValue(operation.path, &node{text: operation.value})
	case "remove":
		_, err := d.removeValue(operation.path)
		return err
	case "move":
		if operation.from.text == operation.path.text {
			_, err := d.root.findDescendant(operation.from.tokens)
			return err
		}
		moved, err := d.removeValue(operation.from)
		if err != nil {
			return err
		}
		return d.addValue(operation.path, moved)
	case "copy":
		return d.copyValue(operation.from, operation.path)
	}
	target, err := d.root.findDescendant(operation.path.tokens)
	if err != nil {
		return err
	}
	if operation.kind == "replace" {
		target.replaceValue(&node{text: operation.value})
		return nil
	}
	if isEqual, err := target.equals(&node{text: operation.value}, maxPatchDepth); err != nil || isEqual {
		return err
	}
	return fmt.Errorf("the value is %.100s, expected %.100s", describeValue(string(target.appendText(nil))), describeValue(operation.value))
}

func (d *patchedDocument) copyValue(from, path pointer) error {
	source, err := d.root.findDescendant(from.tokens)
	if err != nil {
		return err
	}
	text := source.appendText(nil)
	if d.copiedBytes += len(text); d.copiedBytes > keyspace.MaxObjectBytes {
		return fmt.Errorf("the patch copies over %d bytes", keyspace.MaxObjectBytes)
	}
	return d.addValue(path, &node{text: string(text)})
}

// findParent returns the expanded container of the value at path, which is not the root, and that value's token.
func (d *patchedDocument) findParent(path pointer) (parent *node, token string, err error) {
	last := len(path.tokens) - 1
	if parent, err = d.root.findDescendant(path.tokens[:last]); err != nil {
		return nil, "", err
	}
	return parent, path.tokens[last], parent.expand()
}

func (d *patchedDocument) addValue(path pointer, value *node) error {
	if len(path.tokens) == 0 {
		d.root = value
		return nil
	}
	parent, token, err := d.findParent(path)
	if err != nil {
		return err
	}
	return parent.addChild(token, value)
}

func (d *patchedDocument) removeValue(path pointer) (*node, error) {
	parent, token, err := d.findParent(path)
	if err != nil {
		return nil, err
	}
	child, err := parent.findChild(token)
	if err != nil {
		return nil, err
	}
	index := slices.Index(parent.children, child)
	parent.children = slices.Delete(parent.children, index, index+1)
	delete(parent.members, token)
	return child, nil
}
