package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Arena is reusable memory for the frequent messages. The zero value is ready.
//
// It owns the structs and lists that its methods return, until Reset. It never owns a string or a byte slice: those
// share the memory of the encoding or of the original. Rare nested messages are on the heap.
//
// The generated code does all decoding. An Arena only counts an encoding's fields beforehand, and gives each list a
// capacity of empty elements, which that code then fills. So a count cannot change what an encoding means.
type Arena struct {
	parts   messageSlab[Part]
	reads   messageSlab[Read]
	writes  messageSlab[Write]
	adds    messageSlab[Add]
	items   messageSlab[Item]
	strings slab[string]
	numbers slab[uint32]

	requests         messageSlab[Request]
	acknowledgements messageSlab[Acknowledge]
	commits          slab[commitOperation]
	readRequests     slab[readOperation]
	validations      slab[validateOperation]

	prepares      slab[Prepare]
	shardRequests slab[ShardRequest]
}

type commitOperation struct {
	operation Request_Commit
	commit    Commit
}

type readOperation struct {
	operation Request_Read
	read      ReadRequest
}

type validateOperation struct {
	operation Request_Validate
	validate  ValidateRequest
}

// Reset erases every message of a, so that a later use of one fails, and makes the memory available again. It is for
// an Arena of one request, and keeps only the memory that a usual one needs.
func (a *Arena) Reset() { a.reset(maxMessageSlabBytes) }

// ResetQueue is Reset for an Arena that holds thousands of requests.
func (a *Arena) ResetQueue() { a.reset(maxQueueSlabBytes) }

func (a *Arena) reset(maxKeptBytes int) {
	a.parts.reset(maxKeptBytes)
	a.reads.reset(maxKeptBytes)
	a.writes.reset(maxKeptBytes)
	a.adds.reset(maxKeptBytes)
	a.items.reset(maxKeptBytes)
	a.strings.reset(maxKeptBytes)
	a.numbers.reset(maxKeptBytes)
	a.requests.reset(maxKeptBytes)
	a.acknowledgements.reset(maxKeptBytes)
	a.commits.reset(maxKeptBytes)
	a.readRequests.reset(maxKeptBytes)
	a.validations.reset(maxKeptBytes)
	a.prepares.reset(maxKeptBytes)
	a.shardRequests.reset(maxKeptBytes)
}

// NewRead returns a ReadRequest with keyCount empty keys and, if hasCounters, as many empty counters.
func (a *Arena) NewRead(keyCount int, hasCounters bool) *ReadRequest {
	read := &a.readRequests.takeOne().read
	if read.Keys = a.strings.take(keyCount); hasCounters {
		read.Counters = a.strings.take(keyCount)
	}
	return read
}

// AppendItems is append for a list in a.
func (a *Arena) AppendItems(list, items []*Item) []*Item {
	if count := len(list) + len(items); count > cap(list) {
		list = append(a.items.pointers.take(2 * count)[:0], list...)
	}
	return append(list, items...)
}

func (a *Arena) reserveRead(read *ReadRequest, encoded []byte) {
	const keysField, countersField, locationsField, labelsField, positionsField = 1, 2, 7, 30, 31
	counts := countFields(encoded)
	read.Keys, read.Counters = a.strings.take(counts[keysField])[:0], a.strings.take(counts[countersField])[:0]
	read.ReferentLabels = a.strings.take(counts[labelsField])[:0]
	read.Locations = a.numbers.take(min(counts[locationsField], 1) * counts[keysField])[:0]
	read.ReferentPositions = a.numbers.take(min(counts[positionsField], 1) * counts[labelsField])[:0]
}

func (a *Arena) reserveParts(encoded []byte, partsField protowire.Number) []*Part {
	parts := a.parts.take(countFields(encoded)[partsField])
	for _, part := range parts {
		var field []byte
		field, encoded = cutField(encoded, partsField)
		a.reservePart(part, field)
	}
	return parts[:0]
}

func (a *Arena) reservePart(part *Part, encoded []byte) {
	const readsField, writesField, addsField = 2, 3, 4
	counts := countFields(encoded)
	part.Reads, part.Writes = a.reads.take(counts[readsField])[:0], a.writes.take(counts[writesField])[:0]
	part.Adds = a.adds.take(counts[addsField])[:0]
}

// DecodePrepare returns the Prepare in encoded.
func (a *Arena) DecodePrepare(encoded []byte) (*Prepare, error) {
	const participantsField, partField = 6, 7
	prepare := a.prepares.takeOne()
	participants, _ := cutField(encoded, participantsField)
	prepare.Participants = a.numbers.take(len(participants))[:0]
	if part, _ := cutField(encoded, partField); part != nil {
		prepare.Part = a.parts.messages.takeOne()
		a.reservePart(prepare.Part, part)
	}
	return prepare, prepare.UnmarshalVTUnsafe(encoded)
}

// DecodeShardRequest returns the ShardRequest in encoded.
func (a *Arena) DecodeShardRequest(encoded []byte) (*ShardRequest, error) {
	const readField, validateField = 3, 4
	request := a.shardRequests.takeOne()
	switch number, field, _ := cutBytesField(encoded); number {
	case readField:
		request.Read = &a.readRequests.takeOne().read
		a.reserveRead(request.Read, field)
	case validateField:
		request.Validate = a.parts.messages.takeOne()
		a.reservePart(request.Validate, field)
	}
	return request, request.UnmarshalVTUnsafe(encoded)
}

// DecodeShardResponse decodes encoded into response, which must be empty. Its items and referents are in a.
func (a *Arena) DecodeShardResponse(encoded []byte, response *ShardResponse) error {
	const itemsField, referentsField = 4, 30
	counts := countFields(encoded)
	response.Items, response.Referents = a.items.take(counts[itemsField])[:0], a.items.take(counts[referentsField])[:0]
	return response.UnmarshalVTUnsafe(encoded)
}

// countFields returns the number of length-delimited fields in encoded, by field number.
func countFields(encoded []byte) (counts [32]int) {
	for len(encoded) > 0 {
		var number protowire.Number
		if number, _, encoded = cutBytesField(encoded); int(number) < len(counts) {
			counts[number]++
		}
	}
	return counts
}

// cutField returns the value of the first length-delimited field with the given number, or nil, and what follows it.
func cutField(encoded []byte, number protowire.Number) (field, rest []byte) {
	for rest = encoded; len(rest) > 0; {
		var found protowire.Number
		if found, field, rest = cutBytesField(rest); found == number {
			return field, rest
		}
	}
	return nil, nil
}

// cutBytesField returns the first length-delimited field of encoded and what follows it. It returns zeros if there is
// none, or if malformed data, a group or a tag of over two bytes precedes it.
func cutBytesField(encoded []byte) (number protowire.Number, field, rest []byte) {
	for len(encoded) >= 2 {
		tag, tagLength := uint64(encoded[0]), 1
		if tag >= 0x80 {
			if tag, tagLength = binary.Uvarint(encoded[:2]); tagLength <= 0 {
				break
			}
		}
		encoded = encoded[tagLength:]
		if kind := protowire.Type(tag & 7); kind != protowire.BytesType {
			encoded = skipValue(encoded, kind)
			continue
		}
		field, rest, ok := CutLengthPrefixed(encoded)
		if !ok {
			break
		}
		return protowire.Number(tag >> 3), field, rest
	}
	return 0, nil, nil
}
