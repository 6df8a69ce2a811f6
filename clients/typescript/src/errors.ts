import { Code, type Failure } from "./wire.js";

/** The cause of a QGraphError. */
export type ErrorCode =
  | "not_found"
  | "bound"
  | "unavailable"
  | "overloaded"
  | "too_large"
  | "invalid"
  | "permission_denied"
  | "outcome_expired"
  | "read_only"
  | "transaction_done"
  | "timeout"
  | "aborted"
  | "closed"
  | "protocol";

/** Thrown by `update`, it means that the transaction did not commit and never will. */
export class QGraphError extends Error {
  override readonly name = "QGraphError";
  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(`qgraph: ${message}`, options);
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

/** Reports whether error is a QGraphError with one of the given codes. */
export function hasCode(error: unknown, ...codes: ErrorCode[]): error is QGraphError {
  return error instanceof QGraphError && codes.includes(error.code);
}

// These end one run of a transaction function, and never reach the caller of update or view.
export const conflictSignal = new Error("qgraph: the transaction conflicts with another and will be rerun");
export const waitSignal = new Error("qgraph: the transaction waits for a change and will be rerun");
export const connectionLostSignal = new Error("qgraph: connection to the home server lost");

const errorCodes = new Map<Code, ErrorCode>([
  [Code.BOUND, "bound"],
  [Code.NOT_FOUND, "not_found"],
  [Code.UNAVAILABLE, "unavailable"],
  [Code.OVERLOADED, "overloaded"],
  [Code.TOO_LARGE, "too_large"],
  [Code.INVALID, "invalid"],
  [Code.PERMISSION_DENIED, "permission_denied"],
  [Code.OUTCOME_EXPIRED, "outcome_expired"],
]);

export function convertFailure(failure: Failure): QGraphError {
  const code = errorCodes.get(failure.code) ?? "protocol";
  return new QGraphError(code, `${code.replace("_", " ")}: ${failure.message}`);
}
