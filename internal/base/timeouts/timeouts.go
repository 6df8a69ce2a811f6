// Package timeouts has the scale of durations that servers and clients share. Timeouts that must agree, or keep an order
// across packages, are taken from it. The timeouts that follow a link's round trip are in package accrual.
package timeouts

import "time"

const (
	// Tick is the period of a server's timers, and so the shortest timeout.
	Tick = 10 * time.Millisecond
	// Poll is longer than a healthy exchange of messages, a sync included. A party that has heard nothing for this long
	// asks again, and a controller waits this long for the effect of its last change.
	Poll = 50 * time.Millisecond
	// Stall is longer than a failover, or than one TCP retransmission. A step that takes longer has met a fault or an
	// overload, so another party takes it over.
	Stall = 250 * time.Millisecond
	// Settling is how long a change, such as the return of a server or the end of an overload, must last before it is
	// relied on.
	Settling = time.Second
	// Outage is how long a request waits for a server, a leader or a lock. Requests then fail fast.
	Outage = 2 * time.Second
	// Backstop is longer than the waits of one request together. It ends a request whose response never comes.
	Backstop = 5 * time.Second
)
