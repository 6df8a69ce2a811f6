package view

import (
	"errors"
	"flag"
	"slices"
	"testing"
)

var isLarge = flag.Bool("large", false, "let more than one writer have several shards")

func exploreWriteSets(steps []Step, isExhaustive bool) (stateCount int, err error) {
	allKeys := X | Y | Z
	if len(steps) <= 2 { // longer readers have too many states with W
		allKeys |= W
	}
	for first := X; first <= allKeys; first++ {
		for second := first; second <= allKeys; second++ {
			for third := second; third <= allKeys; third++ {
				writeSets := [writerCount]Keys{first, second, third}
				if !isExhaustive && len(slices.DeleteFunc(slices.Clone(writeSets[:]), isOnSeveralShards)) < writerCount-1 {
					continue
				}
				count, err := ExploreReads(steps, writeSets)
				if stateCount += count; err != nil {
					return stateCount, err
				}
			}
		}
	}
	return stateCount, nil
}

func expectResult(t *testing.T, name string, expected error, explore func() (int, error)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		stateCount, err := explore()
		if t.Logf("%d states; %v", stateCount, err); !errors.Is(err, expected) {
			t.Errorf("the result is %v, expected %v", err, expected)
		}
	})
}

func TestReadOnlyResults(t *testing.T) {
	buildRequest := func(kind StepKind, keys Keys) []Step { return []Step{{Arrive, keys}, {kind, keys}} }
	readLocal, readRemote := buildRequest(ReadCommitted, X|Y), buildRequest(ReadCommitted, Z)
	validateLocal, validateRemote := buildRequest(Validate, X|Y), buildRequest(Validate, Z)
	readPrepared, readSettled, awaitCommit := []Step{{ReadPrepared, X | Y}}, []Step{{ReadSettled, X | Y}}, []Step{{AwaitCommit, X | Y}}
	mark, extend := []Step{{Mark, Z}}, slices.Concat(readRemote, validateRemote, []Step{{CheckMarker, Z}})
	for expected, readers := range map[error]map[string][]Step{
		nil: {
			"V1":                      slices.Concat(readLocal, readRemote, validateLocal, validateRemote),
			"V4":                      slices.Concat(mark, readLocal, validateLocal, extend),
			"V4 with V3":              slices.Concat(mark, readSettled, awaitCommit, extend),
			"V3":                      slices.Concat(readSettled, awaitCommit),
			"V1 with V3 on one shard": slices.Concat(readRemote, readSettled, awaitCommit, validateRemote),
			"C2 on several shards":    slices.Concat(readPrepared, readRemote, awaitCommit, validateRemote, validateLocal),
		},
		ErrSerializability: {
			"V1 validates before the last reread":    slices.Concat(readLocal, validateLocal, readRemote, validateRemote),
			"V1 reads another shard after the copy":  slices.Concat(readSettled, awaitCommit, readRemote, validateRemote),
			"V1 validates before the copy":           slices.Concat(readRemote, validateRemote, readSettled, awaitCommit),
			"V2 reruns on the shared cache":          slices.Concat(readLocal, validateLocal, []Step{{ReadCache, X}}),
			"V4 marks after the refresh":             slices.Concat(readLocal, validateLocal, mark, extend),
			"V3 waits only for earlier votes":        readLocal,
			"V3 copies a write on several shards":    slices.Concat(readPrepared, awaitCommit),
			"V3 ignores dependencies":                slices.Concat([]Step{{ReadSingleShard, X | Y}}, awaitCommit),
			"V3 answers before the commit":           readSettled,
			"C2 validates before the writers commit": slices.Concat(readPrepared, readRemote, validateRemote, awaitCommit, validateLocal),
		},
	} {
		for name, steps := range readers {
			expectResult(t, name, expected, func() (int, error) { return exploreWriteSets(steps, *isLarge || expected != nil) })
		}
	}
}

func TestSharedLocks(t *testing.T) {
	for name, test := range map[string]struct {
		bugs     LockBugs
		expected error
	}{
		"rules":                          {},
		"locks replace the validation":   {LockBugs{SkipsValidation: true}, ErrSerializability},
		"a lost tracker is not noticed":  {LockBugs{IgnoresLostTracker: true}, ErrSerializability},
		"validation does not wait":       {LockBugs{ValidatesAtOnce: true}, ErrSerializability},
		"locks never expire":             {LockBugs{NeverExpires: true}, ErrDeadlock},
		"a locked read ignores the vote": {LockBugs{ReadsAtOnce: true}, ErrStarvation},
	} {
		expectResult(t, name, test.expected, func() (int, error) { return ExploreLocks(test.bugs) })
	}
}
