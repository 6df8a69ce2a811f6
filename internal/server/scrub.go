package server

// waitForScrubTurn returns when the scheduler allows reading byteCount bytes of the store, or the instance stops.
func (i *instance) waitForScrubTurn(byteCount int) {
	_ = i.waitForCallback(func(done func()) { i.node.ScheduleScrub(byteCount, done) }) // the caller checks its context
}
