package sim

import (
	"slices"
	"time"
)

// pause suspends each of the generator's transaction functions on c after its next statement, for up to duration.
func (c *client) pause(duration time.Duration) {
	c.simulation.tracef("c%d pauses for %v", c.number, duration)
	c.pausedUntil = c.simulation.now + duration
}

func (s *simulation) injectClientPause() {
	drawElement(s.random, s.clients...).pause(s.drawFaultDuration())
}

func (s *simulation) pauseClients(duration time.Duration) {
	for _, c := range s.clients {
		c.pause(duration)
	}
}

// resumeClients ends the pause of each client after a random delay of up to maxDelay.
func (s *simulation) resumeClients(maxDelay time.Duration) {
	for _, c := range s.clients {
		c.pausedUntil = min(c.pausedUntil, s.now+time.Duration(s.random.Int64N(int64(maxDelay))))
		c.wakeSleepers()
	}
}

// Yield implements mixedload.Client. While faults are injected, it sometimes lets a few other transactions pass,
// and waits for the end of the client's pause. The function's next call returns any error of the task.
func (c *caller) Yield() {
	s := c.client.simulation
	if s.isInjectingFaults && s.random.drawBool(s.config.yieldProbability) {
		_ = c.task.sleep(s.random.drawDuration(s.config.getCommitLatency()/4, 8*s.config.getCommitLatency()))
	}
	for s.isInjectingFaults && s.now < c.client.pausedUntil && c.task.Err() == nil {
		_ = c.client.waitForWake(c.task, c.client.pausedUntil)
	}
}

// waitForWake blocks t until end or a call of wakeSleepers, and returns t.Err.
func (c *client) waitForWake(t *task, end time.Duration) error {
	c.sleepers = append(c.sleepers, t)
	err := t.waitUntil(end)
	c.sleepers = slices.DeleteFunc(c.sleepers, func(other *task) bool { return other == t })
	return err
}
