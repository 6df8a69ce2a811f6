import { Code, type Failure, type UniqueViolation } from "./wire.js";

/** The cause of a QGraphError. */
export type ErrorCode =
  | "not_found"
  | "bound"
  | "unique_violation"
  | "patch_failed"
  | "unavailable"
  | "overloaded"
  | "too_large"
  | "invalid"
  | "permission_denied"
  | "outcome_expired"
  | "cursor_expired"
  | "outdated_version"
  | "idempotency_key_reused"
  | "function_failed"
  | "read_only"
  | "transaction_done"
  | "timeout"
  | "aborted"
  | "closed"
  | "protocol";

/** Thrown by `update`, it means that the transaction did not commit and never will. */
export class QGraphError extends Error {
  override readonly name: string = "QGraphError";
  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(`qgraph: ${message}`, options);
  }
}

/** The failure of a called function. `code` is that of the qgraph error that it wraps, or else "function_failed". */
export class FunctionError extends QGraphError {
  override readonly name = "FunctionError";
  constructor(
    readonly functionCode: string,
    override readonly message: string,
    causeCode: string,
  ) {
    super((causeCode || "function_failed") as ErrorCode, message);
  }
}

/** An `add` would take the counter `counter` of the object `key` outside its bounds. */
export class BoundError extends QGraphError {
  override readonly name = "BoundError";
  constructor(
    readonly key: string,
    readonly counter: string,
    message: string,
  ) {
    super("bound", message);
  }
}

/** The object `key` would have the same values as `existingKey` in a unique index. */
export class UniqueViolationError extends QGraphError {
  override readonly name = "UniqueViolationError";
  readonly index: string;
  readonly key: string;
  /** Empty if the client may not read that object. */
  readonly existingKey: string;

  constructor({ index, key, existingKey }: Omit<UniqueViolation, "$typeName">, message: string) {
    super("unique_violation", `unique index violated: ${message}`);
    [this.index, this.key, this.existingKey] = [index, key, existingKey];
  }
}

/** The outcome of a commit is unknown. Pass `attempt` to `resolve` on any client. It is not a QGraphError. */
export class PendingError extends Error {
  override readonly name = "PendingError";
  constructor(
    readonly attempt: string,
    cause: unknown,
  ) {
    super(`qgraph: outcome of attempt ${attempt} is unknown: ${String(cause)}`, { cause });
  }
}

/** A call has committed, but `callJson` cannot decode its `result`. It is not a QGraphError. */
export class ResultDecodeError extends Error {
  override readonly name = "ResultDecodeError";
  readonly committed = true;
  constructor(
    readonly result: Uint8Array,
    cause: unknown,
  ) {
    super(`qgraph: the call has committed, but its result is not JSON: ${String(cause)}`, { cause });
  }
}

/** Reports whether error is a QGraphError with one of the given codes. */
export function hasCode(error: unknown, ...codes: ErrorCode[]): error is QGraphError {
  return error instanceof QGraphError && codes.includes(error.code);
}

// These end one run of a transaction function, and never reach the caller of update or view.
export const conflictSignal = new Error("qgraph: the transaction conflicts with another and will be rerun");
export const waitSignal = new Error("qgraph: the transaction waits for a change and will be rerun");
export const grantSignal = new Error("qgraph: the transaction has an advisory lock and will be rerun");
export const leftBatchSignal = new Error("qgraph: the transaction cannot share an attempt with others and will be rerun");
export const connectionLostSignal = new Error("qgraph: connection to the session server lost");

const errorCodes = new Map<Code, ErrorCode>([
  [Code.NOT_FOUND, "not_found"],
  [Code.UNAVAILABLE, "unavailable"],
  [Code.RETRY, "unavailable"],
  [Code.NOT_LEADER, "unavailable"],
  [Code.OVERLOADED, "overloaded"],
  [Code.TOO_LARGE, "too_large"],
  [Code.INVALID, "invalid"],
  [Code.PERMISSION_DENIED, "permission_denied"],
  [Code.OUTCOME_EXPIRED, "outcome_expired"],
  [Code.CURSOR_EXPIRED, "cursor_expired"],
  [Code.IDEMPOTENCY_KEY_REUSED, "idempotency_key_reused"],
]);

export function convertFailure(failure: Failure): QGraphError {
  if (failure.uniqueViolation) return new UniqueViolationError(failure.uniqueViolation, failure.message);
  if (failure.code === Code.BOUND) return new BoundError(failure.key, failure.counter, `bound: ${failure.message}`);
  const code = errorCodes.get(failure.code) ?? "protocol";
  return new QGraphError(code, `${code.replaceAll("_", " ")}: ${failure.message}`);
}
