// Package delta encodes a byte string, the target, as its differences from another, the base. It also compresses a
// message that contains several targets (message.go).
//
// A delta is a sequence of operations, each of which starts with a varint: twice the length of the bytes that it
// adds to the target, plus 1 for a copy. A copy continues with a varint offset in the base, and an insertion with its bytes.
package delta

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

const (
	// wordBytes is the length of the shortest match that is searched for.
	wordBytes = 8
	// maxTableBits bounds an Encoder's memory. A longer base is indexed at longer intervals.
	maxTableBits = 13
)

// ErrMalformed reports a delta that is truncated, or refers to bytes outside its base.
var ErrMalformed = errors.New("the delta is malformed or has another base")

// Encoder computes deltas in time linear in the lengths of base and target. The zero value is ready for use, and a
// delta depends only on the arguments.
type Encoder struct {
	offsets   [1 << maxTableBits]uint32 // of words of the base, by hash
	tableBits int
}

// AppendDelta appends the delta from base to target to destination. If that would take more than maxBytes,
// it returns destination unchanged and false.
func (e *Encoder) AppendDelta(destination, base, target []byte, maxBytes int) (result []byte, isWithinLimit bool) {
	prefixLength := countCommonPrefix(base, target)
	suffixLength := countCommonSuffix(base[prefixLength:], target[prefixLength:])
	baseEnd, limit := len(base)-suffixLength, len(destination)+maxBytes
	result = appendCopy(destination, 0, prefixLength)
	result, unmatched := e.appendMatches(result, base[:baseEnd], target[:len(target)-suffixLength], prefixLength, limit)
	if len(result)+len(unmatched) <= limit {
		if result = appendCopy(appendInsertion(result, unmatched), baseEnd, suffixLength); len(result) <= limit {
			return result, true
		}
	}
	return destination, false
}

// appendMatches encodes target[start:] with copies from base[start:], up to the last match or until result
// would exceed limit bytes. unmatched is the rest of target.
func (e *Encoder) appendMatches(result, base, target []byte, start, limit int) (_, unmatched []byte) {
	if min(len(base), len(target))-start < 2*wordBytes {
		return result, target[start:]
	}
	intervalBits, missCount := e.indexWords(base, start), 0
	encodedEnd, shift := start, 0 // shift is the last match's offset in base minus its offset in target
	for position := start; position+wordBytes <= len(target) && len(result)+(position-encodedEnd)/2 <= limit; {
		word, offset := loadWord(target, position), position+shift
		if offset+wordBytes > len(base) || loadWord(base, offset) != word {
			offset = int(e.offsets[e.hashWord(word)])
		}
		matchStart, matchEnd := max(position, encodedEnd), position
		if loadWord(base, offset) == word {
			matchEnd += countCommonPrefix(base[offset:], target[position:])
		}
		if matchEnd-matchStart < wordBytes {
			// Longer steps bound the cost of unrelated bytes. Each is odd, and repeats until it has reached every alignment.
			position, missCount = position+(1|missCount>>intervalBits), missCount+1
			continue
		}
		shift = offset - position
		matchStart -= countCommonSuffix(base[:matchStart+shift], target[encodedEnd:matchStart])
		result = appendCopy(appendInsertion(result, target[encodedEnd:matchStart]), matchStart+shift, matchEnd-matchStart)
		// The search goes on with the words that contain the first different byte. In a list of similar elements, only those
		// tell the elements apart.
		encodedEnd, position, missCount = matchEnd, matchEnd-wordBytes+1, 0
	}
	return result, target[encodedEnd:]
}

// indexWords indexes one word in each 1<<intervalBits bytes of base[start:]. It keeps the lowest offset of equal words,
// which has the longest match in a run of equal bytes.
func (e *Encoder) indexWords(base []byte, start int) (intervalBits int) {
	wordCountBits := bits.Len(uint(len(base)-start) / wordBytes)
	e.tableBits = min(wordCountBits+1, maxTableBits)
	clear(e.offsets[:1<<e.tableBits])
	intervalBits = bits.TrailingZeros(wordBytes) + wordCountBits + 1 - e.tableBits
	for offset := len(base) - wordBytes; offset >= start; offset -= 1 << intervalBits {
		e.offsets[e.hashWord(loadWord(base, offset))] = uint32(offset)
	}
	return intervalBits
}

func (e *Encoder) hashWord(word uint64) uint64 {
	return word * 0x9e3779b97f4a7c15 >> (64 - e.tableBits)
}

func loadWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

// blockBytes is compared at once with vector instructions.
const blockBytes = 64

func countCommonPrefix(a, b []byte) (count int) {
	length := min(len(a), len(b))
	for count+blockBytes <= length && [blockBytes]byte(a[count:]) == [blockBytes]byte(b[count:]) {
		count += blockBytes
	}
	for ; count+wordBytes <= length; count += wordBytes {
		if difference := loadWord(a, count) ^ loadWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < length && a[count] == b[count] {
		count++
	}
	return count
}

func countCommonSuffix(a, b []byte) int {
	length := min(len(a), len(b))
	a, b = a[len(a)-length:], b[len(b)-length:]
	end := length
	for end >= blockBytes && [blockBytes]byte(a[end-blockBytes:]) == [blockBytes]byte(b[end-blockBytes:]) {
		end -= blockBytes
	}
	for ; end >= wordBytes; end -= wordBytes {
		if difference := loadWord(a, end-wordBytes) ^ loadWord(b, end-wordBytes); difference != 0 {
			return length - end + bits.LeadingZeros64(difference)/8
		}
	}
	for end > 0 && a[end-1] == b[end-1] {
		end--
	}
	return length - end
}

func appendCopy(delta []byte, offset, length int) []byte {
	if length == 0 {
		return delta
	}
	return binary.AppendUvarint(binary.AppendUvarint(delta, uint64(length)<<1|1), uint64(offset))
}

func appendInsertion(delta, inserted []byte) []byte {
	if len(inserted) == 0 {
		return delta
	}
	return append(binary.AppendUvarint(delta, uint64(len(inserted))<<1), inserted...)
}

// AppendTarget appends the target of delta to destination, which must not overlap base. It fails with ErrMalformed
// if the target would exceed maxBytes.
func AppendTarget(destination, base, delta []byte, maxBytes int) ([]byte, error) {
	for remainingBytes := uint64(maxBytes); len(delta) > 0; {
		header, headerBytes := binary.Uvarint(delta)
		length := header >> 1
		if headerBytes <= 0 || length > remainingBytes {
			return nil, ErrMalformed
		}
		delta, remainingBytes = delta[headerBytes:], remainingBytes-length
		if header&1 == 0 {
			if length > uint64(len(delta)) {
				return nil, ErrMalformed
			}
			destination, delta = append(destination, delta[:length]...), delta[length:]
			continue
		}
		offset, offsetBytes := binary.Uvarint(delta)
		if offsetBytes <= 0 || offset > uint64(len(base)) || length > uint64(len(base))-offset {
			return nil, ErrMalformed
		}
		destination, delta = append(destination, base[offset:offset+length]...), delta[offsetBytes:]
	}
	return destination, nil
}
