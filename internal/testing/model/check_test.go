package model

import (
	"math"
	"strings"
	"testing"
	"time"
)

func buildPut(key Key, value int) Step { return Step{Operation: Put{key, Body{Value: value}}} }

func buildGet(key Key, value int) Step {
	return Step{Operation: Get{[]Key{key}}, Result: Result{Copies: []Copy{{key, Body{Value: value}}}}}
}

func buildAdd(key Key, delta int64) Step {
	return Step{Operation: Add{Key: key, Delta: delta, Min: 0, Max: math.MaxInt64}}
}

// buildView returns a transaction whose steps all return at start.
func buildView(start, end time.Duration, steps ...Step) *Transaction {
	for i := range steps {
		steps[i].Time = start
	}
	return &Transaction{Steps: steps, StartTime: start, ReturnTime: start, EndTime: end}
}

func buildCommit(start, lockTime, end time.Duration, steps ...Step) *Transaction {
	t := buildView(start, end, steps...)
	t.LockPoint = &LockPoint{Time: lockTime, Rank: uint64(lockTime)}
	return t
}

func buildRefused(refusal Refusal, steps ...Step) *Transaction {
	t := buildView(10, 20, steps...)
	t.Refusal = refusal
	return t
}

// expectResult requires an error that contains expected, or no error if that is "".
func expectResult(t *testing.T, history *History, expected string) {
	t.Helper()
	err := Check(history)
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("got the error %v, expected %q", err, expected)
	}
}

// Every history starts with a commit that gives key 0 the value 1.
func TestCheckJudgesTransactions(t *testing.T) {
	const differs, neverExisted = "differs from the model", "did not exist"
	deletion, claim := Step{Operation: Delete{1}}, Step{Operation: ClaimIdempotencyKey{7}}
	for name, test := range map[string]struct {
		expected     string
		transactions []*Transaction
	}{
		"concurrent view before a commit": {"", []*Transaction{
			buildCommit(10, 15, 20, buildPut(0, 2)), buildView(12, 30, buildGet(0, 1)),
		}},
		"view after an acknowledgement": {neverExisted, []*Transaction{
			buildCommit(10, 15, 20, buildPut(0, 2)), buildView(21, 30, buildGet(0, 1)),
		}},
		"view of the future": {neverExisted, []*Transaction{
			buildCommit(10, 15, 20, buildPut(0, 2)), buildView(5, 9, buildGet(0, 2)),
		}},
		"half a transaction": {neverExisted, []*Transaction{
			buildCommit(10, 15, 20, buildPut(0, 2), buildPut(1, 3)), buildView(5, 30, buildGet(0, 2), buildGet(1, 0)),
		}},
		"lock point after the end": {"real time", []*Transaction{buildCommit(10, 25, 20, buildPut(0, 2))}},
		"lost update": {differs, []*Transaction{
			buildCommit(10, 15, 20, buildGet(0, 1), buildPut(0, 2)),
			buildCommit(10, 16, 20, buildGet(0, 1), buildPut(0, 3)),
		}},
		"write skew on a counter": {differs, []*Transaction{
			buildCommit(10, 15, 20, buildGet(1, 0), buildAdd(0, 1)),
			buildCommit(10, 16, 20, Step{Operation: GetCounter{}}, buildPut(1, 2)),
		}},
		"phantom": {neverExisted, []*Transaction{buildView(10, 20, Step{Operation: Scan{Range: 0b11}})}},
		"read across a creation and a deletion": {"stale read", []*Transaction{
			buildCommit(11, 12, 13, buildPut(1, 2)), buildCommit(14, 15, 16, deletion),
			buildCommit(10, 20, 21, buildGet(1, 0), buildPut(0, 3)),
		}},
		"committed below a bound": {differs, []*Transaction{buildCommit(10, 15, 20, buildAdd(0, -1))}},
		"committed overflow": {differs, []*Transaction{buildCommit(10, 15, 20, buildAdd(0, math.MaxInt64),
			Step{Operation: Add{Delta: 1, Min: math.MinInt64, Max: math.MaxInt64}})}},
		"justified refusals": {"", []*Transaction{
			buildRefused(BoundViolated, buildAdd(0, -1)), buildRefused(NotFound, buildAdd(1, 1)),
		}},
		"unjustified refusal": {neverExisted, []*Transaction{buildRefused(BoundViolated, buildAdd(0, 1))}},
		"idempotency key applied twice": {differs, []*Transaction{
			buildCommit(10, 15, 20, claim), buildCommit(10, 16, 20, claim),
		}},
		"visible rollback": {neverExisted, []*Transaction{
			buildCommit(10, 15, 20, Step{Operation: BeginNested{}}, buildPut(0, 2),
				Step{Operation: EndNested{true}}, deletion),
			buildView(10, 30, buildGet(0, 2)),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			transactions := append(test.transactions, buildCommit(1, 2, 3, buildPut(0, 1)))
			expectResult(t, &History{KeyCount: 2, Transactions: transactions}, test.expected)
		})
	}
}

