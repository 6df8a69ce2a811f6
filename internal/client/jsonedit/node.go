package jsonedit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wtf8"
)

// node is an editable JSON value. A container is split into its children when an edit first enters it.
type node struct {
	quotedName string // in the parent, if that is an object
	// text is the value. Once isExpanded is set, only its first and last bytes, the brackets, are current.
	text       string
	isExpanded bool
	// scanCount is the number of its former containers whose expansion has scanned text.
	scanCount int
	children  []*node
	members   map[string]*node // an object's children by name
}

// expand fails unless n is an array, or an object whose members have distinct names.
func (n *node) expand() error {
	if n.isExpanded {
		return nil
	}
	if !isContainer(n.text) {
		return fmt.Errorf("%.100s is no object or array", describeValue(n.text))
	}
	if n.scanCount >= maxScanCount {
		return fmt.Errorf("the patch enters over %d levels of one value", maxScanCount)
	}
	items := splitItems(n.text)
	nodes := make([]node, len(items))
	n.children, n.isExpanded = make([]*node, len(items)), true
	if isObject(n.text) {
		n.members = make(map[string]*node, len(items))
	}
	for index, each := range items {
		nodes[index] = node{quotedName: each.quotedName, text: each.text, scanCount: n.scanCount + 1}
		n.children[index] = &nodes[index]
		if n.members == nil {
			continue
		}
		if n.members[each.name] != nil {
			return fmt.Errorf("an object has two members named %.100s", describeValue(each.quotedName))
		}
		n.members[each.name] = &nodes[index]
	}
	return nil
}

// getString returns the content of a member of an expanded object.
func (n *node) getString(name string) (string, error) {
	member, found := n.members[name]
	if !found || !strings.HasPrefix(member.text, `"`) {
		return "", fmt.Errorf("the operation has no string member %q", name)
	}
	return wtf8.Unquote(member.text), nil
}

func (n *node) findDescendant(tokens []string) (descendant *node, err error) {
	for _, token := range tokens {
		if err := n.expand(); err != nil {
			return nil, err
		}
		if n, err = n.findChild(token); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// findChild requires an expanded node.
func (n *node) findChild(token string) (*node, error) {
	if n.members == nil {
		index, err := n.parseIndex(token, len(n.children)-1)
		if err != nil {
			return nil, err
		}
		return n.children[index], nil
	}
	if member, found := n.members[token]; found {
		return member, nil
	}
	return nil, fmt.Errorf("member %.100q is absent", token)
}

func (n *node) parseIndex(token string, maxIndex int) (int, error) {
	index, err := strconv.Atoi(token)
	if err != nil || index < 0 || index > maxIndex || strconv.Itoa(index) != token {
		return 0, fmt.Errorf("an array of length %d has no index %.100q", len(n.children), token)
	}
	return index, nil
}

// addChild inserts an element, or sets a member, of an expanded node.
func (n *node) addChild(token string, child *node) (err error) {
	index := len(n.children)
	switch existing := n.members[token]; {
	case existing != nil:
		existing.replaceValue(child)
		return nil
	case n.members != nil:
		child.quotedName, n.members[token] = wtf8.Quote(token), child
	case token != "-":
		if index, err = n.parseIndex(token, len(n.children)); err != nil {
			return err
		}
	}
	n.children = slices.Insert(n.children, index, child)
	return nil
}

func (n *node) replaceValue(value *node) {
	value.quotedName = n.quotedName
	*n = *value
}

// equals compares as RFC 6902 does: numbers by their exact values, and objects whatever the order of their members.
func (n *node) equals(other *node, maxDepth int) (bool, error) {
	switch {
	case isNumber(n.text) && isNumber(other.text):
		return normalizeNumber(n.text) == normalizeNumber(other.text), nil
	case n.text[0] != other.text[0]:
		return false, nil
	case n.text[0] == '"':
		return wtf8.Unquote(n.text) == wtf8.Unquote(other.text), nil
	case !isContainer(n.text):
		return true, nil // true, false and null differ in their first byte
	case maxDepth == 0:
		return false, fmt.Errorf("the tested value has over %d levels", maxPatchDepth)
	}
	if err := n.expand(); err != nil {
		return false, err
	}
	if err := other.expand(); err != nil || len(n.children) != len(other.children) {
		return false, err
	}
	for index, child := range other.children {
		counterpart := n.children[index]
		if n.members != nil {
			counterpart = n.members[wtf8.Unquote(child.quotedName)]
		}
		if counterpart == nil {
			return false, nil
		}
		if isEqual, err := counterpart.equals(child, maxDepth-1); !isEqual {
			return false, err
		}
	}
	return true, nil
}

func (n *node) appendText(text []byte) []byte {
	if !n.isExpanded {
		return append(text, n.text...)
	}
	text = append(text, n.text[0])
	for index, child := range n.children {
		if index > 0 {
			text = append(text, ',')
		}
		if n.members != nil {
			text = append(append(text, child.quotedName...), ':')
		}
		text = child.appendText(text)
	}
	return append(text, n.text[len(n.text)-1])
}
