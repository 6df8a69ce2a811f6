package history

import (
	"fmt"
	"slices"
)

// list holds the committed operations on one append-only list.
type list struct {
	reads     []listRead
	appenders []node
	longest   listRead
}

type listRead struct {
	reader   node
	elements []ID
}

func (c *checker) checkLists() {
	var lists keyTable[list]
	for _, n := range c.listCommitted() {
		for _, operation := range c.transactions[n].Operations {
			switch operation.Kind {
			case Append:
				l := lists.getOrCreate(operation.Key)
				l.appenders = append(l.appenders, n)
			case ReadList:
				l := lists.getOrCreate(operation.Key)
				read := listRead{n, operation.List}
				l.reads = append(l.reads, read)
				if len(read.elements) > len(l.longest.elements) {
					l.longest = read
				}
			}
		}
	}
	for i, l := range lists.values {
		c.checkList(lists.keys[i], l)
	}
}

func (c *checker) checkList(key string, l *list) {
	c.graph.selectKey(key)
	order, unread, isValid := c.orderAppenders(key, l)
	if !isValid {
		return
	}
	for i := 1; i < len(order); i++ {
		c.graph.addEdge(order[i-1], order[i], writeWrite)
	}
	var lastReaders []node
	for _, read := range l.reads {
		length := len(read.elements)
		if !slices.Equal(read.elements, l.longest.elements[:length]) {
			c.report(LostUpdate, fmt.Sprintf("neither read of list %q is a prefix of the other", key), l.longest.reader, read.reader)
			continue
		}
		if length > 0 {
			c.graph.addEdge(order[length-1], read.reader, writeRead)
		}
		if length < len(order) {
			c.graph.addEdge(read.reader, order[length], readWrite)
		} else {
			lastReaders = append(lastReaders, read.reader)
		}
	}
	if len(order) > 0 {
		for _, appender := range unread {
			c.graph.addEdge(order[len(order)-1], appender, writeWrite)
		}
	}
	c.addEdgesToUnreadAppends(lastReaders, unread)
}

// orderAppenders returns the appenders of the longest read, in order, and the other appenders.
func (c *checker) orderAppenders(key string, l *list) (order, unread []node, isValid bool) {
	wasRead := make(map[node]bool, len(l.appenders))
	for _, appender := range l.appenders {
		wasRead[appender] = false
	}
	for _, element := range l.longest.elements {
		appender, exists := c.nodes[element]
		isDuplicate, isAppender := wasRead[appender]
		if !exists || !isAppender {
			c.report(ImpossibleRead, fmt.Sprintf("list %q held %v, which did not append to it", key, element), l.longest.reader)
			return nil, nil, false
		}
		if isDuplicate {
			c.report(DoubledCommit, fmt.Sprintf("list %q held %v twice", key, element), appender, l.longest.reader)
			return nil, nil, false
		}
		wasRead[appender] = true
		order = append(order, appender)
	}
	unread = slices.DeleteFunc(l.appenders, func(appender node) bool { return wasRead[appender] })
	return order, unread, true
}

// addEdgesToUnreadAppends orders the readers of the longest list before the appends that nobody
// read. Both slices are ascending. A transaction that is in both must be the first of those appends.
func (c *checker) addEdgesToUnreadAppends(readers, appenders []node) {
	if len(readers) == 0 || len(appenders) == 0 {
		return
	}
	hub, kind := noNode, readWrite
	for _, reader := range readers {
		if _, found := slices.BinarySearch(appenders, reader); found {
			hub = reader
		}
	}
	if hub == noNode {
		hub, kind = c.graph.addNodes(1), auxiliary
	}
	for _, reader := range readers {
		c.graph.addEdge(reader, hub, readWrite)
	}
	for _, appender := range appenders {
		c.graph.addEdge(hub, appender, kind)
	}
}
