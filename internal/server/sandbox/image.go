package sandbox

import (
	"bytes"
	"encoding/binary"

	"github.com/dalmoor-freight/qgraph/internal/server/sandbox/instrument"
)

// image is the state of an instance after its package's initialization.
type image struct {
	memory  []byte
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

func captureImage(source *instance) image {
	captured := image{memory: bytes.Clone(source.memory.data)}
	clear(getCardTable(captured.memory))
	for _, global := range source.globals {
		captured.globals = append(captured.globals, global.Get())
	}
	goroutine := captured.memory[captured.globals[instrument.GoroutineGlobal]:]
	captured.stackStart = int(binary.LittleEndian.Uint32(goroutine))
	captured.stackEnd = int(binary.LittleEndian.Uint32(goroutine[8:]))
	return captured
}

// copyTo gives a new instance the image's state. It skips equal pages, so that unused ones need no physical memory.
func (m *image) copyTo(target *instance) {
	const systemPageBytes = 4096
	for offset := 0; offset < len(m.memory); offset += systemPageBytes {
		source, destination := m.memory[offset:][:systemPageBytes], target.memory.data[offset:][:systemPageBytes]
		if !bytes.Equal(source, destination) {
			copy(destination, source)
		}
	}
	m.restoreGlobals(target)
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
