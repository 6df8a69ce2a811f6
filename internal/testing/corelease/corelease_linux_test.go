package corelease

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func usePool(t *testing.T, list string) {
	t.Setenv("TMPDIR", t.TempDir())
	t.Setenv(poolVariable, list)
}

func TestConcurrentLeasesShareNoCore(t *testing.T) {
	usePool(t, "0,1,2,3,4,5")
	var (
		isLeased [6]atomic.Bool
		holders  sync.WaitGroup
	)
	for _, counts := range slices.Repeat([][2]int{{1, 1}, {2, 2}, {3, 3}, {4, 6}, {100, 6}}, 4) {
		holders.Go(func() {
			lease, err := Acquire(counts[0])
			if err != nil {
				t.Error(err)
				return
			}
			defer lease.Release()
			if len(lease.cores) != counts[1] {
				t.Errorf("Acquire(%d) returned the cores %v, expected %d", counts[0], lease.cores, counts[1])
			}
			for _, core := range lease.cores {
				if isLeased[core].Swap(true) {
					t.Errorf("core %d is in two leases", core)
				}
				defer isLeased[core].Store(false)
			}
			time.Sleep(time.Millisecond) // lets the leases overlap
		})
	}
	holders.Wait()
}

func TestCommandIsConfinedToItsLease(t *testing.T) {
	allowed, err := listAllowedCores()
	if err != nil {
		t.Fatal(err)
	}
	core := fmt.Sprint(allowed[len(allowed)-1])
	usePool(t, core)
	lease, err := Acquire(1)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.Release()
	var output strings.Builder
	command := exec.CommandContext(t.Context(), "grep", "Cpus_allowed_list", "/proc/self/status")
	command.Stdout = &output
	if err := lease.Run(command); err != nil || output.String() != "Cpus_allowed_list:\t"+core+"\n" {
		t.Errorf("the command printed %q with the error %v, expected core %s", output.String(), err, core)
	}
}
