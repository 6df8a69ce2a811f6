package hugepages

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func countResidentBytes(t *testing.T, memory []byte) int {
	pages := make([]byte, len(memory)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func TestPrefaulterKeepsUsedBytesAndHeadroomResident(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory) //nolint:errcheck // the test has ended
	// With huge pages, residency would depend on the mapping's alignment.
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	if errors.Is(unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE), unix.EINVAL) {
		t.Skip("the kernel has no MADV_POPULATE_WRITE")
	}
	p := prefaulter{chunkAddresses: []uintptr{uintptr(unsafe.Pointer(&memory[0]))}}
	requireResident := func(usedBytes, expectedBytes int) {
		t.Helper()
		p.prefaultPages(heapUsage{usedBytes: usedBytes, remainingBytes: 2 * hugePageBytes})
		if residentBytes := countResidentBytes(t, memory); residentBytes != expectedBytes || memory[0] != 7 {
			t.Fatalf("%d bytes are resident and the first is %d, expected %d and 7", residentBytes, memory[0], expectedBytes)
		}
	}
	memory[0] = 7
	requireResident(hugePageBytes, 3*hugePageBytes)
	requireResident(2*chunkBytes, chunkBytes)
	if err := unix.Madvise(memory[hugePageBytes:], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	requireResident(2*hugePageBytes, 4*hugePageBytes)
}
