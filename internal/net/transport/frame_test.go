package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func encodeFrames(t testing.TB, tokens ...string) []byte {
	var stream []byte
	for _, token := range tokens {
		message := &wire.Hello{Token: token}
		var err error
		if stream, err = appendFrame(stream, message, message.SizeVT()); err != nil {
			t.Fatal(err)
		}
	}
	return stream
}

// chunkedReader returns at most getChunkSize bytes per call, and counts the calls.
type chunkedReader struct {
	source       io.Reader
	getChunkSize func() int
	readCount    int
}

func (r *chunkedReader) Read(buffer []byte) (int, error) {
	r.readCount++
	return r.source.Read(buffer[:min(len(buffer), r.getChunkSize())])
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		tokens := make([]string, 40)
		for index := range tokens {
			tokens[index] = strings.Repeat(string(rune('A'+index)), random.IntN(1<<random.IntN(21)))
		}
		reader := frameReader{source: &chunkedReader{
			source:       bytes.NewReader(encodeFrames(t, tokens...)),
			getChunkSize: func() int { return 1 + random.IntN(1<<random.IntN(20)) },
		}}
		messages := make([]wire.Hello, len(tokens))
		for index := range messages {
			payload, err := reader.readPayload(2 << 20)
			if err = errors.Join(err, messages[index].UnmarshalVTUnsafe(payload)); err != nil {
				t.Fatalf("seed %d, frame %d: %v", seed, index, err)
			}
		}
		for index := range messages { // compared last, to detect reused memory
			if messages[index].Token != tokens[index] {
				t.Fatalf("seed %d: frame %d differs", seed, index)
			}
		}
		if _, err := reader.readPayload(2 << 20); !errors.Is(err, io.EOF) {
			t.Fatalf("seed %d: got %v at the end, expected io.EOF", seed, err)
		}
	}
}

func TestOneReadReturnsManyFrames(t *testing.T) {
	tokens := strings.Fields(strings.Repeat("token ", 10_000))
	source := &chunkedReader{source: bytes.NewReader(encodeFrames(t, tokens...)), getChunkSize: func() int { return 1 << 30 }}
	reader := frameReader{source: source}
	for range tokens {
		if _, err := reader.readPayload(100); err != nil {
			t.Fatal(err)
		}
	}
	if source.readCount > 10 {
		t.Errorf("%d frames took %d reads", len(tokens), source.readCount)
	}
}

func TestDamagedFramesAreRefused(t *testing.T) {
	stream := encodeFrames(t, "a payload")
	for bit := range 8 * len(stream) {
		damaged := bytes.Clone(stream)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := (&frameReader{source: bytes.NewReader(damaged)}).readPayload(1 << 10); err == nil {
			t.Errorf("a flip of bit %d was not detected", bit)
		}
	}
	for length := 1; length < len(stream); length++ {
		if _, err := (&frameReader{source: bytes.NewReader(stream[:length])}).readPayload(1 << 10); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("truncated to %d bytes: got %v, expected io.ErrUnexpectedEOF", length, err)
		}
	}
	if _, err := (&frameReader{source: bytes.NewReader(make([]byte, 64))}).readPayload(1 << 10); !errors.Is(err, ErrCorruptFrame) {
		t.Errorf("zero bytes: got %v, expected ErrCorruptFrame", err)
	}
	if _, err := (&frameReader{source: bytes.NewReader(stream)}).readPayload(4); !errors.Is(err, ErrFrameTooLarge) {
		t.Errorf("got %v, expected ErrFrameTooLarge", err)
	}
}

func TestClaimedSizeAllocatesLittle(t *testing.T) {
	stream := append(binary.LittleEndian.AppendUint32(nil, 64<<20), make([]byte, 1000)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := (&frameReader{source: bytes.NewReader(stream)}).readPayload(DefaultMaxFrameBytes)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || allocated > 256<<10 {
		t.Errorf("got %v after allocating %d bytes", err, allocated)
	}
}

func FuzzReadPayload(f *testing.F) {
	f.Add(encodeFrames(f, "", "token", strings.Repeat("x", 5000)))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: bytes.NewReader(stream)}
		for offset := 0; ; {
			payload, err := reader.readPayload(1 << 20)
			if err != nil {
				return
			}
			offset += frameHeaderBytes
			if !bytes.HasPrefix(stream[offset:], payload) {
				t.Fatalf("the payload at offset %d differs from the stream", offset)
			}
			offset += len(payload)
		}
	})
}

func FuzzSplitterAgreesWithReader(f *testing.F) {
	for _, chunkBytes := range []uint16{0, 6, 4000, 60000} {
		f.Add(append(encodeFrames(f, "", "token", strings.Repeat("x", 5000), ""), 1, 0, 0, 0, 1, 2, 3, 4, 5), chunkBytes)
	}
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"), uint16(3))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint16) {
		reader, splitter := frameReader{source: bytes.NewReader(stream)}, frameSplitter{}
		for data := range slices.Chunk(stream, 1+int(chunkBytes)) {
			for len(data) > 0 {
				frame, rest, err := splitter.cutFrame(data, 1<<20)
				payload := frame.payload
				if data = rest; payload == nil && err == nil {
					continue
				}
				expected, expectedErr := reader.readPayload(1 << 20)
				if fmt.Sprint(err) != fmt.Sprint(expectedErr) || err == nil && !bytes.Equal(payload, expected) {
					t.Fatalf("got %q, %v, expected %q, %v", payload, err, expected, expectedErr)
				} else if err != nil {
					return
				}
			}
		}
		if payload, err := reader.readPayload(1 << 20); err == nil {
			t.Fatalf("the splitter missed payload %q", payload)
		}
	})
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(encodeFrames(f, "token")[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, message := range []Message{new(wire.Hello), new(wire.Welcome), new(wire.RequestBatch), new(wire.ResponseBatch), new(wire.PeerBatch)} {
			if message.UnmarshalVTUnsafe(payload) == nil {
				if _, err := appendFrame(nil, message, message.SizeVT()); err != nil {
					t.Fatalf("a decoded %T cannot be encoded: %v", message, err)
				}
			}
		}
	})
}
