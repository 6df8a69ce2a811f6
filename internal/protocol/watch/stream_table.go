package watch

// streamTable is a leader's targetTable. It also lists each stream's targets, because every new watcher subscribes to
// the directory shards of its keys and leaves most of them at once. That must not cost a visit of their other targets.
type streamTable struct {
	targetTable[*stream]
	targetsByStream map[*stream]map[target]struct{}
}

func (x *streamTable) add(t target, s *stream) {
	if x.targetsByStream == nil {
		x.targetsByStream = map[*stream]map[target]struct{}{}
	}
	if x.targetsByStream[s] == nil {
		x.targetsByStream[s] = map[target]struct{}{}
	}
	x.targetsByStream[s][t] = struct{}{}
	x.targetTable.add(t, s)
}

func (x *streamTable) remove(t target, s *stream) {
	delete(x.targetsByStream[s], t)
	x.targetTable.remove(t, s)
}

func (x *streamTable) removeStream(s *stream) {
	for t := range x.targetsByStream[s] { // the order has no effect
		x.targetTable.remove(t, s)
	}
	delete(x.targetsByStream, s)
}
