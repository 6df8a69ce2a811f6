// Package fairshare divides a number of bytes among owners that are not known in advance.
package fairshare

// Budget limits each owner to a multiple of what stays free. So the free bytes never reach zero, and an owner that
// needs little is admitted however much the others ask for. It is not safe for concurrent use.
type Budget[Owner comparable] struct {
	freeBytes    int
	bytesByOwner map[Owner]int
}

// NewBudget returns a Budget with limitBytes free.
func NewBudget[Owner comparable](limitBytes int) *Budget[Owner] {
	return &Budget[Owner]{limitBytes, map[Owner]int{}}
}

// HasRoom reports whether owner, with byteCount more, would have at most maxMultiple times the free bytes.
func (b *Budget[Owner]) HasRoom(owner Owner, byteCount, maxMultiple int) bool {
	return b.bytesByOwner[owner]+byteCount <= maxMultiple*(b.freeBytes-byteCount)
}

// Add takes byteCount from the free bytes once, and counts it for each of owners. A negative byteCount reverses that.
func (b *Budget[Owner]) Add(byteCount int, owners ...Owner) {
	b.freeBytes -= byteCount
	for _, owner := range owners {
		if ownedBytes := b.bytesByOwner[owner] + byteCount; ownedBytes == 0 {
			delete(b.bytesByOwner, owner)
		} else {
			b.bytesByOwner[owner] = ownedBytes
		}
	}
}
