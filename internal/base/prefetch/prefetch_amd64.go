package prefetch

import "unsafe"

//go:noescape
func prefetchLines(address unsafe.Pointer, length uintptr)
