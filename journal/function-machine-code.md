# Shorter machine code for functions

**Problem.** A reassignment took 23 to 27 µs in the sandbox's own benchmark, and about 80 on a saturated server: half in the guest, half in the host. The guest's profile was flat,
with no function over 6%. A server runs a function between other work, so its code and its branch predictions are cold, and the size of the code decides.

The sample module of 4.6 MB became 19.0 MB of machine code. The disassembly showed why:

- wazero 1.12 puts a 45-byte trap after each bounds check, and jumps over it. It omits a check only if the *same SSA value* has passed a higher one.
  Go computes nearly every address anew (`extend; add; wrap`), so each argument, result and spill had its own check.
- Go's dispatch table gives each basic block an edge from the function's entry. Every register was live everywhere, and every block was a merge.
- A function with one `memory.copy` or `memory.fill` saves eight vector registers at each entry.
- A nil check's call of `sigpanic` seems to return, with another stack pointer.

## Changes

All are in `server/sandbox/instrument`, which already rewrote each module. So stored modules gain too, and the interface between guest and host is unchanged.

| step | machine code, MB | binary | `PutJSON` | `ModifyJSON` | `encoding/json` | load, s |
|---|--:|--:|--:|--:|--:|--:|
| before (`0fde991`) | 19.0 | 42-46 | 107-112 | 152-155 | 273-277 | 3.2-3.5 |
| Constants move into offsets, each base is probed once, unused table entries trap, short ranges use vectors | 11.7 | 24-33 | 65-68 | 99-101 | 173-179 | 1.5-2.3 |
| Calls that never return do not merge, and each `if` gets an `else` | 10.9 | 34-37 | 65-72 | 54-95 | 93-95 | 1.9-2.3 |
| Strings compare by words; guest and host allocate nothing for the call and its reads | | 15-22 | 50-63 | 85-89 | 157-162 | 1.9-2.4 |

Times are µs per run, host included: the range of three runs, with the four builds at once on separate cores of a busy virtual machine. A core there runs at one of two speeds,
about 1.7 times apart, so only the first step is certain from this table. The least of 25 short runs, which finds the faster speed, was 22.5, 61, 80 and 162 before, and 19.6, 35, 51 and 91 after the second step.
The last row also has the client's cheaper `Put`. On saturated servers, the first two steps and the guest's share of the third took the guest to 27 µs per call.

The probe reads 32 KiB above a base, and the memory has one page more than the module knows of. Nothing weakens wazero's own checks: a mistake here gives a wrong program, not an escape.
Besides the package's tests, the standard library's tests of `bytes`, `strings`, `reflect`, `encoding/json`, `sort`, `sync`, `math/big`, `fmt`, `regexp`, and those of `runtime`
for stacks, panics, maps, channels and the collector, passed on rewritten code. Modules built from b69ded6 and 0fde991 ran and were reset exactly.

## New instances

Instances were still being created seconds into a run, because a run that waits for another shard keeps its own. Each took 6 to 8 ms: it compared the image with fresh pages, which
mapped the zero page, and then wrote them, which flushed every core's TLB. On Linux an instance now maps the image copy-on-write. That takes 0.4 to 0.5 ms, and a fault for each page that a run writes first.

## What failed, or was not built

| option | result |
|---|---|
| wazero's main branch, which shares one trap per function | The module proxy refused that version. Try it once it is released. |
| Moving the cold call to `else` alone | 12.1 MB, more than before: wazero forgets all checks at an `if` without an explicit `else`. Found only in the disassembly. |
| `br_if` for `if; br; end` | The same speed, and 0.7% more code. Dropped. |
| A second interface with fewer crossings | Not built. A run has 13, and wazero's share of them is about 1 µs. It would need both interfaces for as long as stored modules exist. |
| Restoring only the used part of the stack | Not built. A reset copies 16 KB of stack and about 30 KB of cards, in 5 µs with cold caches. Tracking the stack's depth would cost each call of the guest what it saves. |

[The first attempt](function-sandbox.md) at one check per stack frame gained nothing. Presumably the table's edges undid it at every basic block.
