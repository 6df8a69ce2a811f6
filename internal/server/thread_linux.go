package server

import (
	"bytes"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxThreadFiles = 16

// threadMonitor reads the scheduler's statistics of the calling thread. It keeps each thread's file
// open, because opening it costs several times as much as reading it.
type threadMonitor struct {
	files map[int]*os.File // by thread ID
}

// readStatistics returns zero counts if the system does not report them.
func (m *threadMonitor) readStatistics() threadStatistics {
	statistics := threadStatistics{thread: unix.Gettid()}
	file := m.openFile(statistics.thread)
	if file == nil {
		return statistics
	}
	var buffer [64]byte
	// The call does not block, and an ordinary one would wake the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, file.Fd(), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		m.close() // the thread's ID has been reused
		return statistics
	}
	if fields := bytes.Fields(buffer[:count]); len(fields) == 3 {
		var values [3]int64
		for index, field := range fields {
			values[index], _ = strconv.ParseInt(string(field), 10, 64)
		}
		statistics.runTime, statistics.runQueueDelay, statistics.wakeupCount = time.Duration(values[0]), time.Duration(values[1]), values[2]
	}
	return statistics
}

func (m *threadMonitor) openFile(thread int) *os.File {
	if file, isKnown := m.files[thread]; isKnown {
		return file
	}
	if m.files == nil || len(m.files) == maxThreadFiles {
		m.close()
		m.files = map[int]*os.File{}
	}
	m.files[thread], _ = os.Open("/proc/self/task/" + strconv.Itoa(thread) + "/schedstat") // nil if the kernel has none
	return m.files[thread]
}

func (m *threadMonitor) close() {
	for _, file := range m.files {
		_ = file.Close() // read-only, or nil
	}
	m.files = nil
}
