package history

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func read(key string, writer ID) Operation { return Operation{Kind: Read, Key: key, Writer: writer} }
func write(key string) Operation           { return Operation{Kind: Write, Key: key} }
func remove(key string) Operation          { return Operation{Kind: Delete, Key: key} }
func scan(prefix string) Operation         { return Operation{Kind: Scan, Key: prefix} }
func appendTo(key string) Operation        { return Operation{Kind: Append, Key: key} }
func add(key string, amount int64) Operation {
	return Operation{Kind: Add, Key: key, Amount: amount}
}
func readList(key string, elements ...ID) Operation {
	return Operation{Kind: ReadList, Key: key, List: elements}
}
func readCounter(key string, value int64) Operation {
	return Operation{Kind: ReadCounter, Key: key, Amount: value}
}

// start adds a pending attempt. IDs count from 1.
func (h *History) start(startTime time.Duration, operations ...Operation) *Attempt {
	attempt := &Attempt{ID: ID(len(h.Attempts) + 1), StartTime: startTime, Operations: operations}
	h.Attempts = append(h.Attempts, attempt)
	return attempt
}

func (h *History) finish(attempt *Attempt, endTime time.Duration, committed bool) *Attempt {
	h.Outcomes = append(h.Outcomes, Outcome{attempt.ID, committed, endTime})
	return attempt
}

func (h *History) commit(startTime, endTime time.Duration, operations ...Operation) *Attempt {
	return h.finish(h.start(startTime, operations...), endTime, true)
}

