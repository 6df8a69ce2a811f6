package watch

// targetList is a set that can be visited a batch at a time while it changes, in a deterministic order. The zero value is empty.
type targetList struct {
	targets []target
	indexes map[target]int
	// The first unvisitedCount targets have been in the list since startVisit, and in no batch.
	unvisitedCount int
}

func (l *targetList) contains(t target) bool {
	_, found := l.indexes[t]
	return found
}

// add takes a target that l lacks.
func (l *targetList) add(t target) {
	if l.indexes == nil {
		l.indexes = map[target]int{}
	}
	l.indexes[t], l.targets = len(l.targets), append(l.targets, t)
}

func (l *targetList) remove(t target) {
	index, found := l.indexes[t]
	if !found {
		return
	}
	delete(l.indexes, t)
	if index < l.unvisitedCount {
		l.unvisitedCount--
		l.moveTarget(l.unvisitedCount, index)
		index = l.unvisitedCount
	}
	lastIndex := len(l.targets) - 1
	l.moveTarget(lastIndex, index)
	l.targets[lastIndex], l.targets = target{}, l.targets[:lastIndex]
}

func (l *targetList) moveTarget(source, destination int) {
	if source != destination {
		l.targets[destination], l.indexes[l.targets[source]] = l.targets[source], destination
	}
}

func (l *targetList) startVisit() { l.unvisitedCount = len(l.targets) }

// takeBatch returns up to limit unvisited targets. The slice is valid until l changes.
func (l *targetList) takeBatch(limit int) []target {
	end := l.unvisitedCount
	l.unvisitedCount = max(end-limit, 0)
	return l.targets[l.unvisitedCount:end]
}
