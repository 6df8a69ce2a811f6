package history

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// register holds the committed operations on one key.
type register struct {
	reads     []registerRead
	writes    []registerWrite
	hasDelete bool
	// pendingDeletes are the attempts with no outcome that may have deleted the key. No read can name them.
	pendingDeletes []pendingDelete
}

// pendingDelete bounds the time in which the absence that an attempt may have caused can be read.
type pendingDelete struct {
	startTime, replacedTime time.Duration
}

type registerRead struct {
	reader node
	writer ID
}

type registerWrite struct {
	writer   node
	previous ID // the version that the writer read, or AnyAbsent
	isBlind  bool
	isDelete bool
}

// version is one state of a register.
type version struct {
	writer   node // noNode for the initial version
	isAbsent bool
	next     *version // the version whose writer read this one
}

func (c *checker) checkRegisters() {
	var registers keyTable[register]
	var scanners []node
	versionsRead := map[string]ID{}
	for _, n := range c.listCommitted() {
		if len(versionsRead) > 64 {
			versionsRead = map[string]ID{} // clearing a large map takes time proportional to its capacity
		}
		clear(versionsRead)
		var scannedPrefixes []string
		for _, operation := range c.transactions[n].Operations {
			switch operation.Kind {
			case Read:
				versionsRead[operation.Key] = operation.Writer
				r := registers.getOrCreate(operation.Key)
				r.reads = append(r.reads, registerRead{n, operation.Writer})
			case Write, Delete:
				previous, wasRead := versionsRead[operation.Key]
				if !wasRead && slices.ContainsFunc(scannedPrefixes, func(prefix string) bool { return strings.HasPrefix(operation.Key, prefix) }) {
					previous, wasRead = AnyAbsent, true
				}
				r := registers.getOrCreate(operation.Key)
				r.writes = append(r.writes, registerWrite{n, previous, !wasRead, operation.Kind == Delete})
				r.hasDelete = r.hasDelete || operation.Kind == Delete
			case Scan:
				scanners, scannedPrefixes = append(scanners, n), append(scannedPrefixes, operation.Key)
			}
		}
	}
	c.markPendingDeletes(&registers)
	c.expandScans(slices.Compact(scanners), &registers)
	for i, r := range registers.values {
		c.checkRegister(registers.keys[i], r)
	}
}

func (c *checker) markPendingDeletes(registers *keyTable[register]) {
	for _, t := range c.transactions {
		for index, operation := range t.Operations {
			if t.status == pending && operation.Kind == Delete {
				r := registers.getOrCreate(operation.Key)
				r.pendingDeletes = append(r.pendingDeletes, pendingDelete{t.StartTime, c.findReplacedTime(r, operation.Key, t.Operations[:index])})
			}
		}
	}
}

// findReplacedTime returns when a write that must follow a deletion of key was first acknowledged, or never. operations
// precede the deletion in its attempt. If they read a version, the deletion is its direct successor or has aborted.
func (c *checker) findReplacedTime(r *register, key string, operations []Operation) time.Duration {
	replacedTime := never
	for _, read := range r.writes {
		isRead := func(o Operation) bool {
			return o.Kind == Read && o.Key == key && o.Writer == c.transactions[read.writer].ID
		}
		if !slices.ContainsFunc(operations, isRead) {
			continue
		}
		for _, later := range r.writes {
			if c.precedes(read.writer, later.writer) {
				replacedTime = min(replacedTime, c.transactions[later.writer].endTime)
			}
		}
	}
	return replacedTime
}

// mayHaveReadPendingDelete reports whether reader's read of writer has no known order, because it is
// of an absence that an attempt with no outcome may have caused while reader ran.
func (c *checker) mayHaveReadPendingDelete(r *register, reader node, writer ID) bool {
	return writer == AnyAbsent && slices.ContainsFunc(r.pendingDeletes, func(deletion pendingDelete) bool {
		return c.transactions[reader].endTime >= deletion.startTime && c.transactions[reader].StartTime <= deletion.replacedTime
	})
}

// expandScans adds a read of AnyAbsent for each register that a scan covered and did not return.
func (c *checker) expandScans(scanners []node, registers *keyTable[register]) {
	keys := slices.Sorted(slices.Values(registers.keys))
	for _, n := range scanners {
		operations := c.transactions[n].Operations
		returned := map[string]bool{}
		for _, operation := range operations {
			returned[operation.Key] = returned[operation.Key] || operation.Kind == Read
		}
		for _, operation := range operations {
			if operation.Kind != Scan {
				continue
			}
			for i := sort.SearchStrings(keys, operation.Key); i < len(keys) && strings.HasPrefix(keys[i], operation.Key); i++ {
				if r := registers.byKey[keys[i]]; !returned[keys[i]] {
					r.reads = append(r.reads, registerRead{n, AnyAbsent})
				}
			}
		}
	}
}

