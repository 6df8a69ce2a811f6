// Package atomicfile replaces files atomically and durably.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Write replaces path with the output of write, unless that fails. A reader never sees a partial file.
// If path is a symbolic link, its target is replaced, and must exist.
func Write(path string, mode os.FileMode, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && info.Mode()&os.ModeSymlink != 0 {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("follow the symbolic link %s: %w", path, err)
		}
		path = target
	}
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // does nothing after the rename
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	// renameio syncs only the file, so a power cut could still undo the rename.
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// WriteBytes is Write for content that is in memory.
func WriteBytes(path string, content []byte, mode os.FileMode) error {
	return Write(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}
