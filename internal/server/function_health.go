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

// logHealth logs each change of the reasons for which the server takes no leadership.
func (i *instance) logHealth() {
	current := healthReasons{i.node.IsSlow(), i.node.IsCatchingUp(), i.isDegraded}
	if current != i.loggedHealth {
		i.loggedHealth = current
		delays := i.node.GetHealthDelays()
		i.server.logger.Info("the server's ability to lead has changed",
			"is_slow", current.isSlow, "is_catching_up", current.isCatchingUp, "loads_functions", current.loadsFunctions,
			"nearest_round_trip", delays.NearestRoundTrip, "tick_lag", delays.TickLag, "storage_delay", delays.Storage, "sync_delay", delays.Sync)
	}
}

type healthReasons struct{ isSlow, isCatchingUp, loadsFunctions bool }
