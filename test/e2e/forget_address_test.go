package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// After the power cut shard 0 has no leader, so the layout cannot record the new addresses.
func TestForgetWorksOnServersAtAddressesThatTheLayoutLacks(t *testing.T) {
	addresses := reserveAddresses(t, 8)
	servers := startClusterAt(t, addresses[:5])
	expectSuccess(t, "put", "key", "value", servers.formatAddressFlag())
	servers.kill()
	survivors := servers[:3]
	for index, server := range survivors {
		server.address = addresses[5+index]
		server.start(t, "--join", strings.Join(addresses[5:], ","))
	}
	waitForForget := func(name, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			stdout, stderr, err := runCommand(t, "cluster", "forget", name, survivors[:1].formatAddressFlag())
			if !strings.Contains(stdout+stderr, expected) {
				return fmt.Errorf("forget %s returned %w and printed %q and %q, expected %q", name, err, stdout, stderr, expected)
			}
			return nil
		})
	}
	waitForForget("s1", "server s1 is running at "+survivors[0].address)
	waitForForget("s4", "forgot")
	waitForForget("s5", "forgot")
	waitUntil(t, func() error {
		if stdout, stderr, err := runCommand(t, "get", "key", survivors.formatAddressFlag()); stdout != "value\n" {
			return fmt.Errorf("get returned %w and printed %q and %q", err, stdout, stderr)
		}
		return nil
	})
}
