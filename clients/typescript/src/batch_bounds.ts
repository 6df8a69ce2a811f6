import { BoundError } from "./errors.js";
import { quote } from "./keyspace.js";
import { getItemId } from "./requester.js";
import type { Run } from "./run.js";

/** How long after a refusal batches read its counter. The read conflicts with other clients' adds. */
const checkPeriodMs = 1000;

/**
 * One add that violates its bound fails a whole batch, and a depot stays full for a while. So after such a refusal, the client's
 * batches read that counter, and a member whose add violates a bound fails within its batch (M1).
 */
export class CheckedCounters {
  readonly #endsAtMsById = new Map<string, number>();

  recordRefusal(refusal: BoundError): void {
    const nowMs = performance.now();
    for (const [id, endsAtMs] of this.#endsAtMsById) if (endsAtMs < nowMs) this.#endsAtMsById.delete(id);
    this.#endsAtMsById.set(getItemId(refusal), nowMs + checkPeriodMs);
  }

  /** Returns the checked counters that run adds to, with the adds of the earlier members merged in. */
  listAdds(run: Run) {
    if (this.#endsAtMsById.size === 0) return [];
    const nowMs = performance.now();
    return [...run.writes.changes]
      .flatMap(([key, { adds, clearsCounters }]) => (clearsCounters ? [] : [...(adds ?? [])].map(([counter, add]) => ({ key, counter, ...add }))))
      .filter((add) => (this.#endsAtMsById.get(getItemId(add)) ?? 0) > nowMs);
  }
}

/** Returns the error that a commit of run alone would get for one of adds. If the earlier members' adds cause it, the batch fails. */
export async function findViolation(run: Run, adds: ReturnType<CheckedCounters["listAdds"]>): Promise<BoundError | undefined> {
  for (const { key, counter, delta, min, max } of adds) {
    const { absent, counterValue } = await run.reads.loadOne({ key, counter });
    const exists = !absent || run.reads.items.get(getItemId({ key, counter: "" }))?.absent === false;
    if (exists && (counterValue + delta < min || counterValue + delta > max)) {
      return new BoundError(key, counter, `adding to counter ${quote(counter)} of ${quote(key)} violates its bounds`);
    }
  }
  return undefined;
}