func (c *checker) checkRegister(key string, r *register) {
	c.graph.selectKey(key)
	versions, unordered := c.orderVersions(key, r)
	laterWriters := c.newStartIndex(unordered)
	var absences *absenceIndex
	if r.hasDelete && len(unordered) == 0 {
		absences = c.newAbsenceIndex(versions[Initial])
	}
	for _, read := range r.reads {
		v := versions[read.writer]
		switch {
		case c.mayHaveReadPendingDelete(r, read.reader, read.writer):
		case v != nil:
			c.addReadEdges(read.reader, v, v)
			c.addEdgesToLaterWriters(read.reader, v, laterWriters)
		case read.writer != AnyAbsent:
			c.report(ImpossibleRead, fmt.Sprintf("%q held a value of %v, which did not write it", key, read.writer), read.reader)
		case absences != nil:
			c.checkAbsentRead(key, read.reader, absences)
		}
	}
}

// orderVersions links each version to its successor. It returns the writers whose predecessor is unknown.
func (c *checker) orderVersions(key string, r *register) (versions map[ID]*version, unordered []node) {
	versions = make(map[ID]*version, len(r.writes)+2)
	versions[Initial] = &version{writer: noNode, isAbsent: true}
	if !r.hasDelete {
		versions[AnyAbsent] = versions[Initial]
	}
	for _, write := range r.writes {
		versions[c.transactions[write.writer].ID] = &version{writer: write.writer, isAbsent: write.isDelete}
	}
	for _, write := range r.writes {
		previous := versions[write.previous]
		switch {
		case write.isBlind || previous == nil || c.mayHaveReadPendingDelete(r, write.writer, write.previous):
			unordered = append(unordered, write.writer)
		case previous.next == nil:
			previous.next = versions[c.transactions[write.writer].ID]
		default:
			kind, other := LostUpdate, previous.next.writer
			if c.precedes(other, write.writer) || c.precedes(write.writer, other) {
				kind = LostCommit
			}
			c.report(kind, fmt.Sprintf("two transactions replaced version %v of %q", write.previous, key), other, write.writer)
		}
	}
	return versions, unordered
}

// addReadEdges orders reader, which read one of the versions from first to last.
func (c *checker) addReadEdges(reader node, first, last *version) {
	if first.writer == reader {
		c.report(ImpossibleRead, "a transaction read its own write before it wrote it", reader)
	} else if first.writer != noNode {
		c.graph.addEdge(first.writer, reader, writeRead)
	}
	if last.next != nil {
		c.graph.addEdge(reader, last.next.writer, readWrite)
	}
}

// addEdgesToLaterWriters orders reader before the blind writes that started after v was acknowledged.
func (c *checker) addEdgesToLaterWriters(reader node, v *version, writers *startIndex) {
	endTime := -never
	if v.writer != noNode {
		endTime = c.transactions[v.writer].endTime
	}
	if later := writers.findStartedAfter(endTime); later != noNode {
		c.graph.addEdge(reader, later, readWrite)
	}
}

// absenceIndex lists the absent versions of a register whose version order is total.
type absenceIndex struct {
	versions []*version
	// Ascending bounds on the lifetime of each version.
	earliestStart, latestEnd []time.Duration
}

func (c *checker) newAbsenceIndex(initial *version) *absenceIndex {
	index := &absenceIndex{}
	start := -never
	for v := initial; v != nil; v = v.next {
		if v.writer != noNode {
			start = max(start, c.transactions[v.writer].StartTime)
		}
		if v.isAbsent {
			index.versions = append(index.versions, v)
			index.earliestStart = append(index.earliestStart, start)
		}
	}
	index.latestEnd = make([]time.Duration, len(index.versions))
	end := never
	for i, v := range slices.Backward(index.versions) {
		if v.next != nil {
			end = min(end, c.transactions[v.next.writer].endTime)
		}
		index.latestEnd[i] = end
	}
	return index
}

// checkAbsentRead orders reader relative to the absent versions that may have been current while it ran.
func (c *checker) checkAbsentRead(key string, reader node, index *absenceIndex) {
	t := c.transactions[reader]
	count := len(index.versions)
	first := sort.Search(count, func(i int) bool { return index.latestEnd[i] >= t.StartTime })
	last := sort.Search(count, func(i int) bool { return index.earliestStart[i] > t.endTime }) - 1
	if first <= last {
		c.addReadEdges(reader, index.versions[first], index.versions[last])
		return
	}
	c.report(classifyMissedWrite(t), fmt.Sprintf("%q was read as absent while it existed", key), index.versions[last].next.writer, reader)
}

func classifyMissedWrite(reader transaction) ViolationKind {
	if reader.IsFinal {
		return LostCommit
	}
	return StaleRead
}
