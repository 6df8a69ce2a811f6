package connpool

import (
	"testing"
	"time"
)

func TestUnacknowledgedDirectCommitsExpire(t *testing.T) {
	const commitCount, interval = 600, time.Second
	table, direct := new(directCommitTable), new(Connection)
	for nonce := range uint64(commitCount) {
		table.addCommit(nonce, direct, time.Duration(nonce)*interval)
	}
	for nonce := range uint64(commitCount) {
		age, isKept := time.Duration(commitCount-nonce)*interval, table.takeConnection(nonce) == direct
		if isKept && age > 2*directCommitLifetime || !isKept && age < directCommitLifetime {
			t.Fatalf("a commit of age %v has isKept=%t, expected a lifetime of %v", age, isKept, directCommitLifetime)
		}
	}
}
