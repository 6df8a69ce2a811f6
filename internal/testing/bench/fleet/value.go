package fleet

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// A value is JSON with numbers of a fixed width, so that it is readable and yet cheap to edit:
//
//	{"truck":                  17,"updated":    1799325910000000,"notes":"k3Jx..."}
//
// A JSON encoder drops the spaces. This file accepts such a value too.
const (
	// ValueBytes is the size of every value.
	ValueBytes = 200

	numberWidth   = 20
	fieldOffset   = len(`{"commits":`)
	updatedOffset = fieldOffset + numberWidth + len(`,"updated":`)
	notesAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
)

var valuePrefixes = [...][]byte{
	Depot:    formatValuePrefix("commits"),
	Truck:    formatValuePrefix("weight"),
	Shipment: formatValuePrefix("truck"),
}

func formatValuePrefix(fieldName string) []byte {
	return fmt.Appendf(nil, `%-*s%*d,"updated":%*d,"notes":"`, fieldOffset, `{"`+fieldName+`":`, numberWidth, 0, numberWidth, 0)
}

// NewValue returns a value with the given field and random notes.
func NewValue(kind Kind, field int64) []byte {
	value := append(make([]byte, 0, ValueBytes), valuePrefixes[kind]...)
	writeNumber(value[fieldOffset:], field)
	for bits, remaining := uint64(0), 0; len(value) < ValueBytes-2; bits, remaining = bits>>6, remaining-1 {
		if remaining == 0 {
			bits, remaining = rand.Uint64(), 10
		}
		value = append(value, notesAlphabet[bits&63])
	}
	return append(value, `"}`...)
}

// EditValue overwrites the field and update time of a valid value, and returns value.
func EditValue(value []byte, field int64, now time.Time) []byte {
	if len(value) != ValueBytes {
		value = restorePadding(value)
	}
	writeNumber(value[fieldOffset:], field)
	writeNumber(value[updatedOffset:], now.UnixMicro())
	return value
}

// restorePadding returns a value of the fixed width, with the field name and the notes of compact.
func restorePadding(compact []byte) []byte {
	fieldName, _, _ := bytes.Cut(compact[len(`{"`):], []byte(`"`))
	value := formatValuePrefix(string(fieldName))
	return append(value, compact[len(compact)-(ValueBytes-len(value)):]...)
}

// ParseField returns the integer field of value.
func ParseField(value []byte) (int64, error) { return parseNumber(value, fieldOffset) }

// ParseUpdateTime returns the time that was passed to EditValue, or the Unix epoch for a new value.
func ParseUpdateTime(value []byte) (time.Time, error) {
	microseconds, err := parseNumber(value, updatedOffset)
	return time.UnixMicro(microseconds), err
}

func writeNumber(destination []byte, number int64) {
	var buffer [numberWidth]byte
	digits := strconv.AppendInt(buffer[:0], number, 10)
	copy(destination[:numberWidth], "                    ")
	copy(destination[numberWidth-len(digits):], digits)
}

func parseNumber(value []byte, offset int) (int64, error) {
	if len(value) != ValueBytes {
		members := bytes.SplitN(value, []byte(","), 3)
		if len(members) < 3 || len(value) < ValueBytes-updatedOffset-numberWidth || len(members[0]) > updatedOffset {
			return 0, fmt.Errorf("fleet value has %d bytes, expected %d or its compact form", len(value), ValueBytes)
		}
		_, digits, _ := bytes.Cut(members[offset/updatedOffset], []byte(":"))
		return strconv.ParseInt(string(digits), 10, 64)
	}
	return strconv.ParseInt(string(bytes.TrimLeft(value[offset:offset+numberWidth], " ")), 10, 64)
}
