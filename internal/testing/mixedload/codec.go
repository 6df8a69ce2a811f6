package mixedload

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// bulkCounter is the model's counter that stands for all remaining counters up to keyspace.MaxCountersPerKey.
// Every add changes them together.
const bulkCounter = model.CounterCount - 1

const jsonPrefix = `{"n":"`

// labels is indexed by model.Ref.Label, which starts at 1.
var labels = []string{1: "", nextLabel: "next"}

// codec converts between the model's keys, values and counters and the store's.
type codec struct {
	keyTable
	counterNames      [model.CounterCount][]string
	valueSizes        []int // by model.Body.Value
	usesSimilarValues bool
	// fields has the same index. It is nil unless the values are JSON.
	fields map[int]indexedFields
	// editedKeys have had a reference edit, which gives a value another version.
	editedKeys model.KeySet
	// err reports the first data from the store that no transaction has written.
	err error
}

func newCodec(keys keyTable, config Config) *codec {
	c := &codec{keyTable: keys, valueSizes: []int{0}, usesSimilarValues: config.UsesSimilarValues}
	for index := range keyspace.MaxCountersPerKey {
		name, counter := "c"+strconv.Itoa(index), min(index, bulkCounter)
		if index == 1 && config.UsesSizeLimits {
			name += strings.Repeat("c", keyspace.MaxCounterNameBytes-len(name))
		}
		c.counterNames[counter] = append(c.counterNames[counter], name)
	}
	return c
}

func (c *codec) failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// addValue returns a new value whose encoding has at least size bytes.
func (c *codec) addValue(size int) int {
	c.valueSizes = append(c.valueSizes, size)
	return len(c.valueSizes) - 1
}

func (c *codec) encodeValue(value int) []byte {
	fields, isJSON := c.fields[value]
	if !isJSON {
		return c.buildText(value, c.valueSizes[value])
	}
	suffix := fmt.Appendf(nil, `","rank":%d,"slot":%s,"tags":%s}`,
		fields.rank, cmp.Or(strings.TrimLeft(strconv.Itoa(fields.slot), "0"), "null"), encodeTags(value))
	if fields.isInvalid {
		suffix = append(suffix[:len(suffix)-1], `,"invalid":1}`...)
	}
	return slices.Concat([]byte(jsonPrefix), c.buildText(value, c.valueSizes[value]-len(jsonPrefix)-len(suffix)), suffix)
}

var getCommonText = sync.OnceValue(func() (text []byte) {
	for number := 0; len(text) < 2*keyspace.MaxObjectBytes; number++ {
		text = strconv.AppendInt(text, int64(number), 36)
	}
	return text
})

// buildText returns at least size bytes that start with the number of value. The rest depends on it too, so that a read
// can detect a byte of another value.
func (c *codec) buildText(value, size int) []byte {
	const minSimilarBytes, offsetCount = 96, 13
	unit := append(strconv.AppendInt(nil, int64(value), 10), ' ')
	if c.usesSimilarValues {
		return append(unit, getCommonText()[value%offsetCount:][:max(size, minSimilarBytes)-len(unit)]...)
	}
	size = max(size, len(unit))
	return bytes.Repeat(unit, size/len(unit)+1)[:size]
}

func (c *codec) encodeRef(ref model.Ref) txn.Ref {
	return txn.Ref{Label: labels[ref.Label], Key: c.names[ref.Key]}
}

func (c *codec) encodeTraversal(o model.Traverse) txn.Traversal {
	traversal := txn.Traversal{Roots: c.listNames(o.Roots), Depth: o.Depth, Limit: o.Limit}
	if o.Label != 0 {
		traversal.Labels = []string{labels[o.Label]}
	}
	return traversal
}

func (c *codec) decodeKey(name string) model.Key {
	key, found := c.findKey(name)
	if !found {
		c.failf("the store returned the unknown key %.80q", name)
	}
	return key
}

func (c *codec) decodeObject(object txn.Object) model.Copy {
	decoded := model.Copy{Key: c.decodeKey(object.Key)}
	if !object.Exists {
		return decoded
	}
	number, _, _ := bytes.Cut(bytes.TrimPrefix(object.Value, []byte(jsonPrefix)), []byte(" "))
	value, err := strconv.Atoi(string(number))
	if err != nil || value <= 0 || value >= len(c.valueSizes) || !bytes.Equal(object.Value, c.encodeValue(value)) {
		c.failf("%v has the value %.80q of %d bytes, which no transaction wrote",
			decoded.Key, object.Value, len(object.Value))
	}
	decoded.Value = value
	for _, ref := range object.Refs {
		label := 1 + slices.Index(labels[1:], ref.Label) // the model rejects the 0 of an unknown label
		decoded.Refs = append(decoded.Refs, model.Ref{Label: uint8(label), Key: c.decodeKey(ref.Key)})
	}
	return decoded
}

func (c *codec) decodeObjects(objects []txn.Object) (copies []model.Copy) {
	for _, object := range objects {
		copies = append(copies, c.decodeObject(object))
	}
	return copies
}
