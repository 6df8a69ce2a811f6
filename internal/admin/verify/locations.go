package verify

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// checkLocations checks P1 in a snapshot: an object is off its directory shard if and only if a forwarding record
// there names the object's shard.
func (v *verifier) checkLocations(ctx context.Context) error {
	view, err := v.getView(ctx, time.Time{})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	pairs := newLocationPairs(uint32(len(view.layout.Shards)))
	err = backup.ReadLocations(ctx, v.Session, func(shard int, objects []*wire.SnapshotObject) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, object := range objects {
			pairs.addObject(uint32(shard), object)
		}
		return nil
	})
	if err != nil {
		return err
	}
	findings := pairs.describeUnpaired()
	v.record(func(s *Summary) {
		s.HasCheckedLocations, s.MovedObjectCount, s.MisplacedCount = true, pairs.bodyCount, len(findings)
	}, findings...)
	return nil
}

// locationPairs pairs bodies with forwarding records.
type locationPairs struct {
	shardCount uint32
	bodyCount  int
	items      pairTable
}

const locationCellCount = 1 << 16

func newLocationPairs(shardCount uint32) *locationPairs {
	return &locationPairs{shardCount: shardCount, items: make(pairTable, locationCellCount)}
}

// addObject takes a body or forwarding record that shard stores.
func (p *locationPairs) addObject(shard uint32, object *wire.SnapshotObject) {
	target := strconv.Itoa(int(wire.DecodeLocation(object.ForwardedTo, shard)))
	if object.ForwardedTo != 0 {
		p.items.addItem(object.Key, target, -1)
	} else if shard != keyspace.FindShard(object.Key, p.shardCount) {
		p.items.addItem(object.Key, target, 1)
		p.bodyCount++
	}
}

func (p *locationPairs) describeUnpaired() (findings []string) {
	for _, item := range p.items.listUnpaired() {
		switch {
		case item.sign > 0:
			findings = append(findings, fmt.Sprintf("shard %s has the object %q, but no forwarding record leads there", item.value, item.key))
		case item.sign < 0:
			findings = append(findings, fmt.Sprintf("the forwarding record of %q names shard %s, which lacks the object", item.key, item.value))
		default:
			findings = append(findings, fmt.Sprintf("several objects whose key hashes end in %04x do not match their forwarding records", item.cell))
		}
	}
	return findings
}
