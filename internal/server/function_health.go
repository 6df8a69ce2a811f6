package server

// checkFunctionHealth moves leadership off a server whose calls would wait for a compilation. At most F servers
// do that: leadership transfers by more would only concentrate the load on the rest.
func (i *instance) checkFunctionHealth() {
	isDegraded := i.server.functions.IsLoading() &&
		i.node.CountDegradedPredecessors() < int(i.node.GetLayout().FaultTolerance)
	if isDegraded != i.isDegraded && !i.isDraining.Load() {
		i.isDegraded = isDegraded
		i.node.SetDegraded(isDegraded)
	}
}
