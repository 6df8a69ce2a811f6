// Package fifo has operations on slices that are used as queues.
package fifo

import "slices"

// RemoveAt removes queue[index] in time proportional to its distance from the nearer end. A short
// queue keeps the start of its array, so that it can grow again without an allocation.
func RemoveAt[T any](queue []T, index int) []T {
	const shortLength = 8
	if len(queue) <= shortLength || 2*index >= len(queue) {
		return slices.Delete(queue, index, index+1)
	}
	copy(queue[1:], queue[:index])
	clear(queue[:1])
	return queue[1:]
}
