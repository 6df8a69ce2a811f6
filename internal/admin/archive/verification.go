package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A Writer cannot decrypt, so the name of a file of checksumsDirectory has the checksum of each encrypted full backup as stored.

var (
	errDamagedFull = errors.New("the file is damaged")
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

func formatChecksum(digest hash.Hash32) string { return fmt.Sprintf("%08x", digest.Sum32()) }

// errorRecorder tells a failure of the store from damaged content.
type errorRecorder struct {
	content io.Reader
	err     error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	if err != io.EOF { //nolint:errorlint // a Reader does not wrap it
		r.err = cmp.Or(r.err, err)
	}
	return count, err
}

// verifyFull reads all of full, and returns nil only if it is intact. The error is errDamagedFull if it is known not to be.
func (a *Archive) verifyFull(ctx context.Context, full file) error {
	stored, err := a.Store.Open(ctx, full.getName())
	if err != nil {
		return fmt.Errorf("read %s: %w", full.getName(), err)
	}
	defer stored.Close()
	if full.isEncrypted {
		return a.verifyChecksum(ctx, full, stored)
	}
	content := &errorRecorder{content: stored}
	_, err = backup.ReadBlocks(content, func(*wire.BackupBlock) error { return ctx.Err() })
	if failure := cmp.Or(content.err, ctx.Err()); failure != nil {
		return fmt.Errorf("read %s: %w", full.getName(), failure)
	} else if err != nil {
		return fmt.Errorf("%s: %w (%w)", full.getName(), errDamagedFull, err)
	}
	return nil
}

func (a *Archive) verifyChecksum(ctx context.Context, full file, stored io.Reader) error {
	records, err := a.listFiles(ctx, checksumsDirectory, full.cursor)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(records, func(record file) bool {
		return record.cursor == full.cursor && formatNameTime(record.finishedAt) == formatNameTime(full.finishedAt)
	})
	if index < 0 {
		return fmt.Errorf("%s is encrypted, and the archive has no checksum of it", full.getName())
	}
	digest := crc32.New(checksumTable)
	if _, err := io.Copy(digest, stored); err != nil {
		return fmt.Errorf("read %s: %w", full.getName(), err)
	} else if formatChecksum(digest) != records[index].after {
		return fmt.Errorf("%s: %w: its checksum does not match", full.getName(), errDamagedFull)
	}
	return nil
}

// verifyFull is Archive.verifyFull, but reads a damaged file only once.
func (w *Writer) verifyFull(ctx context.Context, full file) error {
	if err := w.damagedFulls[full.getName()]; err != nil {
		return err
	}
	err := w.Archive.verifyFull(ctx, full)
	if errors.Is(err, errDamagedFull) {
		if w.damagedFulls == nil {
			w.damagedFulls = map[string]error{}
		}
		w.damagedFulls[full.getName()] = err
	}
	return err
}
