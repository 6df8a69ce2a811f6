package main

import (
	"slices"
	"strings"
	"testing"
)

func TestTerminalWriterEscapesAcrossWrites(t *testing.T) {
	const text, expected = "é🚚\t\r\x1b[2J\u009b\u202e\xff\xe2\n", "é🚚\t" + `\u000d\u001b[2J\u009b\u202e\xff\xe2` + "\n"
	for chunkBytes := 1; chunkBytes <= len(text); chunkBytes++ {
		var output strings.Builder
		writer := &terminalWriter{terminal: &output}
		for chunk := range slices.Chunk([]byte(text), chunkBytes) {
			if byteCount, err := writer.Write(chunk); err != nil || byteCount != len(chunk) {
				t.Fatalf("Write returned %d and %v, expected %d", byteCount, err, len(chunk))
			}
		}
		if output.String() != expected {
			t.Errorf("writes of %d bytes gave %q, expected %q", chunkBytes, &output, expected)
		}
	}
}
