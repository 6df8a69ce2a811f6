package backup

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// buildFile returns a backup with one object per block, and the offset at which each block ends.
func buildFile(t testing.TB, objectCount int) (file []byte, blockEnds []int) {
	var output bytes.Buffer
	writer := &FileWriter{output: &output}
	for index := range objectCount {
		object := &wire.SnapshotObject{Key: fmt.Sprint("key/", index), Counters: []*wire.SnapshotCounter{{Name: "count", Value: 7}}}
		requireNoError(t, writer.WriteBlock(&wire.BackupBlock{Objects: []*wire.SnapshotObject{object}}))
		blockEnds = append(blockEnds, output.Len())
	}
	requireNoError(t, writer.WriteBlock(&wire.BackupBlock{Summary: &wire.BackupSummary{Snapshot: 1, ObjectCount: uint64(objectCount)}}))
	return output.Bytes(), blockEnds
}

func TestEveryDamageIsDetected(t *testing.T) {
	file, ends := buildFile(t, 3)
	if summary, err := Check(bytes.NewReader(file), SilentProgress{}); err != nil || summary.ObjectCount != 3 {
		t.Fatalf("got %v and %v, expected 3 objects", summary, err)
	}
	damaged := map[string][]byte{
		"an extra byte":  append(slices.Clone(file), 0),
		"swapped blocks": slices.Concat(file[:ends[0]], file[ends[1]:ends[2]], file[ends[0]:ends[1]], file[ends[2]:]),
		"a lost block":   slices.Concat(file[:ends[0]], file[ends[1]:]),
	}
	for offset := range file {
		damaged[fmt.Sprint("truncation at ", offset)] = file[:offset]
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[offset] ^= 1 << bit
			damaged[fmt.Sprintf("a flip of bit %d at %d", bit, offset)] = flipped
		}
	}
	for name, data := range damaged {
		if _, err := Check(bytes.NewReader(data), SilentProgress{}); err == nil {
			t.Errorf("%s is not detected", name)
		}
	}
}

type recordingProgress struct {
	SilentProgress
	messages []string
}

func (p *recordingProgress) Report(message string) { p.messages = append(p.messages, message) }

func TestCheckSaysWhatFormatVersion1Lacks(t *testing.T) {
	for version, expected := range map[byte][]string{1: {Version1Warning}, formatVersion: nil} {
		file, _ := buildFile(t, 1)
		file[len(magic)] = version
		progress := new(recordingProgress)
		if _, err := Check(bytes.NewReader(file), progress); err != nil || !slices.Equal(progress.messages, expected) {
			t.Errorf("version %d gave the error %v and the reports %q, expected %q", version, err, progress.messages, expected)
		}
	}
}

func FuzzReadFile(f *testing.F) {
	file, _ := buildFile(f, 2)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := Check(bytes.NewReader(data), SilentProgress{}); (err == nil) != (summary != nil) {
			t.Errorf("got the summary %v and the error %v, expected exactly one", summary, err)
		}
	})
}
