package model

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// drawHistory returns transactions with random results and lock points, so that most histories are incorrect.
func drawHistory(r *rand.Rand) *History {
	history := &History{KeyCount: 2}
	for value := 1; value <= 4; value++ {
		start := time.Duration(r.IntN(20))
		end, read := start+time.Duration(r.IntN(12)), buildGet(Key(r.IntN(2)), r.IntN(2)*r.IntN(5))
		next := buildView(start, end, read)
		if r.IntN(2) == 0 {
			lockTime := start - 1 + time.Duration(r.IntN(int(end-start)+3))
			next = buildCommit(start, lockTime, end, read, buildPut(Key(r.IntN(2)), value))
		}
		history.Transactions = append(history.Transactions, next)
	}
	return history
}

// Porcupine searches all orders, and ignores the lock points.
func TestLockPointsCannotPassAnIncorrectHistory(t *testing.T) {
	search := porcupine.Model{
		Init: func() any { return state{objects: make([]Object, 2)} },
		Step: func(before, input, _ any) (bool, any) {
			replayed, err := replayTransaction(input.(*Transaction), before.(state))
			return err == nil, replayed.state
		},
		Equal: func(a, b any) bool { return listChanges(a.(state), b.(state)) == itemSet{} },
	}
	r, passedCount, incorrectCount := rand.New(rand.NewPCG(1, 0)), 0, 0
	for range 20_000 {
		history := drawHistory(r)
		var operations []porcupine.Operation
		for _, next := range history.Transactions {
			operation := porcupine.Operation{Input: next, Call: int64(next.StartTime), Return: int64(next.EndTime)}
			operations = append(operations, operation)
		}
		switch hasPassed, isCorrect := Check(history) == nil, porcupine.CheckOperations(search, operations); {
		case hasPassed && !isCorrect:
			t.Fatalf("Check passed a history that is not strictly serializable: %v", history.Transactions)
		case hasPassed:
			passedCount++
		case !isCorrect:
			incorrectCount++
		}
	}
	if min(passedCount, incorrectCount) < 500 {
		t.Errorf("%d histories passed and %d were incorrect, expected 500 of each", passedCount, incorrectCount)
	}
}
