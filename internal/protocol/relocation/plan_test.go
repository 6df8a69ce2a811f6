package relocation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const shardCount, leaderlessShard = 8, 7

type fakeRoutes struct{}

func (fakeRoutes) FindLeader(shard uint32) uint32 {
	if shard == leaderlessShard {
		return 0
	}
	return 1
}

// movedKey has the directory shard 0. A group below shardCount is on the shard with its number.
var movedKey = findKeyOfShard(0)

func findKeyOfShard(shard uint32) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint("key", number); keyspace.FindShard(key, shardCount) == shard {
			return key
		}
	}
}

// newStoredItem returns the wire.WholeObject of movedKey on shard, with version 9 and one counter.
func newStoredItem(shard uint32, isDeclared bool) *wire.Item {
	stored := &wire.StoredObject{Version: 9, Content: encodeValue("old"), Counters: []*wire.Counter{{Name: "n", Value: 1}}}
	item := &wire.Item{Key: movedKey, Counter: wire.WholeObject}
	if shard != 0 {
		stored.Placement, item.Location = &wire.Placement{Group: uint64(shard), IsDeclared: isDeclared}, wire.EncodeLocation(shard)
	}
	item.Content = wire.Encode(stored)
	return item
}

func encodeValue(value string) []byte { return wire.Encode(&wire.Content{Value: []byte(value)}) }

func describeWrite(write *wire.Write) string {
	var content wire.Content
	wire.MustDecode(write.Content, &content)
	switch relocation := write.Relocation; {
	case relocation == nil && write.Delete:
		return "delete"
	case relocation == nil:
		return "put"
	case relocation.Target != nil:
		return fmt.Sprintf("forward(%d)", *relocation.Target)
	case write.Delete:
		return "unforward"
	default:
		return fmt.Sprintf("install(%s refs=%d version=%d counters=%d)", content.Value, len(content.Refs), relocation.Version, len(relocation.Counters))
	}
}

func describeParts(parts []*wire.Part) string {
	var words []string
	for _, part := range parts {
		words = append(words, fmt.Sprint(part.Shard, ":"))
		for _, read := range part.Reads {
			words = append(words, "read"+strings.ReplaceAll(read.Counter, wire.WholeObject, "(whole)"))
		}
		for _, write := range part.Writes {
			words = append(words, describeWrite(write))
		}
		for range part.Adds {
			words = append(words, "add")
		}
	}
	return strings.Join(words, " ")
}

