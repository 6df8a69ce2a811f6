package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	// applyTimeout is how long a replica may take to reach the digest entry. One that receives a
	// checkpoint instead never applies it.
	applyTimeout = 5 * time.Second
	// repairTimeout is how long the check of a shard waits for the repair of a damaged replica.
	repairTimeout    = 5 * time.Second
	maxListedBuckets = 8
	maxListedItems   = 20
)

var errDamaged = errors.New("its replica is damaged")

// replicaDigest is the digest of one server's replica.
type replicaDigest struct {
	server string
	*wire.Digest
}

// compareReplicas reports how the shard's replicas differ. It fails if some cannot be compared.
func (v *verifier) compareReplicas(ctx context.Context, shard uint32) error {
	var digests []replicaDigest
	var unreachable, damageReports []string
	compare := func(view *clusterView, current leader) (err error) {
		digests, unreachable, err = v.collectDigests(ctx, view, current, nil)
		if errors.Is(err, errDamaged) && !slices.Contains(damageReports, err.Error()) {
			damageReports = append(damageReports, err.Error())
			v.record(func(*Summary) {}, fmt.Sprintf("shard %d: %v; waiting for its repair", shard, err))
		}
		if buckets := findDifferingBuckets(digests); err == nil && len(buckets) > 0 {
			// If the keys cannot be listed, or have been overwritten since, the first result stands.
			listed, _, _ := v.collectDigests(ctx, view, current, buckets[:min(len(buckets), maxListedBuckets)])
			if len(findDifferingBuckets(listed)) > 0 {
				digests = listed
			}
		}
		return err
	}
	err := v.runWithLeader(ctx, shard, compare)
	for deadline := time.Now().Add(repairTimeout); errors.Is(err, errDamaged) && time.Now().Before(deadline); {
		err = v.runWithLeader(ctx, shard, compare)
	}
	if err != nil {
		return err
	}
	findings := describeDifferences(shard, digests)
	v.record(func(s *Summary) {
		s.ReplicaCount += len(digests)
		s.ItemCount += digests[0].ItemCount
		s.DifferingShardCount += min(1, len(findings))
	}, findings...)
	if len(unreachable) > 0 {
		return fmt.Errorf("no answer from %s", strings.Join(unreachable, ", "))
	}
	return nil
}

// collectDigests has the leader log a digest entry, and returns the result of each voter that answers.
func (v *verifier) collectDigests(ctx context.Context, view *clusterView, current leader, listedBuckets []uint32) (digests []replicaDigest, unreachable []string, err error) {
	request := &wire.DigestRequest{Shard: current.replica.Shard, Id: rand.Uint64() | 1, ListedBuckets: listedBuckets}
	if _, err := v.call(ctx, view, current.server, &wire.Request{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{StartDigest: request}}}); err != nil {
		return nil, nil, err
	}
	for _, voter := range current.replica.Configuration.GetVoters() {
		name := view.layout.FindServer(voter.Server).GetName()
		if view.answers[voter.Server].Status == nil {
			unreachable = append(unreachable, name)
			continue
		}
		digest, err := v.waitForDigest(ctx, view, voter.Server, request)
		if err != nil {
			return nil, nil, fmt.Errorf("server %s: %w", name, err)
		}
		digests = append(digests, replicaDigest{name, digest})
	}
	if len(digests) == 0 {
		return nil, nil, errNoLeader
	}
	return digests, unreachable, nil
}

func (v *verifier) waitForDigest(ctx context.Context, view *clusterView, server uint32, request *wire.DigestRequest) (*wire.Digest, error) {
	for startedAt := time.Now(); ; {
		response, err := v.call(ctx, view, server, &wire.Request{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetDigest: request}}})
		switch digest := response.GetAdmin().GetDigest(); {
		case digest.GetIsDamaged():
			return nil, errDamaged
		case err != nil || digest.GetIsComplete():
			return digest, err
		case digest == nil && time.Since(startedAt) > applyTimeout:
			return nil, fmt.Errorf("its replica has not applied the digest entry within %v", applyTimeout)
		}
		if err := sleep(ctx, min(5*time.Millisecond+time.Since(startedAt)/4, time.Second)); err != nil {
			return nil, err
		}
	}
}

func findDifferingBuckets(digests []replicaDigest) (buckets []uint32) {
	if len(digests) == 0 {
		return nil
	}
	for bucket, hash := range digests[0].BucketHashes {
		if slices.ContainsFunc(digests, func(d replicaDigest) bool { return bucket >= len(d.BucketHashes) || d.BucketHashes[bucket] != hash }) {
			buckets = append(buckets, uint32(bucket))
		}
	}
	return buckets
}

// describeDifferences returns one line per difference, or none if the digests are equal.
func describeDifferences(shard uint32, digests []replicaDigest) (findings []string) {
	compare := func(subject string, getValue func(replicaDigest) string) {
		servers := map[string][]string{}
		for _, digest := range digests {
			value := getValue(digest)
			servers[value] = append(servers[value], digest.server)
		}
		if len(servers) > 1 {
			findings = append(findings, fmt.Sprintf("shard %d at index %d: replicas differ in %s: %s", shard, digests[0].Index, subject, formatGroups(servers)))
		}
	}
	compare("the log index", func(d replicaDigest) string { return fmt.Sprint(d.Index) })
	compare("undecided votes or outcome records", func(d replicaDigest) string { return fmt.Sprint(d.StateHash) })
	compare("stored items", func(d replicaDigest) string { return fmt.Sprint(d.BucketHashes) })
	if slices.ContainsFunc(digests, replicaDigest.GetAreItemsTruncated) {
		return findings
	}
	hashes := map[string]map[string]string{} // by item, then by server
	for _, digest := range digests {
		for _, item := range digest.Items {
			subject := describeItem(item)
			if hashes[subject] == nil {
				hashes[subject] = map[string]string{}
			}
			hashes[subject][digest.server] = fmt.Sprint(item.Hash)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(hashes)) {
		if len(findings) < maxListedItems {
			compare(subject, func(d replicaDigest) string { return hashes[subject][d.server] })
		}
	}
	return findings
}

func describeItem(item *wire.ItemDigest) string {
	switch storage.ColumnFamily(item.ColumnFamily) {
	case storage.Bodies:
		return fmt.Sprintf("object %q", item.Key)
	case storage.Counters:
		return fmt.Sprintf("the counters of %q", item.Key)
	default:
		return fmt.Sprintf("outcome record %x", item.Key)
	}
}

// formatGroups lists the servers that agree with each other, the largest group first. Servers is keyed
// by value; the empty value is an absent item.
func formatGroups(servers map[string][]string) string {
	values := slices.Sorted(maps.Keys(servers))
	slices.SortStableFunc(values, func(a, b string) int { return len(servers[b]) - len(servers[a]) })
	var groups []string
	for _, value := range values {
		group := strings.Join(servers[value], ", ")
		if value == "" {
			group += " (absent)"
		}
		groups = append(groups, group)
	}
	return strings.Join(groups, " against ")
}
