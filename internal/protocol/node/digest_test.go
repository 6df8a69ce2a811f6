package node

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// checkedStore has one file, whose check returns checkErr although all reads succeed.
type checkedStore struct {
	storage.Store
	checkErr error
}

func (s checkedStore) ListFileChecks(storage.KeyRange) ([]storage.FileCheck, error) {
	return []storage.FileCheck{func() (int, error) { return 1, s.checkErr }}, nil
}

func TestDigestReportsDamageThatCachesHide(t *testing.T) {
	for _, checkErr := range []error{nil, storage.ErrUnreadable} {
		s := newTestServer(t)
		layout := &wire.Layout{ClusterId: 1, Version: 1, Servers: []*wire.ServerInfo{{Id: 1}}, Shards: []*wire.ReplicaSet{{Servers: []uint32{1}}}}
		var err error
		s.node, err = New(Config{Server: 1, Incarnation: 1, Layout: layout, Store: checkedStore{s.store, checkErr}, Limits: DefaultLimits(64 << 20)}, s)
		s.requireSuccess(err)
		s.node.Start(s.now)
		s.node.Bootstrap()
		runTicks := func() {
			for range 10 {
				s.node.Tick()
				s.completeWrites()
			}
		}
		request := &wire.DigestRequest{Id: 7}
		if runTicks(); !s.node.StartDigest(request) {
			t.Fatal("the server does not lead its shard")
		}
		runTicks()
		if digest := s.node.GetDigest(request); digest.GetIsDamaged() != (checkErr != nil) || digest.GetIsComplete() != (checkErr == nil) {
			t.Errorf("with a file check that returns %v, the digest is damaged: %t, and complete: %t", checkErr, digest.GetIsDamaged(), digest.GetIsComplete())
		}
	}
}
