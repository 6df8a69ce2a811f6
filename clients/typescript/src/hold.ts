import { create } from "@bufbuild/protobuf";
import { conflictSignal } from "./errors.js";
import { limits } from "./keyspace.js";
import type { TransactionState } from "./reads.js";
import type { Run } from "./run.js";
import * as wire from "./wire.js";
import { changesBody } from "./writes.js";

/** A transaction holds its read set after this many conflicts, or after one if the set is this wide. */
const conflictsBeforeHold = 3;
const wideReadCount = 32;
const minHoldMs = 10;
const maxHoldMs = 1000;

/**
 * A cluster that is being upgraded has neither advisory locks nor refreshes. A starving transaction then starts its next
 * run with a read that holds the previous run's read set against younger writers.
 */
export async function holdReads(state: TransactionState, previous: Run, next: Run): Promise<void> {
  const { requester, id: transaction, priority } = state;
  const isWide = previous.reads.items.size >= wideReadCount;
  if (requester.conflictCount < (isWide ? 1 : conflictsBeforeHold)) return;
  if (next.reads.viewRun?.set.size) return; // it has been refreshed, so the upgrade has finished
  // Small updates that all hold a key which they write only refuse each other.
  const items = [...previous.reads.items.values()].filter(({ key, counter }) => isWide || counter !== "" || !changesBody(previous.writes.changes.get(key) ?? {}));
  if (items.length === 0) return;
  for (const { key } of items) (state.heldKeys ??= new Set()).add(key);
  const holdMs = Math.round(Math.min(Math.max(2 * (previous.runMs + 2 * requester.lastCallMs), minHoldMs), maxHoldMs));
  state.holdCount = (state.holdCount ?? 0) + 1;
  if (state.holdCount > 1 && state.isReadOnly) {
    // The repeated holds of all clients start together, and so leave writers the time in between.
    const periodUs = 2 ** (Math.floor(Math.log2(holdMs * 1000)) + 2);
    await requester.deadline.sleep((periodUs - (Number(next.reads.sessionServer.getClusterTime()) % periodUs)) / 1000);
  }
  try {
    next.reads.prefetch(await requester.readItems(items, { mode: wire.ReadMode.HOLD, holdMs, transaction, priority }));
  } catch (error) {
    if (error !== conflictSignal) throw error; // a refused hold costs only its benefit
  }
}

/** Ends the holds on shards that the transaction's last request did not reach. */
export function releaseHolds({ id: transaction, heldKeys, locker }: TransactionState): void {
  for (const keys = [...(heldKeys ?? [])]; keys.length > 0; ) {
    const release = create(wire.ReleaseSchema, { transaction, keys: keys.splice(0, limits.keysPerRead) });
    locker.lastRun?.reads.sessionServer.post((batch) => batch.releases.push(release));
  }
}
