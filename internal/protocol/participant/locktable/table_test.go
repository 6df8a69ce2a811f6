package locktable

import (
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

type (
	testOwner    = Owner[*wire.Part, struct{}]
	testTable    = Table[*wire.Part, struct{}]
	testConflict = Conflict[*wire.Part, struct{}]
)

const committedVersion = 1

// partShape is what a part does to the object "k".
type partShape struct {
	readVersion                   uint64 // 0: it does not read the body
	writeMode                     Mode   // ReadBody: it does not write
	readsCounter, adds, scansKeys bool
}

func (s partShape) buildPart() *wire.Part {
	part := &wire.Part{}
	if s.readVersion != 0 {
		part.Reads = append(part.Reads, &wire.Read{Key: "k", Version: s.readVersion})
	}
	if s.readsCounter {
		part.Reads = append(part.Reads, &wire.Read{Key: "k", Counter: "a"})
	}
	if s.writeMode != ReadBody {
		part.Writes = []*wire.Write{{Key: "k", Delete: s.writeMode == DeleteObject}}
	}
	if s.adds {
		part.Adds = []*wire.Add{{Key: "k", Counter: "a"}}
	}
	if s.scansKeys {
		part.Ranges = []*wire.RangeRead{{Start: "j", End: "l"}}
	}
	return part
}

func (s partShape) listAccesses() (accesses []Access) {
	if s.readVersion != 0 || s.scansKeys || s.writeMode != ReadBody {
		accesses = append(accesses, Access{Mode: s.writeMode})
	}
	if s.readsCounter {
		accesses = append(accesses, Access{ReadCounter, "a"})
	}
	if s.adds {
		accesses = append(accesses, Access{AddToCounter, "a"})
	}
	return accesses
}

func (s partShape) conflictsWith(other partShape) bool {
	return slices.ContainsFunc(s.listAccesses(), func(access Access) bool {
		return slices.ContainsFunc(other.listAccesses(), access.ConflictsWith)
	})
}

func getVersion(position int) uint64 { return committedVersion + 1 + uint64(position) }

// listShapes returns every part that can pass validation after votes.
func listShapes(votes []partShape) (shapes []partShape) {
	versions := []uint64{0, committedVersion}
	for position, vote := range votes {
		if vote.writeMode != ReadBody {
			versions = append(versions, getVersion(position))
		}
	}
	for _, version := range versions {
		for _, mode := range []Mode{ReadBody, WriteBody, DeleteObject} {
			for flags := range 8 {
				shapes = append(shapes, partShape{version, mode, flags&1 != 0, flags&2 != 0, flags&4 != 0})
			}
		}
	}
	return shapes[1:] // the first is empty
}

func newTestTable() *testTable {
	return new(NewTable(new(Pool[*wire.Part, struct{}])))
}

func enqueueShape(table *testTable, shape partShape, priority uint64) *testOwner {
	owner := table.NewOwner(priority, priority)
	owner.Data = shape.buildPart()
	table.Enqueue(owner, owner.Data)
	return owner
}

func findConflicts(table *testTable, requester *testOwner, hasOtherShards bool) *testConflict {
	found := &testConflict{Requester: requester, HasOtherShards: hasOtherShards}
	table.FindConflicts(found, requester.Data)
	return found
}

// checkRequest reports whether shape may vote after votes, and checks that against the package's invariant.
func checkRequest(t *testing.T, votes []partShape, shape partShape) (isGranted bool) {
	table := newTestTable()
	var owners []*testOwner
	for position, vote := range votes {
		owners = append(owners, enqueueShape(table, vote, 1))
		owners[position].VoteIndex, owners[position].Version = 100+getVersion(position), getVersion(position)
	}
	requester := enqueueShape(table, shape, 2)
	isGranted = findConflicts(table, requester, false).Blocker == nil
	hasDependency := shape.readVersion != 0 && table.Find("k").FindDependency(requester) != nil
	predecessorIndex := shape.readVersion
	for position, vote := range slices.Backward(votes) {
		if hasDependency && getVersion(position) == predecessorIndex {
			predecessorIndex = vote.readVersion
			vote.readVersion, vote.writeMode, vote.readsCounter = 0, ReadBody, false // the requester follows these
		}
		if isGranted && vote.conflictsWith(shape) {
			t.Fatalf("%+v may vote, although it conflicts with vote %d of %+v", shape, position, votes)
		}
	}
	if !isGranted && !slices.ContainsFunc(votes, shape.conflictsWith) {
		t.Fatalf("%+v is blocked, although it conflicts with none of %+v", shape, votes)
	}
	for _, owner := range append(owners, requester) {
		table.Release(owner)
		table.Close(owner)
	}
	if table.Len() != 0 || len(table.rangeOwners) != 0 {
		t.Fatalf("the table is not empty after releasing %+v and %+v", votes, shape)
	}
	return isGranted
}

func TestEverySequenceOfFourVotesIsSerializable(t *testing.T) {
	requestCount, dependentCount := 0, 0
	var extend func(votes []partShape)
	extend = func(votes []partShape) {
		for _, shape := range listShapes(votes) {
			requestCount++
			if !checkRequest(t, votes, shape) {
				continue
			}
			if shape.readVersion > committedVersion {
				dependentCount++
			}
			if len(votes) < 3 {
				extend(append(votes, shape))
			}
		}
	}
	extend(nil)
	t.Logf("%d requests, %d dependent votes", requestCount, dependentCount)
	if dependentCount == 0 {
		t.Error("no dependent vote was granted")
	}
}

func TestOnlyYoungerRequesterWithOtherShardsDies(t *testing.T) {
	const blockerPriority = 2
	for _, priority := range []uint64{1, 3} {
		for _, hasOtherShards := range []bool{false, true} {
			for _, voteIndex := range []uint64{0, 5} {
				table := newTestTable()
				blocker := enqueueShape(table, partShape{writeMode: WriteBody}, blockerPriority)
				blocker.VoteIndex, blocker.Version = voteIndex, voteIndex
				found := findConflicts(table, enqueueShape(table, partShape{writeMode: WriteBody}, priority), hasOtherShards)
				if found.Blocker != blocker || found.MustDie != (hasOtherShards && priority > blockerPriority) {
					t.Errorf("priority %d, blocker's vote index %d: got %+v", priority, voteIndex, found)
				}
			}
		}
	}
}

func TestNoVoteDependsOnAbortingVote(t *testing.T) {
	table := newTestTable()
	writer := enqueueShape(table, partShape{writeMode: WriteBody}, 1)
	writer.VoteIndex, writer.Version, writer.IsAborting = 3, 5, true
	found := findConflicts(table, enqueueShape(table, partShape{readVersion: 5, writeMode: WriteBody}, 2), true)
	if found.Blocker != writer || found.MustDie {
		t.Errorf("got %+v, expected a wait for the writer", found)
	}
}

func TestVoteOverwritesOnlyWhatItsDependenciesHaveRead(t *testing.T) {
	const preparedVersion = 5
	for _, readsPreparedWrite := range []bool{false, true} {
		table := newTestTable()
		enqueuePart := func(part *wire.Part, priority uint64) *testOwner {
			owner := table.NewOwner(priority, priority)
			owner.Data = part
			table.Enqueue(owner, part)
			return owner
		}
		reader := enqueuePart(&wire.Part{Reads: []*wire.Read{{Key: "truck"}}, Writes: []*wire.Write{{Key: "depot"}}}, 1)
		reader.VoteIndex, reader.Version = 3, preparedVersion
		part := &wire.Part{Writes: []*wire.Write{{Key: "truck"}}}
		if readsPreparedWrite {
			part.Reads = []*wire.Read{{Key: "depot", Version: preparedVersion}}
		}
		if found := findConflicts(table, enqueuePart(part, 2), true); (found.Blocker == nil) != readsPreparedWrite {
			t.Errorf("got blocker %v if readsPreparedWrite is %v", found.Blocker, readsPreparedWrite)
		}
	}
}

func TestBatchWaitsForEarlierBatchAndForOlderTransaction(t *testing.T) {
	for _, blockerPriority := range []uint64{1, wire.NewQueuePriority(100)} {
		table, shape := newTestTable(), partShape{writeMode: WriteBody}
		blocker := enqueueShape(table, shape, blockerPriority)
		blocker.VoteIndex, blocker.Version = 5, 5
		if found := findConflicts(table, enqueueShape(table, shape, wire.NewQueuePriority(101)), true); found.Blocker != blocker || found.MustDie {
			t.Errorf("got %+v, expected a wait for the vote with priority %d", found, blockerPriority)
		}
	}
}
