package controller

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestReplacementDelaySurvivesChangesOfController(t *testing.T) {
	const replaceAfter, term, timeLimit = 8 * time.Second, 5 * time.Second, 30 * time.Second
	bubble.Run(t, func(t *testing.T) {
		f := newFakeCluster(t, 6)
		f.stopServers("s4")
		for startedAt := time.Now(); !f.GetLayout().FindServer(4).Lost; {
			if time.Since(startedAt) >= timeLimit {
				t.Fatalf("s4 is not being replaced after %v, with a delay of %v", timeLimit, replaceAfter)
			}
			config := f.controllers[1].Config
			config.ReplaceAfter = replaceAfter
			ctx, cancel := context.WithTimeout(t.Context(), term)
			New(config).Run(ctx)
			cancel()
		}
	})
}
