package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

const (
	idiomCompareAndSwap = "compare-and-swap"
	// etcdMaxOperations is etcd's default limit per transaction.
	etcdMaxOperations = 128
)

type etcdPeer struct {
	processGroup
	settings *settings
	clients  []*clientv3.Client // one per member
}

func startEtcd(ctx context.Context, settings *settings, directory string) (system, error) {
	e := &etcdPeer{processGroup: processGroup{cpus: settings.serverCPUs, directory: directory, stopSignal: syscall.SIGKILL}, settings: settings}
	return startPeer(ctx, settings, e)
}

func (e *etcdPeer) formatURL(portOffset int) string {
	return fmt.Sprintf("http://127.0.0.1:%d", e.settings.basePort+portOffset)
}

func (e *etcdPeer) startMembers(ctx context.Context) error {
	var members []string
	for member := range memberCount {
		members = append(members, fmt.Sprintf("m%d=%s", member, e.formatURL(memberCount+member)))
	}
	for member := range memberCount {
		name, clientURL, peerURL := fmt.Sprint("m", member), e.formatURL(member), e.formatURL(memberCount+member)
		err := e.startServer("env", "GOGC=400", e.settings.etcdProgram, "--name", name, "--data-dir", name,
			"--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes", strconv.Itoa(8<<30), "--backend-batch-limit", "1000", "--log-level", "error")
		if err != nil {
			return err
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		e.clients = append(e.clients, client)
	}
	for _, client := range e.clients {
		if err := retryUntilSuccess(ctx, func(ctx context.Context) error { _, err := client.Get(ctx, "ready"); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (e *etcdPeer) stopServers() {
	for _, client := range e.clients {
		_ = client.Close() // nothing is in flight
	}
	e.processGroup.stopServers()
}

func formatEtcdKey(id int64) string { return strconv.FormatInt(id, 10) }

func (e *etcdPeer) loadFleet(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	size := e.settings.fleet
	for start := int64(0); start < size.CountObjects(); start += etcdMaxOperations {
		group.Go(func() error {
			var puts []clientv3.Op
			for id := start; id < min(start+etcdMaxOperations, size.CountObjects()); id++ {
				object := size.GetObject(id)
				puts = append(puts, clientv3.OpPut(formatEtcdKey(id), string(fleet.NewValue(object.Kind, size.GetInitialField(object)))))
			}
			_, err := e.clients[0].Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
	return group.Wait()
}

func (e *etcdPeer) tallyFleet(ctx context.Context) (tally fleet.Tally, err error) {
	response, err := e.clients[0].Get(ctx, "0", clientv3.WithFromKey())
	if err != nil {
		return tally, err
	}
	for _, entry := range response.Kvs {
		id, err := strconv.ParseInt(string(entry.Key), 10, 64)
		if err != nil {
			return tally, err
		}
		field, err := fleet.ParseField(entry.Value)
		if err != nil {
			return tally, err
		}
		tally.AddObject(e.settings.fleet.GetObject(id), field)
	}
	return tally, nil
}

func (e *etcdPeer) openSession(_ context.Context, worker int, _ string) (session, error) {
	return &etcdSession{client: e.clients[worker%memberCount], fleet: e.settings.fleet, entries: map[string]*mvccpb.KeyValue{}}, nil
}

// etcdSession reads from its member without a quorum round. That is safe because the commit
// compares the revision of every key read. A failed commit returns fresh values, so a retry is
// normally a single request.
type etcdSession struct {
	client  *clientv3.Client
	fleet   fleet.Fleet
	entries map[string]*mvccpb.KeyValue // read for the current transaction
}

func (s *etcdSession) close() {}

func (s *etcdSession) attemptReassignment(ctx context.Context, choice fleet.Reassignment) error {
	shipmentKey := formatEtcdKey(s.fleet.GetID(fleet.Object{Kind: fleet.Shipment, Index: choice.Shipment}))
	if err := s.readMissing(ctx, shipmentKey); err != nil {
		return err
	}
	objects, err := s.fleet.ListObjects(choice, s.entries[shipmentKey].Value)
	if err != nil {
		return err
	}
	var keys [4]string
	for index, object := range objects {
		keys[index] = formatEtcdKey(s.fleet.GetID(object))
	}
	if err := s.readMissing(ctx, keys[:]...); err != nil {
		return err
	}
	return s.commit(ctx, objects, keys)
}

func (s *etcdSession) commit(ctx context.Context, objects [4]fleet.Object, keys [4]string) error {
	var values [4][]byte
	for index, key := range keys {
		values[index] = s.entries[key].Value
	}
	values, err := fleet.Apply(objects, values)
	if err != nil {
		return err
	}
	var unchanged []clientv3.Cmp
	var puts, gets []clientv3.Op
	for index, key := range keys {
		unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(key), "=", s.entries[key].ModRevision))
		puts, gets = append(puts, clientv3.OpPut(key, string(values[index]))), append(gets, clientv3.OpGet(key))
	}
	clear(s.entries)
	response, err := s.client.Txn(ctx).If(unchanged...).Then(puts...).Else(gets...).Commit()
	if err != nil || response.Succeeded {
		return err
	}
	s.storeEntries(response)
	return errConflict
}

func (s *etcdSession) readMissing(ctx context.Context, keys ...string) error {
	var gets []clientv3.Op
	for _, key := range keys {
		if s.entries[key] == nil {
			gets = append(gets, clientv3.OpGet(key, clientv3.WithSerializable()))
		}
	}
	if gets == nil {
		return nil
	}
	response, err := s.client.Txn(ctx).Then(gets...).Commit()
	if err != nil {
		return err
	}
	s.storeEntries(response)
	for _, key := range keys {
		if s.entries[key] == nil {
			return errConflict // the member has not applied the load yet
		}
	}
	return nil
}

func (s *etcdSession) storeEntries(response *clientv3.TxnResponse) {
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().Kvs {
			s.entries[string(entry.Key)] = entry
		}
	}
}
