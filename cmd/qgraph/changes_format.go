package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// Formatting is most of the work of `qgraph changes`, which has to keep up with the whole cluster. So this file uses neither fmt nor maps of fields.

func formatTransactions(transactions []qgraph.CommittedTransaction, asJSON bool) *bytes.Buffer {
	output := new(bytes.Buffer)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for i, transaction := range transactions {
		if asJSON {
			_ = encoder.Encode(describeTransaction(transaction)) // every field can be encoded
		} else {
			output.Write(appendTransaction(output.AvailableBuffer(), transaction))
		}
		if i == 0 {
			output.Grow(min(output.Len()*len(transactions), 2<<20))
		}
	}
	return output
}

// appendFields appends a tab before each field.
func appendFields(output []byte, fields ...string) []byte {
	for _, field := range fields {
		output = append(append(output, '\t'), field...)
	}
	return output
}

func appendTransaction(output []byte, transaction qgraph.CommittedTransaction) []byte {
	output = appendFields(append(output, changefeed.FormatTime(transaction.Time)...), transaction.Principal, transaction.Cursor)
	if transaction.Annotation != "" {
		output = appendFields(output, strconv.Quote(transaction.Annotation))
	}
	output = append(output, '\n')
	for _, change := range transaction.Changes {
		key := formatKey(change.Key)
		if change.Previous != nil && change.Previous.Exists {
			output = appendBody(appendFields(output, "was", key), change.Previous)
		}
		if change.Deleted {
			output = append(appendFields(output, "delete", key), '\n')
		}
		if change.Object != nil {
			output = appendBody(appendFields(output, "put", key), change.Object)
		}
		if len(change.Adds) > 0 {
			output = appendAdds(output, key, change.Adds)
		}
	}
	return output
}

func appendAdds(output []byte, key string, adds map[string]int64) []byte {
	for _, counter := range slices.Sorted(maps.Keys(adds)) {
		if output = appendFields(output, "add", key, formatKey(counter), ""); adds[counter] >= 0 {
			output = append(output, '+')
		}
		output = append(strconv.AppendInt(output, adds[counter], 10), '\n')
	}
	return output
}

func appendBody(output []byte, object *qgraph.Object) []byte {
	output = appendQuoted(append(output, '\t'), object.Value)
	for _, ref := range object.Refs {
		output = append(append(appendFields(output, formatKey(ref.Label)), '='), formatKey(ref.Key)...)
	}
	return append(output, '\n')
}

// appendQuoted is strconv.AppendQuote, which decodes each rune, with a shortcut for printable ASCII.
func appendQuoted(output, value []byte) []byte {
	quoted := append(output, '"') //nolint:gocritic // output stays the start
	for _, character := range value {
		switch {
		case character < ' ' || character > '~':
			return strconv.AppendQuote(output, string(value))
		case character == '"' || character == '\\':
			quoted = append(quoted, '\\')
		}
		quoted = append(quoted, character)
	}
	return append(quoted, '"')
}

type jsonTransaction struct {
	Cursor     string       `json:"cursor"`
	Time       string       `json:"time"`
	Principal  string       `json:"principal"`
	Annotation string       `json:"annotation,omitempty"`
	Changes    []jsonChange `json:"changes"`
}

type jsonChange struct {
	Adds      map[string]int64 `json:"adds,omitempty"`
	IsDeleted bool             `json:"deleted,omitempty"`
	Key       string           `json:"key"`
	// Previous points to nil for an object that was absent.
	Previous **jsonChange `json:"previous,omitempty"`
	Refs     []jsonRef    `json:"refs,omitzero"`
	Value    *string      `json:"value,omitempty"`
	Bytes    []byte       `json:"value_base64,omitempty"`
	Version  *uint64      `json:"version,omitempty"`
}

type jsonRef struct {
	Key   string `json:"key"`
	Label string `json:"label"`
}

func describeTransaction(transaction qgraph.CommittedTransaction) *jsonTransaction {
	changes := make([]jsonChange, len(transaction.Changes))
	for i, change := range transaction.Changes {
		changes[i] = jsonChange{Key: change.Key, IsDeleted: change.Deleted, Adds: change.Adds}
		if change.Object != nil {
			changes[i].setBody(change.Object)
			changes[i].Version = new(change.Object.Version())
		}
		if change.Previous != nil {
			if changes[i].Previous = new(*jsonChange); change.Previous.Exists {
				*changes[i].Previous = &jsonChange{Key: change.Key}
				(*changes[i].Previous).setBody(change.Previous)
			}
		}
	}
	return &jsonTransaction{transaction.Cursor, changefeed.FormatTime(transaction.Time), transaction.Principal, transaction.Annotation, changes}
}

// setBody sets the members that `qgraph get --json` prints.
func (c *jsonChange) setBody(object *qgraph.Object) {
	c.Refs = make([]jsonRef, len(object.Refs))
	for i, ref := range object.Refs {
		c.Refs[i] = jsonRef{ref.Key, ref.Label}
	}
	if utf8.Valid(object.Value) {
		c.Value = new(string(object.Value))
	} else {
		c.Bytes = object.Value
	}
}