var anomalies = []struct {
	name     string
	expected ViolationKind // empty: the history is valid
	build    func(h *History)
}{
	{"write cycle", Cycle, func(h *History) {
		h.commit(0, 9, appendTo("x"), appendTo("y"))
		h.commit(0, 9, appendTo("x"), appendTo("y"))
		h.commit(0, 9, readList("x", 1, 2), readList("y", 2, 1))
	}},
	{"circular information flow", Cycle, func(h *History) {
		h.commit(0, 9, write("x"), read("y", 2))
		h.commit(0, 9, write("y"), read("x", 1))
	}},
	{"read skew", Cycle, func(h *History) {
		h.commit(0, 9, write("x"), write("y"))
		h.commit(0, 9, read("x", 1), read("y", Initial))
	}},
	{"write skew on absent keys", Cycle, func(h *History) {
		h.commit(0, 9, read("x", AnyAbsent), read("y", AnyAbsent), write("x"))
		h.commit(0, 9, read("x", AnyAbsent), read("y", AnyAbsent), write("y"))
	}},
	{"write skew on a scanned range", Cycle, func(h *History) {
		h.commit(0, 9, scan("r/"), write("r/1"))
		h.commit(0, 9, scan("r/"), write("r/2"))
	}},
	{"scan of another range", "", func(h *History) {
		h.commit(0, 1, write("s/1"))
		h.commit(2, 3, scan("r/"), write("r/1"))
	}},
	{"long fork", Cycle, func(h *History) {
		h.commit(0, 9, write("x"))
		h.commit(0, 9, write("y"))
		h.commit(0, 9, read("x", 1), read("y", Initial))
		h.commit(0, 9, read("x", Initial), read("y", 2))
	}},
	{"causal reverse, linearizable per object", Cycle, func(h *History) {
		h.commit(1, 2, write("x"))
		h.commit(3, 4, write("y"))
		h.commit(0, 9, read("x", Initial), read("y", 2))
	}},
	{"read from the future", Cycle, func(h *History) {
		h.commit(0, 1, read("x", 2))
		h.commit(2, 3, write("x"))
	}},
	{"stale read", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", Initial))
	}},
	{"stale read after blind writes", StaleRead, func(h *History) {
		h.commit(0, 1, write("x"))
		h.commit(2, 3, write("x"))
		h.commit(4, 5, read("x", 1))
	}},
	{"stale absence after a second creation", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", 2), write("x"))
		h.commit(6, 7, read("x", AnyAbsent))
	}},
	{"absence after a deletion", "", func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", AnyAbsent))
	}},
	{"absence and creation after a pending deletion", "", func(h *History) {
		h.commit(0, 1, read("x", AnyAbsent), write("x"))
		h.start(2, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", AnyAbsent))
		h.commit(6, 7, read("x", AnyAbsent), write("x"))
	}},
	{"stale absence after a pending deletion and a creation", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", AnyAbsent), write("x"))
		h.start(2, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", AnyAbsent), write("x"))
		h.commit(6, 7, read("x", AnyAbsent))
	}},
	{"stale absence after a pending deletion has lost to an update", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", AnyAbsent), write("x"))
		h.start(2, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", 1), write("x"))
		h.commit(6, 7, read("x", AnyAbsent))
	}},
	{"absence after a pending blind deletion and an update", "", func(h *History) {
		h.commit(0, 1, read("x", AnyAbsent), write("x"))
		h.start(2, remove("x"))
		h.commit(4, 5, read("x", 1), write("x"))
		h.commit(6, 7, read("x", AnyAbsent))
	}},
	{"stale absence before a pending deletion", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", AnyAbsent), write("x"))
		h.commit(2, 3, read("x", AnyAbsent))
		h.start(4, read("x", 1), remove("x"))
	}},
	{"stale absence between a deletion and a pending one", StaleRead, func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", 2), write("x"))
		h.commit(6, 7, read("x", AnyAbsent))
		h.start(8, read("x", 3), remove("x"))
	}},
	{"deleted object returns", LostCommit, func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", 1), remove("x"))
		h.commit(4, 5, read("x", 1)).IsFinal = true
	}},
	{"lost append", LostCommit, func(h *History) {
		h.commit(0, 1, appendTo("x"))
		h.commit(2, 3, readList("x")).IsFinal = true
	}},
	{"acknowledged write is undone", LostCommit, func(h *History) {
		h.commit(0, 1, read("x", Initial), write("x"))
		h.commit(2, 3, read("x", Initial), write("x"))
	}},
	{"lost update", LostUpdate, func(h *History) {
		h.commit(0, 9, read("x", Initial), write("x"))
		h.commit(0, 9, read("x", Initial), write("x"))
	}},
	{"diverging lists", LostUpdate, func(h *History) {
		h.commit(0, 9, appendTo("x"))
		h.commit(0, 9, appendTo("x"))
		h.commit(0, 9, readList("x", 1))
		h.commit(0, 9, readList("x", 2))
	}},
	{"append applied twice", DoubledCommit, func(h *History) {
		h.commit(0, 1, appendTo("x"))
		h.commit(2, 3, readList("x", 1, 1))
	}},
	{"pending attempt and its retry both commit", DoubledCommit, func(h *History) {
		h.start(0, appendTo("x")).Request = 7
		h.commit(2, 3, readList("x", 1), appendTo("x")).Request = 7
	}},
	{"add applied twice", LostCommit, func(h *History) {
		h.commit(0, 1, add("n", 5))
		h.commit(2, 3, readCounter("n", 10)).IsFinal = true
	}},
	{"missed add", StaleRead, func(h *History) {
		h.commit(0, 1, add("n", -5))
		h.commit(2, 3, readCounter("n", 0))
	}},
	{"pending and concurrent adds", "", func(h *History) {
		h.start(0, add("n", -5))
		h.commit(0, 9, add("n", 3))
		h.commit(2, 3, readCounter("n", -5))
		h.commit(4, 5, readCounter("n", -2))
	}},
	{"visible abort", VisibleAbort, func(h *History) {
		h.finish(h.start(0, write("x")), 1, false)
		h.commit(2, 3, read("x", 1))
	}},
	{"half of a pending attempt", Cycle, func(h *History) {
		h.start(0, write("x"), write("y"))
		h.commit(2, 3, read("x", 1))
		h.commit(4, 5, read("y", Initial))
	}},
	{"pending attempt commits late", "", func(h *History) {
		h.start(0, write("x"))
		h.commit(2, 3, read("x", Initial))
		h.commit(4, 5, read("x", 1))
	}},
	{"two outcomes", TwoOutcomes, func(h *History) { h.finish(h.commit(0, 1, write("x")), 2, false) }},
	{"value without a writer", ImpossibleRead, func(h *History) { h.commit(0, 1, read("x", 9)) }},
	{"element without an appender", ImpossibleRead, func(h *History) { h.commit(0, 1, readList("x", 9)) }},
	{"broken invariant", BrokenInvariant, func(h *History) { h.commit(0, 1).BrokenInvariant = "total is 3" }},
	{"inconsistent reads of an aborted attempt", "", func(h *History) {
		h.finish(h.start(0, read("x", 9)), 1, false).BrokenInvariant = "total is 3"
	}},
	{"recorders with one number", InvalidHistory, func(h *History) {
		h.start(0)
		h.start(0).ID = 1
	}},
}

