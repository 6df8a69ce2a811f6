package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestFileIsReplacedOnlyByACompleteWrite(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := errors.Join(WriteBytes(path, []byte("first"), 0o644), WriteBytes(path, []byte("second"), 0o600)); err != nil {
		t.Fatal(err)
	}
	err := Write(path, 0o644, func(output io.Writer) error {
		_, err := io.WriteString(output, "partial")
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("Write returned %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	if content, err := os.ReadFile(path); string(content) != "second" {
		t.Errorf("the file has %q, expected the second content; error %v", content, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Errorf("the file is %+v, expected mode 0600; error %v", info, err)
	}
	if entries, err := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory has %v, expected no temporary file; error %v", entries, err)
	}
}

func TestSymbolicLinkKeepsItsTarget(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	if err := WriteBytes(link, []byte("first"), 0o600); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a write through a dangling link returned %v, expected %v", err, os.ErrNotExist)
	}
	if err := errors.Join(WriteBytes(target, []byte("first"), 0o600), WriteBytes(link, []byte("second"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(target); string(content) != "second" {
		t.Errorf("the target has %q, expected the second content; error %v", content, err)
	}
	if _, err := os.Readlink(link); err != nil {
		t.Errorf("the link is gone: %v", err)
	}
}
