package bench

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// StepRunner performs a load step, any number of run steps and a check step, and counts the commits of all runs.
type StepRunner struct{ acknowledgedCount, unknownCount int64 }

// Execute performs one step with options.
func (r *StepRunner) Execute(ctx context.Context, step string, options Options) (*Report, error) {
	options.Steps = []string{step}
	report, err := Execute(ctx, options)
	if err != nil {
		return nil, err
	}
	if run := report.Run; run != nil {
		if options.Settle { // the commits before the warm-up are in no series
			*r = StepRunner{acknowledgedCount: run.InitialCommits}
		}
		r.acknowledgedCount += report.GetMainSeries().Acknowledged + run.LateCommits
		r.unknownCount += run.UnknownCommits
	}
	return report, ctx.Err()
}

// Verify returns an error if checked, the report of the check step, violates an invariant or has a wrong commit count.
func (r *StepRunner) Verify(checked *Report) error {
	if err := checked.Verify(); err != nil {
		return err
	}
	return fleet.VerifyCommitCount(checked.Check.Tally.DepotCommits, r.acknowledgedCount, r.unknownCount)
}
