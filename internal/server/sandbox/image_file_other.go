//go:build !linux

package sandbox

import "bytes"

// imageFile holds the memory of an image.
type imageFile struct{ memory []byte }

func newImageFile(memory []byte) (imageFile, error) { return imageFile{bytes.Clone(memory)}, nil }

// copyTo replaces the contents of target, which is an unused mapping of the same length.
func (f *imageFile) copyTo(target []byte) error {
	copy(target, f.memory)
	return nil
}

func (*imageFile) close() {}
