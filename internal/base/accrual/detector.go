package accrual

import "time"

const (
	// The timeout is delayFactor times the longest recent delay, from MinTimeout to MaxTimeout, plus two
	// round trips.
	delayFactor = 2
	// MinTimeout is the timeout of a remote process that has always answered promptly.
	MinTimeout = 60 * time.Millisecond
	// MaxTimeout is that of one whose answers have been slow.
	MaxTimeout = 500 * time.Millisecond
	// A probe is late after the timeout divided by lateDivisor.
	lateDivisor = 4
)

// Level is how strongly a remote process is suspected.
type Level uint8

const (
	// Responsive means that no probe is overdue.
	Responsive Level = iota
	// Late means that work which another process can do should go there, and that a second opinion is useful.
	Late
	// Failed means that the timeout has passed, or that the process is late and another observer reports it.
	Failed
)

// Detector judges one remote process.
type Detector struct {
	monitor *Monitor

	hasProbe   bool          // a probe has been sent since the last message arrived
	probedAt   time.Duration // of the first such probe, in the monitor's running time
	isReported bool
	peakDelay  decayingPeak

	roundTrip, roundTripDeviation time.Duration // smoothed as in RFC 6298
	unreportedTimeout             time.Duration // see SetPath
}

// NewDetector returns a detector that has seen no message.
func (m *Monitor) NewDetector() *Detector { return &Detector{monitor: m} }

// SetPath describes a path that may be slow or lossy. roundTrip is its first estimate. A remote process that no other
// observer reports has at least unreportedTimeout, plus two round trips, before it is Failed.
func (d *Detector) SetPath(roundTrip, unreportedTimeout time.Duration) {
	d.roundTrip, d.unreportedTimeout = min(roundTrip, MaxTimeout), unreportedTimeout
}

// RecordProbe records that a message was sent which the remote process answers at once, such as a ping.
func (d *Detector) RecordProbe(now time.Duration) {
	if !d.hasProbe {
		d.hasProbe, d.probedAt = true, d.monitor.GetRunningTime(now)
	}
}

// HasProbe reports whether a probe has been sent since the last message arrived.
func (d *Detector) HasProbe() bool { return d.hasProbe }

// RecordMessage records that any message has arrived from the remote process.
func (d *Detector) RecordMessage(now time.Duration) {
	if d.hasProbe {
		d.monitor.recordDelay(now, d.GetSilence(now)-d.roundTrip, d)
	}
	d.Reset()
}

// Reset forgets the unanswered probe and the report, as after a broken connection. The estimates remain.
func (d *Detector) Reset() { d.hasProbe, d.isReported = false, false }

// RecordReport records that another observer suspects the remote process. The fault may be in that
// observer's link, so the caller must also send a probe, unless HasProbe.
func (d *Detector) RecordReport() { d.isReported = true }

// IsReported reports whether RecordReport was called since the last message arrived.
func (d *Detector) IsReported() bool { return d.isReported }

// RecordRoundTrip records the time from a probe to the answer to that very probe.
func (d *Detector) RecordRoundTrip(sample time.Duration) {
	sample = min(sample, MaxTimeout)
	d.roundTripDeviation += ((sample - d.roundTrip).Abs() - d.roundTripDeviation) / 4
	d.roundTrip += (sample - d.roundTrip) / 8
}

// GetRoundTrip returns the smoothed round trip.
func (d *Detector) GetRoundTrip() time.Duration { return d.roundTrip }

// GetRetransmissionTimeout returns the time within which nearly all probes are answered: the smoothed round
// trip plus four times its deviation.
func (d *Detector) GetRetransmissionTimeout() time.Duration {
	return d.roundTrip + 4*d.roundTripDeviation
}

// GetSilence returns the running time since the unanswered probe was sent. It requires HasProbe.
func (d *Detector) GetSilence(now time.Duration) time.Duration {
	return d.monitor.GetRunningTime(now) - d.probedAt
}

// GetTimeout returns how long a probe must be unanswered for the given level, which is Late or Failed.
func (d *Detector) GetTimeout(now time.Duration, level Level) time.Duration {
	delay := max(d.peakDelay.getDelay(now), d.monitor.commonDelay.getDelay(now))
	timeout := min(max(delayFactor*delay, MinTimeout), MaxTimeout)
	if now < d.monitor.contendedUntil {
		timeout = max(timeout, contendedTimeout)
	}
	if level == Late || d.isReported {
		timeout /= lateDivisor
	} else {
		timeout = max(timeout, d.unreportedTimeout)
	}
	return timeout + 2*d.roundTrip
}

// GetLevel returns the suspicion that has accrued at now.
func (d *Detector) GetLevel(now time.Duration) Level {
	silence := d.GetSilence(now)
	isLate := d.hasProbe && silence > MinTimeout/lateDivisor && silence > d.GetTimeout(now, Late)
	switch {
	case isLate && silence > d.GetTimeout(now, Failed):
		return Failed
	case isLate || d.isReported:
		return Late
	}
	return Responsive
}
