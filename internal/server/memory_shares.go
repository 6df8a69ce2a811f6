package server

// memoryShares divides Config.MemoryBytes among the work that clients send. node.DefaultLimits has the shares of the protocol.
// They are upper bounds that are rarely in use together, and the object cache has whatever is not (runtime.go).
type memoryShares struct {
	incomingFrameBytes int // frames of clients that have arrived in part
	slowFrameBytes     int // more of those, from slow senders; one that waits for long has to send its commit again
	outputBytes        int // frames that clients have not received yet
	callBytes          int // each of: the calls in progress with their arguments, and the reads and writes of those that wait
	callCacheBytes     int // the call worker's cached objects
	instanceBytes      int // the instances of functions, outside the heap
	schemaCheckBytes   int // stored values that are being checked against a new schema, without the checks' own memory
	httpBytes          int // each of: HTTP and gRPC requests, their reads, and those of their watches, without the copies
}

func divideMemory(memoryBytes int) memoryShares {
	return memoryShares{
		incomingFrameBytes: max((memoryBytes-128<<20)/8, 8<<20),
		slowFrameBytes:     min(memoryBytes/4, 128<<20),
		outputBytes:        max(memoryBytes/8, maxClientQueueBytes),
		callBytes:          max(memoryBytes/16, 32<<20),
		callCacheBytes:     memoryBytes / 64,
		instanceBytes:      memoryBytes / 4,
		schemaCheckBytes:   memoryBytes / 512,
		httpBytes:          max(memoryBytes/16, 16<<20),
	}
}