// The reader gets the value 2 from a batch, which commits after a blind write that began later.
func TestCheckJudgesReadsOfAnUncommittedBatch(t *testing.T) {
	for name, test := range map[string]struct {
		expected string
		isUpdate bool
		value    int
		endTime  time.Duration
	}{
		"update that waits for the batch":   {"", true, 2, 30},
		"update that ends before the batch": {"did not exist", true, 2, 19},
		"update that read the store":        {"stale read", true, 1, 30},
		"view":                              {"stale read", false, 2, 30},
	} {
		t.Run(name, func(t *testing.T) {
			reader := buildView(10, test.endTime, buildGet(0, test.value))
			reader.IsUpdate, reader.ReturnTime = test.isUpdate, 15
			expectResult(t, &History{KeyCount: 1, Transactions: []*Transaction{
				buildCommit(1, 2, 3, buildPut(0, 1)), buildCommit(9, 20, 21, buildPut(0, 2)),
				buildCommit(11, 12, 13, buildPut(0, 3)), reader,
			}}, test.expected)
		})
	}
}

// The reader gets a counter that a batch has cleared. That batch commits after an add that began later.
func TestCheckJudgesCounterReadsOfAnUncommittedBatch(t *testing.T) {
	for name, test := range map[string]struct {
		expected string
		isUpdate bool
		value    int
	}{
		"update that read the batch": {"", true, 2},
		"update that read the store": {"stale read", true, 1},
		"view":                       {"stale read", false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			reader := buildView(10, 30, Step{Operation: GetCounter{}}, buildGet(0, test.value))
			reader.IsUpdate, reader.ReturnTime = test.isUpdate, 15
			expectResult(t, &History{KeyCount: 1, Transactions: []*Transaction{
				buildCommit(1, 2, 3, buildPut(0, 1)), buildCommit(9, 20, 21, Step{Operation: Delete{0}}, buildPut(0, 2)),
				buildCommit(11, 12, 13, buildAdd(0, 5)), reader,
			}}, test.expected)
		})
	}
}

// The counter is read from the store, changed by an add, and cleared by a batch that begins after the read (S7).
func TestCheckRejectsACounterReadThatPrecedesTheBatch(t *testing.T) {
	reader := buildView(10, 30, Step{Operation: GetCounter{}}, buildGet(0, 2))
	reader.IsUpdate, reader.Steps[1].Time, reader.ReturnTime = true, 15, 15
	expectResult(t, &History{KeyCount: 1, Transactions: []*Transaction{
		buildCommit(1, 2, 3, buildPut(0, 1)), buildCommit(11, 12, 13, buildAdd(0, 5)),
		buildCommit(14, 20, 21, Step{Operation: Delete{0}}, buildPut(0, 2)), reader,
	}}, "stale read")
}

// The same, but the batch's function has begun before the read, and clears the counter only afterwards.
func TestCheckRejectsACounterReadThatPrecedesTheEndOfTheWritersFunction(t *testing.T) {
	reader := buildView(10, 30, Step{Operation: GetCounter{}}, buildGet(0, 2))
	reader.IsUpdate, reader.Steps[1].Time, reader.ReturnTime = true, 15, 15
	writer := buildCommit(9, 20, 21, Step{Operation: Delete{0}}, buildPut(0, 2))
	writer.Steps[0].Time, writer.Steps[1].Time, writer.ReturnTime = 14, 14, 14
	expectResult(t, &History{KeyCount: 1, Transactions: []*Transaction{
		buildCommit(1, 2, 3, buildPut(0, 1)), buildCommit(11, 12, 13, buildAdd(0, 5)), writer, reader,
	}}, "stale read")
}

// The watch covers the keys 0 to 3. The write of key 3 depends on that of key 0 through key 4.
func TestCheckJudgesWatches(t *testing.T) {
	transactions := []*Transaction{
		buildCommit(10, 11, 12, buildPut(0, 1), buildPut(1, 2), buildPut(4, 3)),
		buildCommit(20, 21, 22, buildPut(2, 4)),
		buildCommit(30, 31, 32, buildGet(4, 3), buildPut(3, 5)),
	}
	for name, test := range map[string]struct {
		isValid              bool
		startTime, frameTime time.Duration
		frames               [][4]int
	}{
		"independent commits in either order": {true, 0, 40, [][4]int{{0, 0, 4, 0}, {1, 2, 4, 0}, {1, 2, 4, 5}}},
		"half a transaction":                  {false, 0, 40, [][4]int{{1, 0, 0, 0}}},
		"missing dependency":                  {false, 0, 40, [][4]int{{0, 0, 0, 5}}},
		"return to an older state":            {false, 0, 40, [][4]int{{0, 0, 4, 0}, {0, 0, 0, 0}}},
		"missing acknowledged commit":         {false, 25, 40, [][4]int{{1, 2, 0, 0}}},
		"commit of the future":                {false, 0, 15, [][4]int{{0, 0, 4, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			watch := &Watch{Keys: 0b1111, StartTime: test.startTime}
			for _, values := range test.frames {
				frame := Frame{Time: test.frameTime}
				for _, value := range values {
					frame.Bodies = append(frame.Bodies, Body{Value: value})
				}
				watch.Frames = append(watch.Frames, frame)
			}
			expected := "a watch is inconsistent"
			if test.isValid {
				expected = ""
			}
			expectResult(t, &History{KeyCount: 5, Transactions: transactions, Watches: []*Watch{watch}}, expected)
		})
	}
}
