package connpool

import (
	"testing"
	"time"
)

func TestUnacknowledgedDirectCommitsExpire(t *testing.T) {
	const commitCount, interval = 600, time.Second
	table, direct := new(connectionTable), new(Connection)
	for nonce := range uint64(commitCount) {
		table.addConnection(nonce, direct, time.Duration(nonce)*interval)
	}
	for nonce := range uint64(commitCount) {
		age, isKept := time.Duration(commitCount-nonce)*interval, table.findConnection(nonce, true) == direct
		if isKept && age > 2*connectionEntryLifetime || !isKept && age < connectionEntryLifetime {
			t.Fatalf("a commit of age %v has isKept=%t, expected a lifetime of %v", age, isKept, connectionEntryLifetime)
		}
	}
}
