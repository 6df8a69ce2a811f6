package sandbox

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tetratelabs/wazero/sys"
)

// Error numbers of WASI.
const (
	errnoSuccess       = 0
	errnoBadDescriptor = 8
	errnoNotSupported  = 58
)

// systemCalls has the part of WASI that the Go runtime needs. Every other system call fails with errnoBadDescriptor,
// so a guest has no files or sockets. wazero's WASI would write to memory without marking its cards.
var systemCalls = map[string]func(i *instance, arguments []uint64) (errno uint64){
	"args_get":       func(*instance, []uint64) uint64 { return errnoSuccess },
	"args_sizes_get": func(i *instance, arguments []uint64) uint64 { return i.writeListSizes(arguments, 0, 0) },
	"environ_sizes_get": func(i *instance, arguments []uint64) uint64 {
		return i.writeListSizes(arguments, 1, len(i.formatEnvironment()))
	},
	"environ_get":    (*instance).getEnvironment,
	"clock_time_get": (*instance).getClockTime,
	"random_get":     (*instance).getRandomBytes,
	"fd_write":       (*instance).writeOutput,
	"poll_oneoff":    (*instance).waitForTimer,
	"sched_yield":    (*instance).yieldThread,
	"proc_exit":      func(_ *instance, arguments []uint64) uint64 { panic(sys.NewExitError(uint32(arguments[0]))) },
}

var processStart = time.Now()

func (i *instance) writeUint32(address uint64, value int) {
	binary.LittleEndian.PutUint32(i.modifyRange(address, 4), uint32(value))
}

func (i *instance) writeListSizes(addresses []uint64, count, totalBytes int) uint64 {
	i.writeUint32(addresses[0], count)
	i.writeUint32(addresses[1], totalBytes)
	return errnoSuccess
}

// formatEnvironment returns the only variable, which makes the guest collect garbage before it reaches its limit.
func (i *instance) formatEnvironment() string {
	return fmt.Sprintf("GOMEMLIMIT=%d\x00", i.module.engine.maxRunBytes*3/4)
}

// getEnvironment takes (address of the pointers, address of the text).
func (i *instance) getEnvironment(arguments []uint64) uint64 {
	text := i.formatEnvironment()
	i.writeUint32(arguments[0], int(arguments[1]))
	copy(i.modifyRange(arguments[1], uint64(len(text))), text)
	return errnoSuccess
}

// getClockTime takes (clock, precision, address of the result). Clock 0 is the wall clock.
func (i *instance) getClockTime(arguments []uint64) uint64 {
	var nanoseconds int64
	if uint32(arguments[0]) == 0 {
		nanoseconds = time.Now().UnixNano()
	} else {
		nanoseconds = int64(time.Since(processStart))
	}
	binary.LittleEndian.PutUint64(i.modifyRange(arguments[2], 8), uint64(nanoseconds))
	return errnoSuccess
}

// getRandomBytes takes (address, length).
func (i *instance) getRandomBytes(arguments []uint64) uint64 {
	_, _ = rand.Read(i.modifyRange(arguments[0], arguments[1])) // it never fails
	return i.yieldThread(nil)
}

// writeOutput takes (descriptor, address of the vectors, their count, address of the result). It discards the
// standard output.
func (i *instance) writeOutput(arguments []uint64) uint64 {
	const standardOutput, standardError, vectorBytes = 1, 2, 8
	descriptor, writtenBytes := uint32(arguments[0]), 0
	if descriptor != standardOutput && descriptor != standardError {
		return errnoBadDescriptor
	}
	if uint32(arguments[2]) > 0 { // Go passes one vector, and a short write is allowed
		vector := binary.LittleEndian.Uint64(i.getRange(arguments[1], vectorBytes))
		data := i.getRange(vector, vector>>32)
		if writtenBytes = len(data); descriptor == standardError {
			i.run.errorOutput.appendData(data)
		}
	}
	i.writeUint32(arguments[3], writtenBytes)
	return errnoSuccess
}

// waitForTimer takes (address of the subscriptions, address of the events, their count, address of the result).
// It supports one subscription to a relative time.
func (i *instance) waitForTimer(arguments []uint64) uint64 {
	const subscriptionBytes, eventBytes, typeOffset, timeoutOffset = 48, 32, 8, 24
	subscription := i.getRange(arguments[0], subscriptionBytes)
	if uint32(arguments[2]) != 1 || subscription[typeOffset] != 0 {
		return errnoNotSupported
	}
	i.run.stopOnError(i.run.meter.sleep(int64(binary.LittleEndian.Uint64(subscription[timeoutOffset:]))))
	event := i.modifyRange(arguments[1], eventBytes)
	clear(event[copy(event, subscription[:typeOffset]):])
	i.writeUint32(arguments[3], 1)
	return errnoSuccess
}

func (i *instance) yieldThread([]uint64) uint64 {
	i.run.stopOnError(i.run.meter.chargeQuantum())
	return errnoSuccess
}
