package coordinator_test

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/script"
)

func TestScripts(t *testing.T) { script.RunAll(t) }
