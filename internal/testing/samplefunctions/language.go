package samplefunctions

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"

	"github.com/dalmoor-freight/qgraph"
)

// record is large enough that the compiler copies and clears it as a range, and has fields on several cards.
type record struct {
	short [5]int64
	odd   [37]byte
	long  [300]int64
	next  *record
}

var lastRecord record

// exerciseLanguage returns a trace of the constructs whose code the sandbox rewrites. Its argument is a seed.
func exerciseLanguage(_ *qgraph.Tx, argument []byte) (trace []byte, err error) {
	seed, err := strconv.ParseUint(string(argument), 10, 64)
	random := rand.New(rand.NewPCG(seed, 0))
	for range 4 {
		trace = fmt.Appendln(trace, compareSubstrings(random), copyRanges(random),
			recoverFromPanic(random.IntN(6), random.IntN(100)), exchangeValues(random.IntN(10)))
	}
	return trace, err
}

func compareSubstrings(random *rand.Rand) (results []bool) {
	text := make([]byte, 64)
	text[random.IntN(len(text))] = 1
	for length := range 26 {
		results = append(results, string(text[random.IntN(8):][:length]) == string(text[32+random.IntN(7):][:length]))
	}
	return results
}

func copyRanges(random *rand.Rand) string {
	r := &record{next: &lastRecord}
	for i := range r.long {
		r.long[i], r.odd[i%len(r.odd)] = random.Int64N(100), byte(i)
	}
	*(*[9]int64)(r.long[random.IntN(9):]) = *(*[9]int64)(r.long[random.IntN(9):])
	*(*[32]int64)(r.long[random.IntN(200):]) = [32]int64{}
	r.short, r.long[299], r.next.odd = [5]int64(r.long[random.IntN(290):]), -1, r.odd
	lastRecord.long = r.long
	return fmt.Sprint(r.short, lastRecord.odd, lastRecord.long)
}

// recoverFromPanic fails in the way that kind selects, below depth frames, which make the stack grow.
func recoverFromPanic(kind, depth int) (result string) {
	var frame [64]int
	for i := range 2 {
		defer func() { result += fmt.Sprint(i, frame[depth%len(frame)], recover() != nil) }()
	}
	if frame[depth%len(frame)] = depth; depth > 0 {
		return recoverFromPanic(kind, depth-1)
	}
	var absent *record
	switch kind {
	case 0:
		absent.long[200] = 1
	case 1:
		frame[len(frame)+depth-kind+1] = 1
	case 2:
		return strconv.Itoa(kind / depth)
	case 3:
		return any(kind).(string)
	case 4:
		panic(kind)
	}
	return "returned"
}

func exchangeValues(count int) (sum int) {
	values := make(chan int)
	go func() {
		defer close(values)
		for value := range count {
			values <- value
		}
		runtime.Goexit()
	}()
	for value := range values {
		sum = 3*sum + value
	}
	return sum
}
