package bench

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestPartsWaitForTheLastOneBeforeTheyRun(t *testing.T) {
	options := newTestOptions(startCluster(t), Reassign)
	options.Steps = []string{StepLoad}
	mustExecute(t, options)

	options.Steps, options.StartSignal = []string{StepRun}, "first"
	var endTimes [2]time.Time
	var parts errgroup.Group
	for index := range endTimes {
		options := options
		options.Part = Part{Number: index + 1, Count: len(endTimes)}
		time.Sleep(time.Duration(index) * startSignalLead) // a part that did not wait would end before the next one starts
		parts.Go(func() error {
			_, err := Execute(t.Context(), options)
			endTimes[index] = time.Now()
			return err
		})
	}
	lastStart := time.Now()
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	if elapsed := endTimes[0].Sub(lastStart); elapsed < startSignalLead+options.Duration {
		t.Errorf("part 1 ended %s after part 2 was started, expected at least %s", elapsed, startSignalLead+options.Duration)
	}

	options.Part = Part{Number: 1, Count: len(endTimes)}
	if _, err := Execute(t.Context(), options); err == nil || !strings.Contains(err.Error(), "give each run a new name") {
		t.Errorf("Execute with a used start signal = %v, expected a refusal", err)
	}
}
