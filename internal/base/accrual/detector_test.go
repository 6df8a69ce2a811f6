package accrual

import (
	"testing"
	"time"
)

const tickInterval = time.Millisecond

// observer is a process that ticks on time.
type observer struct {
	Monitor
	now time.Duration
}

func (o *observer) runFor(duration time.Duration) {
	for range duration / tickInterval {
		o.now += tickInterval
		o.Tick(o.now, tickInterval)
	}
}

func (o *observer) answerAfter(d *Detector, delay time.Duration) {
	d.RecordProbe(o.now)
	o.runFor(delay)
	d.RecordMessage(o.now)
}

// expectDetection leaves a probe unanswered, and checks when d reaches Failed, within a tenth.
func (o *observer) expectDetection(t *testing.T, d *Detector, expected time.Duration) {
	t.Helper()
	start := o.now
	for d.RecordProbe(start); d.GetLevel(o.now) != Failed && o.now < start+time.Minute; {
		o.runFor(tickInterval)
	}
	d.Reset()
	if actual := o.now - start; (actual - expected).Abs() > expected/10 {
		t.Errorf("the failure was detected after %v, expected %v", actual, expected)
	}
}

func TestTimeoutFollowsRecentDelays(t *testing.T) {
	o := &observer{}
	slow, other, prompt := o.NewDetector(), o.NewDetector(), o.NewDetector()
	o.expectDetection(t, slow, MinTimeout)

	o.answerAfter(slow, 100*time.Millisecond)
	o.answerAfter(slow, 100*time.Millisecond)
	o.expectDetection(t, prompt, MinTimeout)
	o.expectDetection(t, slow, 200*time.Millisecond)

	o.answerAfter(other, 80*time.Millisecond)
	o.expectDetection(t, prompt, 160*time.Millisecond)

	o.runFor(2 * DelayMemory)
	o.expectDetection(t, slow, contendedTimeout)
	o.runFor(contentionMemory)
	o.expectDetection(t, slow, MinTimeout)
}

func TestOutageDoesNotLengthenTheTimeout(t *testing.T) {
	o := &observer{}
	d := o.NewDetector()
	o.answerAfter(d, 5*time.Second)
	o.expectDetection(t, d, MinTimeout)
}

func TestLocalStallAccruesNoSuspicion(t *testing.T) {
	o := &observer{}
	d := o.NewDetector()
	o.runFor(tickInterval)
	d.RecordProbe(o.now)
	o.now += time.Minute
	beforeTick := d.GetLevel(o.now)
	o.runFor(tickInterval)
	if afterTick := d.GetLevel(o.now); beforeTick != Responsive || afterTick != Responsive {
		t.Errorf("the level is %d before the next tick and %d after it, expected Responsive", beforeTick, afterTick)
	}
}

func TestReportNeedsALateProbe(t *testing.T) {
	o := &observer{}
	d := o.NewDetector()
	d.RecordReport()
	o.runFor(time.Second)
	if level := d.GetLevel(o.now); level != Late {
		t.Errorf("the level without a probe is %d, expected Late", level)
	}
	o.expectDetection(t, d, MinTimeout/lateDivisor)
}

func TestRetransmissionTimeoutCoversJitter(t *testing.T) {
	d := new(Monitor).NewDetector()
	for range 50 {
		d.RecordRoundTrip(10 * time.Millisecond)
		d.RecordRoundTrip(20 * time.Millisecond)
	}
	if timeout := d.GetRetransmissionTimeout(); timeout <= 20*time.Millisecond || timeout > 40*time.Millisecond {
		t.Errorf("the timeout for round trips of 10 and 20 ms is %v, expected 20 to 40 ms", timeout)
	}
}
