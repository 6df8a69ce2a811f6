import { Code, type Failure } from "./wire.js";

/** One cause of a transaction's reruns or waits. */
export interface Conflict {
  /** Empty if the cause is not one object. */
  key: string;
  reason: "stale" | "locked" | "queued" | "moved" | "overload" | "failover";
  count: number;
  /** For "queued": the time spent waiting for a turn. */
  waitMs: number;
}

const maxConflictCount = 8;

const reasons = new Map<Code, Conflict["reason"]>([
  [Code.STALE, "stale"],
  [Code.LOCKED, "locked"],
  [Code.OVERLOADED, "overload"],
  ...[Code.RETRY, Code.ATTEMPT_TIME, Code.UNAVAILABLE, Code.IN_DOUBT, Code.NOT_LEADER].map((code) => [code, "failover"] as const),
]);

export function recordConflict(conflicts: Conflict[], key: string, reason: Conflict["reason"], waitMs = 0): void {
  const found = conflicts.find((conflict) => conflict.key === key && conflict.reason === reason);
  if (found) [found.count, found.waitMs] = [found.count + 1, found.waitMs + waitMs];
  else if (conflicts.length < maxConflictCount) conflicts.push({ key, reason, count: 1, waitMs });
}

/** Records each key that failure names, as Failure.AllConflicts does in Go. */
export function recordFailure(conflicts: Conflict[], failure: Failure): void {
  const reason = reasons.get(failure.code);
  if (!reason) return;
  const keys = [...failure.items.map((item) => item.key), ...failure.staleKeys];
  if (failure.key !== "" || keys.length + failure.redirects.length === 0) keys.unshift(failure.key);
  for (const key of keys) recordConflict(conflicts, key, reason);
  for (const { read } of failure.redirects) recordConflict(conflicts, read?.key ?? "", "moved");
}
