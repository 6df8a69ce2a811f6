package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// state maps each key to its writers, in order. A deleter's ID is complemented.
type state map[string][]ID

func (s state) getVersion(key string) (writer ID, isAbsent bool) {
	if len(s[key]) == 0 {
		return Initial, true
	}
	if writer = s[key][len(s[key])-1]; writer > AnyAbsent/2 {
		return ^writer, true
	}
	return writer, false
}

// applyAttempt is the sequential specification of a whole transaction.
func applyAttempt(before state, attempt *Attempt) (isValid bool, after state) {
	after = maps.Clone(before)
	for _, operation := range attempt.Operations {
		key := operation.Key
		switch operation.Kind {
		case Read:
			if writer, isAbsent := before.getVersion(key); operation.Writer != writer && (operation.Writer != AnyAbsent || !isAbsent) {
				return false, nil
			}
		case ReadList:
			if !slices.Equal(operation.List, before[key]) {
				return false, nil
			}
		case Write, Append:
			after[key] = append(slices.Clone(before[key]), attempt.ID)
		case Delete:
			after[key] = append(slices.Clone(before[key]), ^attempt.ID)
		}
	}
	return true, after
}

// isLinearizable treats the whole store as one object, for which linearizability is strict serializability.
func isLinearizable(h *History) bool {
	var operations []porcupine.Operation
	for i, attempt := range h.Attempts {
		operations = append(operations, porcupine.Operation{Input: attempt, Call: int64(attempt.StartTime), Return: int64(h.Outcomes[i].Time)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init:  func() any { return state{} },
		Step:  func(before, input, _ any) (bool, any) { return applyAttempt(before.(state), input.(*Attempt)) },
		Equal: func(a, b any) bool { return maps.EqualFunc(a.(state), b.(state), slices.Equal) },
	}, operations)
}

// generateHistory runs transactions in series, with overlapping intervals and occasional reads of
// an old state. Unless isTraceable, it includes blind writes and reads of AnyAbsent.
func generateHistory(random *rand.Rand, isTraceable bool) *History {
	h := &History{}
	states := []state{{}}
	keys := []string{"list1", "list2", "register1", "register2"}
	const count = 7
	for i := range time.Duration(count) {
		attempt := h.commit(10*i-time.Duration(random.IntN(30)), 10*i+time.Duration(random.IntN(30)))
		next := maps.Clone(states[i])
		for _, index := range random.Perm(len(keys))[:1+random.IntN(3)] {
			key, source := keys[index], states[i]
			if random.IntN(4) == 0 {
				source = states[random.IntN(len(states))]
			}
			attempt.Operations = append(attempt.Operations, generateOperations(random, key, source, isTraceable)...)
			switch attempt.Operations[len(attempt.Operations)-1].Kind {
			case Write, Append:
				next[key] = append(slices.Clone(next[key]), attempt.ID)
			case Delete:
				next[key] = append(slices.Clone(next[key]), ^attempt.ID)
			}
		}
		states = append(states, next)
	}
	h.commit(1000, 1001, readList("list1", states[count]["list1"]...), readList("list2", states[count]["list2"]...))
	return h
}

func generateOperations(random *rand.Rand, key string, source state, isTraceable bool) []Operation {
	operations := []Operation{readList(key, source[key]...), appendTo(key)}
	isList := strings.HasPrefix(key, "list")
	if !isList {
		writer, isAbsent := source.getVersion(key)
		if isAbsent && !isTraceable && random.IntN(2) == 0 {
			writer = AnyAbsent
		}
		operations = []Operation{read(key, writer), []Operation{write(key), remove(key)}[random.IntN(2)]}
	}
	switch choice := random.IntN(5); {
	case choice < 2:
		return operations[:1]
	case choice == 2 && (isList || !isTraceable):
		return operations[1:]
	default:
		return operations
	}
}

func TestCheckAgreesWithPorcupine(t *testing.T) {
	const seedCount = 20_000
	validCount := 0
	for seed := range uint64(seedCount) {
		isTraceable := seed%2 == 0
		h := generateHistory(rand.New(rand.NewPCG(seed, 0)), isTraceable)
		err, expected := Check(h, Options{}).Err(), isLinearizable(h)
		if expected && err != nil || !expected && err == nil && isTraceable {
			for i, attempt := range h.Attempts {
				t.Log(attempt.ID, attempt.StartTime, h.Outcomes[i].Time, attempt.format())
			}
			t.Fatalf("seed %d: Porcupine reports linearizable = %t, Check reports %v", seed, expected, err)
		}
		if expected {
			validCount++
		}
	}
	if validCount < seedCount/10 || validCount > seedCount*9/10 {
		t.Errorf("%d of %d histories are valid; expected many of both kinds", validCount, seedCount)
	}
}

func BenchmarkCheckMillionTransactions(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	var h History
	writers := map[string]ID{}
	for i := range time.Duration(1_000_000) {
		attempt := h.commit(i-time.Duration(random.IntN(100)), i+time.Duration(random.IntN(100)))
		for table := range 3 {
			key := fmt.Sprint(table, "/", random.IntN(10_000))
			attempt.Operations = append(attempt.Operations, read(key, writers[key]), write(key))
			writers[key] = attempt.ID
		}
	}
	for b.Loop() {
		if err := Check(&h, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
