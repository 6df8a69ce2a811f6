// Package hugepages backs the Go heap with huge pages. Much of a busy process's time goes to cache
// misses, and in a virtual machine each also misses the TLB.
package hugepages
