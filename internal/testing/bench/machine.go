package bench

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Machine describes the machine that the driver ran on.
type Machine struct {
	// CoreCount is the number of cores that the driver may use.
	CoreCount int `json:"core_count"`
	// SyncMicroseconds is the median time to overwrite 4 KiB and call fdatasync.
	SyncMicroseconds int64 `json:"sync_us"`
	// LoopbackMicroseconds is the median TCP round trip between two goroutines.
	LoopbackMicroseconds int64 `json:"loopback_round_trip_us"`
}

// MeasureMachine measures the loopback interface and the disk that holds directory.
func MeasureMachine(directory string) (Machine, error) {
	syncTime, syncErr := measureSync(directory)
	roundTrip, roundTripErr := measureLoopback()
	return Machine{runtime.NumCPU(), syncTime.Microseconds(), roundTrip.Microseconds()}, errors.Join(syncErr, roundTripErr)
}

// measureMedian times operation up to 101 times, for about a second at most.
func measureMedian(operation func() error) (time.Duration, error) {
	var samples []time.Duration
	for begin := time.Now(); len(samples) < 101 && time.Since(begin) < time.Second; {
		start := time.Now()
		if err := operation(); err != nil {
			return 0, err
		}
		samples = append(samples, time.Since(start))
	}
	slices.Sort(samples)
	return samples[len(samples)/2], nil
}

func measureSync(directory string) (time.Duration, error) {
	temporary, err := os.CreateTemp(directory, "sync-probe")
	if err != nil {
		return 0, err
	}
	defer func() { _, _ = temporary.Close(), os.Remove(temporary.Name()) }()
	file, err := vfs.Default.OpenReadWrite(temporary.Name(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	block := make([]byte, 4096)
	return measureMedian(func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, file.SyncData())
	})
}

func measureLoopback() (time.Duration, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer func() { _ = listener.Close() }()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			_, _ = io.Copy(struct{ io.Writer }{socket}, struct{ io.Reader }{socket}) // the wrappers prevent splice
			_ = socket.Close()
		}
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer func() { _ = socket.Close() }()
	message := make([]byte, 1)
	return measureMedian(func() error {
		if _, err := socket.Write(message); err != nil {
			return err
		}
		_, err := socket.Read(message)
		return err
	})
}
