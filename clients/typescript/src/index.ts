export { Client } from "./client.js";
export type { CallOptions } from "./deadline.js";
export { type ErrorCode, hasCode, PendingError, QGraphError } from "./errors.js";
export { GraphObject, type Ref } from "./object.js";
export type { ClientOptions, IdempotentOptions, Stats, TlsOptions, TransactionOptions } from "./options.js";
export type { ReadTransaction, ScanOptions, Transaction, TraverseOptions } from "./transaction.js";
export type { Frame } from "./watched.js";
export type { Watcher, WatchOptions } from "./watcher.js";
export type { Bounds } from "./writes.js";
