package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A file of changes is a wire.FeedPage whose cursor is the file's, compressed with Zstandard, which adds a checksum.
// Both formats allow concatenation, so its frames are encoded in parallel.
const (
	// changeFileBytes is the size, before compression, from which transactions do not wait for a marker.
	changeFileBytes       = 16 << 20
	frameTransactionCount = 2048
	// A backlog goes to files of maxFileGrowth times that size, so that the latency of an upload does not limit the rate.
	maxFileGrowth = 4
	// maxChangeFileBytes leaves room for those, and a last transaction of any size.
	maxChangeFileBytes  = 256 << 20
	prefetchedFileCount = 8
)

var (
	errDamagedChanges = errors.New("the file is damaged")

	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChangeFileBytes), zstd.WithDecoderConcurrency(prefetchedFileCount))
	})
)

func (a *Archive) putChanges(ctx context.Context, f file, transactions []*wire.FeedTransaction) error {
	return a.putBuffered(ctx, f, func(output io.Writer) error {
		encoder, err := getEncoder()
		if err != nil {
			return err
		}
		frameCount := len(transactions)/frameTransactionCount + 1
		return pipeline.Run(ctx, runtime.GOMAXPROCS(0), frameCount, func(_ context.Context, index int) (pipeline.Finish, error) {
			page := &wire.FeedPage{Transactions: transactions[index*frameTransactionCount:], Cursor: f.cursor}
			if index < frameCount-1 { // only the last has the cursor, so that a truncation is detected
				page = &wire.FeedPage{Transactions: page.Transactions[:frameTransactionCount]}
			}
			frame := encoder.EncodeAll(wire.Encode(page), nil)
			return func() error {
				_, err := output.Write(frame)
				return err
			}, nil
		})
	})
}

func (a *Archive) readChanges(ctx context.Context, f file) ([]*wire.FeedTransaction, error) {
	var page wire.FeedPage
	err := a.readFile(ctx, f, func(content io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(content, maxChangeFileBytes))
		decoder, decoderErr := getDecoder()
		if err = errors.Join(err, decoderErr); err != nil {
			return err
		}
		if data, err = decoder.DecodeAll(data, nil); err == nil {
			err = page.UnmarshalVTUnsafe(data)
		}
		if err == nil && page.Cursor != f.cursor {
			err = errors.New("it does not end at the cursor in its name")
		}
		if err != nil {
			return fmt.Errorf("%w: %w; --as-of %s selects the last state before it; if you delete it, "+
				"the continuous backup copies its changes again, or takes a full backup if the cluster has dropped them", errDamagedChanges, err, f.after)
		}
		return nil
	})
	return page.Transactions, err
}

// visitChanges passes the transactions of each of files to visit, in order, and reads the next files meanwhile.
// It returns the first error in that order.
func (a *Archive) visitChanges(ctx context.Context, files []file, visit func([]*wire.FeedTransaction) error) error {
	return pipeline.Run(ctx, prefetchedFileCount, len(files), func(ctx context.Context, index int) (pipeline.Finish, error) {
		transactions, err := a.readChanges(ctx, files[index])
		return func() error { return visit(transactions) }, err
	})
}
