package generator

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// missLatency is recorded for an operation that failed or never finished, so that it ranks above
// every real latency.
const missLatency = 1000 * time.Second

// Milliseconds is a latency. It is infinite, and null in JSON, if the operation was a miss.
type Milliseconds float64

func convertToMilliseconds(duration time.Duration) Milliseconds {
	if duration >= missLatency {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(duration.Microseconds()) / 1000
}

// IsMiss reports whether the latency is infinite.
func (m Milliseconds) IsMiss() bool { return math.IsInf(float64(m), 1) }

// String formats the number of milliseconds.
func (m Milliseconds) String() string {
	switch {
	case m.IsMiss():
		return "miss"
	case m >= 100:
		return fmt.Sprintf("%.0f", float64(m))
	}
	return fmt.Sprintf("%.2f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsMiss() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(data []byte) error {
	*m = Milliseconds(math.Inf(1)) // null leaves the destination unchanged
	return json.Unmarshal(data, (*float64)(m))
}

// Histogram holds latencies in microseconds, to two significant digits. The zero value is empty.
// Its text form is the compressed HdrHistogram encoding.
type Histogram struct{ counts *hdrhistogram.Histogram }

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, missLatency.Microseconds(), 2)
	}
	return h.counts
}

func (h *Histogram) record(latency time.Duration) {
	_ = h.getCounts().RecordValue(min(max(latency, 0), missLatency).Microseconds()) // the value is in range
}

func (h *Histogram) merge(other Histogram) {
	if other.counts != nil {
		h.getCounts().Merge(other.counts)
	}
}

func (h *Histogram) countSamples() int64 {
	if h.counts == nil {
		return 0
	}
	return h.counts.TotalCount()
}

func (h *Histogram) getPercentile(percentile float64) Milliseconds {
	if h.counts == nil {
		return 0
	}
	return convertToMilliseconds(time.Duration(h.counts.ValueAtPercentile(percentile)) * time.Microsecond)
}

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}
