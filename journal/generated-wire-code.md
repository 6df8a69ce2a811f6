# Generating only the wire code that is used

**Problem.** 2,334 lines of schema became 147,787 lines of Go, which every build of every variant compiled: plain, race detector, WebAssembly and three platforms.

| option | result |
|---|---|
| Drop the second decoder, which copies each field, and the generated equality | **Chosen.** 95,020 lines. Their few dozen callers are off the commit path. They now decode one copy of the input with the other decoder, and compare by reflection. |
| Generate no fast code for administrative messages | Not tried. `Request`, `Response` and `PeerBatch` contain them, in the same Go package, so they would need a package of their own or opaque bytes. |
| Prune unreachable methods after generation | Not tried. The first use of a method would then need a regeneration, and the linker drops them anyway. |

The decoded fields now share one buffer, and a byte slice keeps that buffer's remaining capacity. One caller passed such a value to applications, whose `append` would have overwritten the references; it clips the slice.
