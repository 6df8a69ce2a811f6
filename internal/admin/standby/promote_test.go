package standby

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// These tests call the steps of a promotion, so that a command can stall between two of them.

func TestMain(m *testing.M) { clustertest.Main(m) }

var (
	plannedOptions   = PromotionOptions{Report: func(string) {}}
	unplannedOptions = PromotionOptions{AcceptsLoss: true, Report: func(string) {}}
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T) *Cluster {
	config := session.Config{Addresses: clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 2}).GetAddresses()}
	connected, err := session.Connect(t.Context(), config)
	requireNoError(t, err)
	defer connected.Close()
	sessionServer, err := connected.GetSessionServer(t.Context())
	requireNoError(t, err)
	config.ClusterID = sessionServer.ClusterID
	cluster, err := Connect(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

// startPair returns a primary and its seeded standby, without a running follower.
func startPair(t *testing.T) (primary, standby *Cluster) {
	primary, standby = startCluster(t), startCluster(t)
	requireNoError(t, Initialize(t.Context(), standby, primary, false))
	waitUntilSeeded(t, standby)
	return primary, standby
}

// waitUntilSeeded runs a follower meanwhile.
func waitUntilSeeded(t *testing.T, standby *Cluster) {
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	follower.Go(func() { _ = Follow(ctx, standby, func(string) {}) })
	store := newStore(t, standby)
	for stored := (control{}); stored.Phase != phaseFollowing; time.Sleep(switchPollDelay) {
		var err error
		stored, _, err = store.fetchState(ctx)
		requireNoError(t, err)
	}
}

func requireLayout(t *testing.T, cluster *Cluster) *wire.Layout {
	layout, err := cluster.fetchLayout(t.Context())
	requireNoError(t, err)
	return layout
}

func newStore(t *testing.T, standby *Cluster) controlStore {
	return controlStore{Cluster: standby, pairing: requireLayout(t, standby).ClusterRole.Pairing, owner: standby.DrawRandom() | 1}
}

func requirePromotion(t *testing.T, target *Cluster, options PromotionOptions) {
	t.Helper()
	_, err := Promote(t.Context(), target, options)
	requireNoError(t, err)
}

func TestStalledPromotionUndoesNoChangeOfTheServingCluster(t *testing.T) {
	north, south := startPair(t)
	stalledLayout := requireLayout(t, south)
	requirePromotion(t, south, plannedOptions)
	requirePromotion(t, north, unplannedOptions)
	for !requireLayout(t, south).IsFenced() {
		time.Sleep(switchPollDelay)
	}
	requirePromotion(t, south, unplannedOptions)
	_, err := south.getFeed().PutConsumer(t.Context(), &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: "billing"}})
	requireNoError(t, err)
	expected := readSettings(t, south)

	if _, err := promoteStandby(t.Context(), south, stalledLayout, unplannedOptions); !errors.Is(err, errRoleOutdated) {
		t.Errorf("the stalled promotion returned %v, expected %v", err, errRoleOutdated)
	}
	for key, actual := range readSettings(t, south) {
		if actual != expected[key] {
			t.Errorf("the stalled promotion has changed %q from %q to %q", key, expected[key], actual)
		}
	}
}

func newSwitch(t *testing.T, standby *Cluster) *plannedSwitch {
	return &plannedSwitch{store: newStore(t, standby), layout: requireLayout(t, standby), options: plannedOptions}
}

func TestStalledSwitchDoesNotAdoptALaterHandover(t *testing.T) {
	north, south := startPair(t)
	stalled := newSwitch(t, south)
	confirmed, err := stalled.run(t.Context())
	requireNoError(t, err)
	requireNoError(t, stalled.store.checkHandover(t.Context(), confirmed))
	requirePromotion(t, north, unplannedOptions)
	// A second switch stores its handover, and is cancelled before its fence.
	later := newStore(t, south)
	_, err = later.takeOver(t.Context(), func(_ *txn.Tx, stored *control) error {
		role := requireLayout(t, north).ClusterRole
		stored.Handover = &handover{PauseCount: role.ChangeCount + 1, PrimaryTerm: role.Term, FenceTerm: role.Term + 1}
		return nil
	})
	requireNoError(t, err)

	if _, err := stalled.store.sealStandby(t.Context(), confirmed, plannedOptions.Report); !errors.Is(err, errRoleOutdated) {
		t.Errorf("the stalled switch returned %v, expected %v", err, errRoleOutdated)
	}
}