func TestCheckClassifiesPlantedAnomalies(t *testing.T) {
	for _, anomaly := range anomalies {
		t.Run(anomaly.name, func(t *testing.T) {
			var h History
			anomaly.build(&h)
			result := Check(&h, Options{})
			var actual ViolationKind
			if len(result.Violations) > 0 {
				actual = result.Violations[0].Kind
			}
			if actual != anomaly.expected {
				t.Errorf("expected %q, got %v", anomaly.expected, result.Err())
			}
		})
	}
}

func TestCounterexampleNamesEachDependency(t *testing.T) {
	var h History
	h.commit(0, 1, read("x", Initial), write("x"))
	for i := range time.Duration(50) {
		h.commit(2+2*i, 3+2*i, read("y", Initial))
	}
	h.commit(200, 201, read("x", Initial))
	text := Check(&h, Options{}).Err().Error()
	for _, expected := range []string{"each of 2 transactions", `T0.52 read "x" without the write of T0.1`, "T0.1 was acknowledged before the start of T0.52"} {
		if !strings.Contains(text, expected) {
			t.Errorf("%q is missing from:\n%s", expected, text)
		}
	}
}

func TestMergedFilesAllowClockSkew(t *testing.T) {
	var merged History
	for number, operation := range []Operation{write("x"), read("x", Initial)} {
		var file bytes.Buffer
		writer := NewWriter(&file)
		recorder := NewRecorder(uint32(number), func() time.Duration { return time.Duration(number) * time.Millisecond }, writer)
		attempt := recorder.StartAttempt("test", 0)
		attempt.Record(operation)
		recorder.RecordAttempt(attempt)
		recorder.RecordOutcome(attempt.ID, true)
		if err := writer.Flush(); err != nil {
			t.Fatal(err)
		}
		if err := new(History).ReadEvents(bytes.NewReader(file.Bytes()[:file.Len()-3])); err == nil {
			t.Error("a truncated file was accepted")
		}
		if err := merged.ReadEvents(&file); err != nil {
			t.Fatal(err)
		}
	}
	if result := Check(&merged, Options{}); result.ViolationCounts[StaleRead] != 1 {
		t.Errorf("without skew, expected a stale read, got %v", result.Err())
	}
	if result := Check(&merged, Options{MaxClockSkew: time.Millisecond}); result.Err() != nil || result.CommittedCount != 2 {
		t.Errorf("with skew, expected 2 valid commits, got %+v", result)
	}
}

func FuzzReadEvents(f *testing.F) {
	for _, anomaly := range anomalies {
		var h History
		anomaly.build(&h)
		var file bytes.Buffer
		writer := NewWriter(&file)
		for _, attempt := range h.Attempts {
			writer.AddEvent(Event{Attempt: attempt})
		}
		for _, outcome := range h.Outcomes {
			writer.AddEvent(Event{Outcome: &outcome})
		}
		if err := writer.Flush(); err != nil {
			f.Fatal(err)
		}
		f.Add(file.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var h History
		if h.ReadEvents(bytes.NewReader(data)) != nil {
			return
		}
		result := Check(&h, Options{})
		if count := result.CommittedCount + result.AbortedCount + result.PendingCount; count != len(h.Attempts) && result.Err() == nil {
			t.Errorf("counted %d of %d attempts", count, len(h.Attempts))
		}
	})
}