func TestPlan(t *testing.T) {
	const kept = "install(old refs=0 version=9 counters=1)"
	declare := func(group uint64) *wire.GroupChange {
		return &wire.GroupChange{Key: movedKey, Group: group, IsDeclared: group != 0}
	}
	writing := func(shard uint32, write *wire.Write) *wire.Part {
		write.Key = movedKey
		return &wire.Part{Shard: shard, Writes: []*wire.Write{write}}
	}
	readAndAdd := &wire.Part{Reads: []*wire.Read{{Key: movedKey}}, Adds: []*wire.Add{{Key: movedKey, Counter: "n"}}}
	absent, content := &wire.Item{Key: movedKey, Counter: wire.WholeObject, Absent: true}, encodeValue("new")
	automatic := &wire.GroupChange{Key: movedKey, Group: 2}
	for name, c := range map[string]struct {
		part        *wire.Part
		cachedShard uint32
		change      *wire.GroupChange
		item        *wire.Item
		expected    string
	}{
		"no hint":              {part: readAndAdd, expected: "0: read add"},
		"cached hint":          {part: readAndAdd, cachedShard: 3, expected: "0: 3: read add"},
		"unavailable hint":     {part: readAndAdd, cachedShard: leaderlessShard, expected: "0: read add"},
		"client's hint":        {part: writing(2, &wire.Write{}), cachedShard: 3, expected: "2: put"},
		"delete":               {part: writing(2, &wire.Write{Delete: true}), expected: "0: unforward 2: delete"},
		"move from directory":  {readAndAdd, 0, declare(2), newStoredItem(0, false), "0: read(whole) read forward(2) 2: " + kept + " add"},
		"move between groups":  {&wire.Part{Shard: 5}, 0, declare(2), newStoredItem(1, true), "0: forward(2) 1: read(whole) forward(2) 2: " + kept + " 5:"},
		"move to directory":    {&wire.Part{}, 0, declare(shardCount), newStoredItem(1, true), "0: " + kept + " 1: read(whole) forward(0)"},
		"empty group":          {&wire.Part{Shard: 1}, 0, declare(0), newStoredItem(1, true), "1: read(whole) " + kept},
		"automatic, declared":  {writing(0, &wire.Write{}), 0, automatic, newStoredItem(1, true), "0: 1: put"},
		"creation in a group":  {writing(0, &wire.Write{Content: content}), 0, declare(2), absent, "0: read(whole) forward(2) 2: install(new refs=0 version=0 counters=0)"},
		"group change and put": {writing(1, &wire.Write{Content: content}), 0, declare(1), newStoredItem(1, false), "1: read(whole) install(new refs=0 version=0 counters=1)"},
		"group change and replacement": {
			writing(1, &wire.Write{Content: content, ClearCounters: true}), 0, declare(1), newStoredItem(1, false),
			"1: read(whole) install(new refs=0 version=0 counters=0)",
		},
		"group change and edit": {
			writing(1, &wire.Write{RefEdits: []*wire.RefEdit{{Ref: &wire.Ref{Key: "other"}}}}), 0, declare(1), newStoredItem(1, false),
			"1: read(whole) install(old refs=1 version=0 counters=1)",
		},
	} {
		plan := &Plan{Commit: &wire.Commit{Parts: []*wire.Part{c.part}}, Cache: NewCache(shardCount, 4), Routes: fakeRoutes{}}
		if plan.Cache.RecordShard(movedKey, c.cachedShard); c.change != nil {
			plan.Commit.GroupChanges, plan.Items = []*wire.GroupChange{c.change}, map[string]*wire.Item{movedKey: c.item}
		}
		result, failure := plan.Apply()
		if actual := describeParts(plan.Commit.Parts); failure != nil || actual != c.expected {
			t.Errorf("%s: got %q and failure %v, expected %q", name, actual, failure, c.expected)
		}
		if result.IsChanged && *plan.Commit.RetainingShard != c.part.Shard {
			t.Errorf("%s: the retaining shard is %d, expected the client's, %d", name, *plan.Commit.RetainingShard, c.part.Shard)
		}
	}
}

func TestPlanRefusesTheGroupOfAnAbsentObject(t *testing.T) {
	absent := &wire.Item{Key: movedKey, Counter: wire.WholeObject, Absent: true}
	for _, writes := range [][]*wire.Write{nil, {{Key: movedKey, RefEdits: []*wire.RefEdit{{}}}}} {
		commit := &wire.Commit{Parts: []*wire.Part{{Writes: writes}}, GroupChanges: []*wire.GroupChange{{Key: movedKey, Group: 1}}}
		plan := &Plan{Commit: commit, Cache: NewCache(shardCount, 4), Routes: fakeRoutes{}, Items: map[string]*wire.Item{movedKey: absent}}
		if result, _ := plan.Apply(); result.Absent != absent {
			t.Errorf("with the writes %v, got %+v, expected the absent item", writes, result)
		}
	}
}

func TestPlanRefusesAKeyInTwoParts(t *testing.T) {
	parts := []*wire.Part{{Writes: []*wire.Write{{Key: movedKey}}}, {Shard: 1, Writes: []*wire.Write{{Key: movedKey, Delete: true}}}}
	plan := &Plan{Commit: &wire.Commit{Parts: parts}, Cache: NewCache(shardCount, 4), Routes: fakeRoutes{}}
	if _, failure := plan.Apply(); failure.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("got %q and failure %v, expected CODE_INVALID", describeParts(plan.Commit.Parts), failure)
	}
}

func TestCacheKeepsTheUsedHintsWithinItsCapacity(t *testing.T) {
	const capacity = 16
	cache := NewCache(shardCount, capacity)
	cache.RecordShard(movedKey, 1)
	for index := range 100 * capacity {
		cache.RecordShard(fmt.Sprint(index), 2)
		if shard, _ := cache.FindShard(movedKey); shard != 1 || cache.shards.Len() > 2*capacity {
			t.Fatalf("got shard %d from %d entries, expected 1", shard, cache.shards.Len())
		}
	}
	cache.RecordShard(movedKey, 0)
	if shard, found := cache.FindShard(movedKey); found {
		t.Errorf("an object on its directory shard has the hint %d", shard)
	}
}