func TestAcceptedLossExpiresTheConsumersOfAPreparedSwitch(t *testing.T) {
	t.Run("lossless", func(t *testing.T) { acceptLossOfPreparedSwitch(t, true) })
	t.Run("after an interrupted command of version 3", func(t *testing.T) { acceptLossOfPreparedSwitch(t, false) })
}

func acceptLossOfPreparedSwitch(t *testing.T, isLossless bool) {
	north, south := startPair(t)
	_, err := north.getFeed().PutConsumer(t.Context(), &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: "billing"}})
	requireNoError(t, err)
	interrupted := newSwitch(t, south)
	confirmed, err := interrupted.run(t.Context())
	requireNoError(t, err)
	stored, err := interrupted.store.sealStandby(t.Context(), confirmed, plannedOptions.Report)
	requireNoError(t, err)
	_, err = interrupted.store.prepareToServe(t.Context(), stored, plannedOptions.Report)
	requireNoError(t, err)
	requireNoError(t, interrupted.store.editControl(t.Context(), func(_ *txn.Tx, stored *control) error {
		stored.Promotion.IsLossless = isLossless
		return nil
	}))

	requirePromotion(t, south, unplannedOptions)
	if consumers, err := south.getFeed().ListConsumers(t.Context()); err != nil || len(consumers) != 1 || !consumers[0].IsExpired {
		t.Errorf("the consumers are %v with the error %v, expected an expired one", consumers, err)
	}
}

// readSettings returns the values of the objects that prepareToServe writes, by key. It omits the consumers' cursors.
func readSettings(t *testing.T, cluster *Cluster) map[string]string {
	values := map[string]string{}
	requireNoError(t, cluster.runTransaction(t.Context(), func(tx *txn.Tx) error {
		objects, err := tx.GetMany(index.RegistryKey, wire.RetentionKey)
		for _, object := range objects {
			values[object.Key] = string(object.Value)
		}
		table, tableErr := readConsumerTable(tx, keyspace.ConsumerTableKey)
		values[keyspace.ConsumerTableKey] = ""
		for _, consumer := range table.GetConsumers() {
			values[keyspace.ConsumerTableKey] += consumer.Name
		}
		return errors.Join(err, tableErr)
	}))
	return values
}

// A server that is paused for a whole switch has checked the role before it, and commits after it.
func TestStalledServerChangesNothingInAStandby(t *testing.T) {
	north, south := startPair(t)
	definition := &wire.IndexDefinition{Name: "old", Prefix: "event/", Fields: []string{"created:time"}, ExpireAfterSeconds: new(uint32(3600))}
	_, err := north.Engine.CreateIndex(t.Context(), definition, nil)
	requireNoError(t, err)
	requireNoError(t, north.runTransaction(t.Context(), func(tx *txn.Tx) error {
		return tx.Put("event/1", fmt.Appendf(nil, `{"created":%q}`, time.Now().Format(time.RFC3339)))
	}))
	builder := indexbuilder.Builder{Engine: north.Engine, Runtime: north, ShardCount: 2, PageSize: indexbuilder.DefaultPageSize}
	expiring, err := builder.WaitForExpiringIndexes(t.Context())
	requireNoError(t, err)
	switchRoles(t, north, south)

	if deletedCount, err := builder.DeleteExpired(t.Context(), expiring[0], time.Now().Add(2*time.Hour)); deletedCount != 0 || !errors.Is(err, txn.ErrUnavailable) {
		t.Errorf("the sweep returned %d and %v, expected 0 and %v", deletedCount, err, txn.ErrUnavailable)
	}
	request := &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "plates", Prefix: "truck/", Fields: []string{"plate"}}}
	if _, err := indexbuilder.HandleRequest(txn.WaiveMaintenance(t.Context()), north.Engine, 2, wire.BinaryVersion, request); !errors.Is(err, txn.ErrUnavailable) {
		t.Errorf("an application's request for an index returned %v, expected %v", err, txn.ErrUnavailable)
	}
}

// switchRoles leaves primary a standby that no follower has started with.
func switchRoles(t *testing.T, primary, standby *Cluster) {
	follower, err := startReplicator(t.Context(), newStore(t, standby), func(string) {})
	requireNoError(t, err)
	var replication sync.WaitGroup
	defer replication.Wait()
	replication.Go(func() { _ = follower.run(t.Context()) }) // until the switch takes over
	for (&plannedSwitch{store: follower.store, primary: primary}).checkIndexes(t.Context()) != nil {
		time.Sleep(switchPollDelay)
	}
	requirePromotion(t, standby, plannedOptions)
	_, err = primary.followSuccessor(t.Context(), requireLayout(t, primary), requireLayout(t, standby))
	requireNoError(t, err)
}
