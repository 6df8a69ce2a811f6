package sandbox

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/server/sandbox/instrument"
)

// image is the state of an instance after its package's initialization.
type image struct {
	imageFile
	globals []uint64
	// stackStart and stackEnd bound the stack on which every run starts, which no write barrier marks.
	stackStart, stackEnd int
}

func getCardTable(memory []byte) []byte {
	return memory[instrument.CardTableOffset:][:instrument.CardTableLength]
}

// markRange makes the next reset restore memory[offset:offset+length].
func markRange(memory []byte, offset, length int) {
	for card := offset / instrument.CardBytes; card <= (offset+length)/instrument.CardBytes; card++ {
		getCardTable(memory)[card%instrument.CardTableLength] = 1
	}
}

// captureImage returns an image that must be closed, also with an error.
func captureImage(source *instance) (captured image, err error) {
	clear(getCardTable(source.memory.data))
	if captured.imageFile, err = newImageFile(source.memory.data); err != nil {
		return captured, fmt.Errorf("save the initialized package: %w", err)
	}
	for _, global := range source.globals {
		captured.globals = append(captured.globals, global.Get())
	}
	goroutine := captured.memory[captured.globals[instrument.GoroutineGlobal]:]
	captured.stackStart = int(binary.LittleEndian.Uint32(goroutine))
	captured.stackEnd = int(binary.LittleEndian.Uint32(goroutine[8:]))
	return captured, nil
}

// resetInstance undoes all changes of a run.
func (m *image) resetInstance(target *instance) {
	memory := target.memory.data
	table := getCardTable(memory)
	markRange(memory, m.stackStart, m.stackEnd-m.stackStart)
	for end := 0; ; {
		skipped := bytes.IndexByte(table[end:], 1)
		if skipped < 0 {
			break
		}
		first := end + skipped
		for end = first; end < len(table) && table[end] != 0; end++ {
			table[end] = 0
		}
		length := (end-first)*instrument.CardBytes + instrument.MaxStoreBytes
		for offset := first * instrument.CardBytes; offset < len(memory); offset += len(table) * instrument.CardBytes {
			m.restoreRange(memory, offset, min(offset+length, len(memory)))
		}
	}
	m.restoreGlobals(target)
}

// restoreRange restores memory[start:end], apart from the card table and the unused page before it.
func (m *image) restoreRange(memory []byte, start, end int) {
	if start = max(start, instrument.CardTableOffset+instrument.CardTableLength); start < end {
		copied := copy(memory[start:end], m.memory[min(start, len(m.memory)):])
		clear(memory[start+copied : end])
	}
}

func (m *image) restoreGlobals(target *instance) {
	for i, global := range target.globals {
		global.Set(m.globals[i])
	}
}
