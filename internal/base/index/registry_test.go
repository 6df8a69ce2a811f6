package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newRegistry() Registry {
	registry, _ := DecodeRegistry(nil) // an empty value is valid
	return registry
}

// newVersion2Registry has a ready index, as cluster version 2 has stored it.
func newVersion2Registry(definition *wire.IndexDefinition) Registry {
	registry := newRegistry()
	definition.PartitionCount = DefaultPartitionCount
	registry.LastId, registry.ChangeCount, registry.Records = 1, 1, []*wire.IndexRecord{{Id: 1, Definition: definition}}
	registry.finishWork(func() {})
	return registry
}

// finishWork acts as a builder whose rounds succeed. It calls check for each catalog.
func (r Registry) finishWork(check func()) {
	for r.PublishCatalog(1) {
		check()
		r.InstalledVersion = r.Catalog.Version
		for _, record := range r.Records {
			record.Cursors = nil
		}
	}
}

func (r Registry) describeStatuses() string {
	var descriptions []string
	for _, status := range r.ListStatuses(1) {
		descriptions = append(descriptions, fmt.Sprint(status.Id, " ", status.State.FormatName(), " ", status.Warning != ""))
	}
	return strings.Join(descriptions, ", ")
}

func (r Registry) expectStatuses(t *testing.T, expected string) {
	t.Helper()
	if actual := r.describeStatuses(); actual != expected {
		t.Fatalf("the IDs, states and warnings are %q, expected %q", actual, expected)
	}
}

func TestReplacementKeepsAReadyIndexInEveryCatalog(t *testing.T) {
	definition := &wire.IndexDefinition{Name: "plate", Fields: []string{"plate"}, IsUnique: true}
	registry := newVersion2Registry(definition.CloneVT())
	checkCatalog := func() {
		if !slices.ContainsFunc(MustCompileCatalog(registry.Catalog).ListIndexes(), (*Index).IsReadable) {
			t.Fatalf("the catalog %v has no ready index", registry.Catalog)
		}
		if statuses := registry.describeStatuses(); strings.Contains(statuses, "3 ready") && registry.FindListed(1) != nil {
			t.Fatalf("the statuses are %s while the replaced index is maintained", statuses)
		}
	}
	registry.expectStatuses(t, "1 ready true")

	registry.ReplaceIndex(definition, wire.Version3)
	registry.PublishCatalog(1)
	registry.InstalledVersion, registry.FindRecord(2).Error = registry.Catalog.Version, "a duplicate"
	registry.finishWork(checkCatalog)
	registry.expectStatuses(t, "1 ready true, 2 failed false")

	for range 2 {
		if id, failure := registry.ReplaceIndex(definition, wire.Version3); id != 3 || len(registry.ListDeclared()) != 1 {
			t.Fatalf("the replacement has the ID %d and the failure %v, and a backup would have %v", id, failure, registry.ListDeclared())
		}
	}
	registry.finishWork(checkCatalog)
	registry.ReplaceIndex(definition, wire.Version3)
	registry.expectStatuses(t, "3 ready false")

	registry.ReplaceIndex(&wire.IndexDefinition{Name: "plate", Fields: []string{"vin"}}, wire.Version3)
	registry.DropIndex("plate")
	registry.finishWork(func() {})
	if len(registry.Records)+len(registry.Catalog.Indexes) > 0 {
		t.Errorf("the registry is %v after the drop, expected no index", registry)
	}
}

func TestRestoredExpiryStaysPausedUntilItIsResumed(t *testing.T) {
	registry, stored := newRegistry(), newDefinition()
	stored.PartitionCount = DefaultPartitionCount
	registry.RestoreIndex(stored, newLayout(4))
	registry.finishWork(func() {})
	registry.CreateIndex(newDefinition(), wire.Version3)
	registry.ReplaceIndex(newDefinition("status = done"), wire.Version3)
	registry.finishWork(func() {})
	registry.expectStatuses(t, "2 ready true")
	if AllowsExpiry(registry.FindRecord(2)) {
		t.Error("a declaration or a replacement has resumed the expiry")
	}
	registry.SetExpiryPaused("old", false)
	registry.expectStatuses(t, "2 ready false")
	if !AllowsExpiry(registry.FindRecord(2)) {
		t.Error("the expiry has not resumed")
	}
}

func TestSuccessorOfAnUnfinishedRestoredIndexStaysPaused(t *testing.T) {
	for _, buildError := range []string{"", "a duplicate"} {
		registry, stored := newRegistry(), newDefinition()
		stored.PartitionCount = DefaultPartitionCount
		registry.RestoreIndex(stored, newLayout(4))
		registry.Records[0].Error = buildError
		request := &wire.IndexRequest{Create: newDefinition("status = done"), Replaces: buildError == ""}
		if id, _, failure := registry.ApplyRequest(request, wire.Version3); id != 2 || AllowsExpiry(registry.FindRecord(id)) {
			t.Errorf("with the build error %q, the failure is %v and the records are %v, expected a paused successor", buildError, failure, registry.Records)
		}
	}
}

func TestRequestIsFencedByItsOwnNameAndByUnknownOnes(t *testing.T) {
	registry := newRegistry()
	dropOthers := func(count int) {
		for number := range count {
			registry.ApplyRequest(&wire.IndexRequest{Drop: new(fmt.Sprint("other", number))}, wire.Version3)
		}
	}
	for _, test := range []struct {
		name                  string
		intervene             func()
		isOutdated, isRefused bool // with a version, and without one
	}{
		{"other names", func() { dropOthers(maxNameChanges - 1) }, false, false},
		{"a server of version 2", func() { registry.ChangeCount++; dropOthers(1) }, true, false},
		{"a restore", func() { registry.InvalidateRequests() }, true, false},
		{"a drop", func() { registry.ApplyRequest(&wire.IndexRequest{Drop: new("old")}, wire.Version3) }, true, true},
		{"a forgotten drop", func() {
			registry.ApplyRequest(&wire.IndexRequest{Drop: new("old")}, wire.Version3)
			dropOthers(maxNameChanges)
		}, true, true},
	} {
		registry = newRegistry()
		test.intervene()
		_, _, failure := Registry{registry.CloneVT()}.ApplyRequest(&wire.IndexRequest{Create: newDefinition(), RequiresUndroppedName: true}, wire.Version3)
		_, isOutdated, _ := registry.ApplyRequest(&wire.IndexRequest{Create: newDefinition(), ExpectedChangeCount: new(uint64(0))}, wire.Version3)
		if isOutdated != test.isOutdated || (failure != nil) != test.isRefused || len(registry.NameChanges) > maxNameChanges {
			t.Errorf("after %s, isOutdated is %t and the failure without a version %v, expected %+v", test.name, isOutdated, failure, test)
		}
	}
}

func newLayout(shardCount int) *wire.Layout {
	return &wire.Layout{ClusterVersion: wire.Version3, Shards: make([]*wire.ReplicaSet, shardCount)}
}
