package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// refIndex has the references of content that a transaction has put, so that an added one costs only its own size.
type refIndex struct {
	content []byte // no earlier version reaches into its spare capacity
	refs    map[Ref]bool
}

func (x *refIndex) describes(content []byte) bool {
	return x != nil && len(content) > 0 && len(x.content) == len(content) && &x.content[0] == &content[0]
}

// withEditedContent applies edit to the content of c, which is a put.
func (c change) withEditedContent(key string, edit *wire.RefEdit) (change, error) {
	if c.isInherited || !c.refIndex.describes(c.content) { // an undo leaves the index of a later version
		object, err := decodeEdited(key, c.content)
		if err != nil {
			return c, err
		}
		c.refIndex = &refIndex{content: slices.Clip(c.content), refs: make(map[Ref]bool, len(object.Refs)+1)}
		for _, ref := range object.Refs {
			c.refIndex.refs[ref] = true
		}
	}
	index, ref := c.refIndex, Ref{edit.Ref.Label, edit.Ref.Key}
	switch isListed := index.refs[ref]; {
	case isListed && edit.Remove:
		object, err := decodeEdited(key, index.content, edit)
		if err != nil {
			return c, err
		}
		index.content = encodeContent(object.Value, object.Refs)
		delete(index.refs, ref)
	case !isListed && !edit.Remove:
		index.content, index.refs[ref] = appendContent(index.content, nil, []Ref{ref}), true
	}
	return c.withEncodedContent(index.content), checkObjectSize(key, len(index.content))
}
