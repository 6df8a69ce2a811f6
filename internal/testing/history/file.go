package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unique"
)

// Writer writes a history file: JSON Lines, one Event per line.
type Writer struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
	err     error
}

// NewWriter returns a buffered Writer on output.
func NewWriter(output io.Writer) *Writer {
	buffer := bufio.NewWriterSize(output, 1<<20)
	return &Writer{buffer: buffer, encoder: json.NewEncoder(buffer)}
}

// AddEvent writes event. Flush reports the first error.
func (w *Writer) AddEvent(event Event) {
	if w.err == nil {
		w.err = w.encoder.Encode(event)
	}
}

// Flush writes the buffered events.
func (w *Writer) Flush() error {
	if w.err != nil {
		return w.err
	}
	return w.buffer.Flush()
}

// ReadEvents adds the events of a history file to h. A truncated file is an error, because a
// missing attempt looks like a violation.
func (h *History) ReadEvents(input io.Reader) error {
	decoder := json.NewDecoder(bufio.NewReaderSize(input, 1<<20))
	for number := 1; ; number++ {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("event %d: %w", number, err)
		}
		if (event.Attempt == nil) == (event.Outcome == nil) {
			return fmt.Errorf("event %d must have either an attempt or an outcome", number)
		}
		if event.Attempt != nil {
			internStrings(event.Attempt)
		}
		h.AddEvent(event)
	}
}

func internStrings(attempt *Attempt) {
	attempt.Name = unique.Make(attempt.Name).Value()
	for i := range attempt.Operations {
		operation := &attempt.Operations[i]
		operation.Kind = unique.Make(operation.Kind).Value()
		operation.Key = unique.Make(operation.Key).Value()
	}
}

// ReadFiles reads and merges history files.
func ReadFiles(paths ...string) (*History, error) {
	merged := &History{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(merged.ReadEvents(file), file.Close()); err != nil {
			return nil, fmt.Errorf("history file %s: %w", path, err)
		}
	}
	return merged, nil
}
