package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// sizeClassBounds has the most bytes of each size class but the last. The third fits the largest object in base64.
var sizeClassBounds = [...]int{unchargedMessageBytes, 256 << 10, 3 << 19}

// byteBudget bounds the bytes that calls hold. A slow caller holds its bytes for long, so each size class has its own queue,
// and a reserve for when other classes use all shared bytes. One reservation of each class may exceed both, so that the
// largest call passes, and calls that hold a part of their bytes cannot block each other. It is safe for concurrent use.
type byteBudget struct {
	sharedBytes int
	errFull     error

	mutex     sync.Mutex
	usedBytes int
	slowBytes int // not in usedBytes; see slow_transfer.go
	classes   [len(sizeClassBounds) + 1]sizeClass
}

type sizeClass struct {
	reserveBytes int
	usedBytes    int
	exempt       *reservation   // does not count towards sharedBytes, or is nil
	waiters      []*reservation // those that have been admitted to the class come first
}

// newByteBudget returns one whose limitBytes covers all but the first class, and the exempt reservation of the last.
func newByteBudget(limitBytes int, holders string) *byteBudget {
	b := &byteBudget{
		sharedBytes: limitBytes, errFull: fmt.Errorf("%w: %s use their limit of %d MiB", txn.ErrOverloaded, holders, limitBytes>>20),
	}
	b.classes[0].reserveBytes = limitBytes / 4
	for i := 1; i < len(sizeClassBounds); i++ {
		b.classes[i].reserveBytes = limitBytes / 16
		b.sharedBytes -= b.classes[i].reserveBytes + sizeClassBounds[i]
	}
	return b
}

// reservation is one call's part of a byteBudget. One goroutine uses it at a time.
type reservation struct {
	budget       *byteBudget
	byteCount    int
	slowBytes    int           // not in byteCount, but in the arguments of tryGrow, grow, shrink and resize
	transferTime time.Duration // spent in runTransfer
	// expectedBytes is its final size, if that is known. It then occupies no intermediate class while it waits.
	expectedBytes int
	// classIndex falls only with a release of all bytes. Otherwise each waiter could become exempt, shrink, and stay.
	classIndex int
	// These are set while it waits.
	requestedBytes int
	granted        chan struct{}
}

// findClassIndex returns the class of r after a growth to byteCount.
func (r *reservation) findClassIndex(byteCount int) int {
	if byteCount > unchargedMessageBytes {
		byteCount = max(byteCount, r.expectedBytes)
	}
	index, _ := slices.BinarySearch(sizeClassBounds[:], byteCount)
	return max(index, r.classIndex)
}

func (r *reservation) isAdmittedTo(classIndex int) bool {
	return r.byteCount > 0 && r.classIndex == classIndex
}

// tryGrow raises r to at least byteCount, and reports whether it could.
func (r *reservation) tryGrow(byteCount int) bool {
	if byteCount -= r.slowBytes; byteCount <= r.byteCount {
		return true
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.tryGrowLocked(byteCount)
}

// tryGrowLocked lets r pass the waiters of a class only if it has been admitted to that class before.
func (r *reservation) tryGrowLocked(byteCount int) bool {
	index := r.findClassIndex(byteCount)
	isNext := len(r.budget.classes[index].waiters) == 0 || r.isAdmittedTo(index)
	if !isNext || !r.growLocked(byteCount) {
		return false
	}
	r.budget.grantWaitersLocked() // r may have left a class
	return true
}

func (r *reservation) growLocked(byteCount int) bool {
	b, index := r.budget, r.findClassIndex(byteCount)
	class, limitedBytes := &b.classes[index], b.usedBytes+byteCount-r.byteCount
	for i := range b.classes {
		if exempt := b.classes[i].exempt; exempt != nil && exempt != r {
			limitedBytes -= exempt.byteCount
		}
	}
	classBytes := class.usedBytes + byteCount
	if r.classIndex == index {
		classBytes -= r.byteCount
	}
	if limitedBytes > b.sharedBytes && classBytes > class.reserveBytes {
		if class.exempt != nil && class.exempt != r {
			return false
		}
		class.exempt = r
	}
	r.setLocked(byteCount, index)
	return true
}

func (r *reservation) setLocked(byteCount, classIndex int) {
	b, previous := r.budget, &r.budget.classes[r.classIndex]
	if previous.exempt == r && (classIndex != r.classIndex || byteCount == 0) {
		previous.exempt = nil
	}
	previous.usedBytes -= r.byteCount
	b.classes[classIndex].usedBytes += byteCount
	b.usedBytes, r.byteCount, r.classIndex = b.usedBytes+byteCount-r.byteCount, byteCount, classIndex
}

// grow is tryGrow that waits for its turn. It returns errFull if ctx ends first.
func (r *reservation) grow(ctx context.Context, byteCount int) error {
	if byteCount -= r.slowBytes; byteCount <= r.byteCount {
		return nil
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.tryGrowLocked(byteCount) {
		return nil
	}
	classIndex := r.findClassIndex(byteCount)
	class := &b.classes[classIndex]
	index := len(class.waiters)
	if r.isAdmittedTo(classIndex) {
		index = 0
		for index < len(class.waiters) && class.waiters[index].isAdmittedTo(classIndex) {
			index++
		}
	}
	r.requestedBytes, r.granted = byteCount, make(chan struct{})
	class.waiters = slices.Insert(class.waiters, index, r)
	b.grantWaitersLocked()
	b.mutex.Unlock()
	select {
	case <-r.granted:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	if r.byteCount == byteCount {
		return nil
	}
	class.waiters = slices.DeleteFunc(class.waiters, func(waiter *reservation) bool { return waiter == r })
	b.grantWaitersLocked()
	return b.errFull
}

// shrink lowers r to at most byteCount.
func (r *reservation) shrink(byteCount int) { r.resize(min(byteCount, r.byteCount+r.slowBytes)) }

// resize sets r to byteCount whatever the limit, for bytes that are in memory already.
func (r *reservation) resize(byteCount int) {
	if byteCount == r.byteCount+r.slowBytes {
		return
	}
	if byteCount == 0 {
		r.transferTime = 0
	}
	b, classIndex, slowBytes := r.budget, 0, min(r.slowBytes, byteCount)
	if byteCount -= slowBytes; byteCount > 0 {
		classIndex = r.findClassIndex(byteCount)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.slowBytes, r.slowBytes = b.slowBytes+slowBytes-r.slowBytes, slowBytes
	if r.setLocked(byteCount, classIndex); b.usedBytes <= b.sharedBytes {
		for i := range b.classes {
			b.classes[i].exempt = nil
		}
	}
	b.grantWaitersLocked()
}

// grantWaitersLocked starts with the largest class, because its waiters may leave a smaller one.
func (b *byteBudget) grantWaitersLocked() {
	for i := len(b.classes) - 1; i >= 0; i-- {
		class := &b.classes[i]
		for len(class.waiters) > 0 && class.waiters[0].growLocked(class.waiters[0].requestedBytes) {
			close(class.waiters[0].granted)
			class.waiters[0], class.waiters = nil, class.waiters[1:]
		}
	}
}
