import type { Conflict } from "./conflicts.js";
import type { CallOptions } from "./deadline.js";

/** PEM text, for Node.js only. */
export interface TlsOptions {
  /** The content of the cluster's `ca.pem`. */
  ca?: string;
  /** A client certificate and its key. */
  certificate?: string;
}

export interface ClientOptions {
  /** HTTP addresses of servers, such as `http://127.0.0.1:7401`. They are tried in order. */
  urls: readonly string[];
  /**
   * A token, or a function that is asked for one before each connection and whenever half of the connection's remaining
   * lifetime has passed. A new token with the same name and rights keeps the connection, its cache and its watches.
   */
  token?: string | (() => string | Promise<string>);
  tls?: TlsOptions;
  /** Also use the servers that the cluster names, for failover and hot objects. Default: true. Turn it off behind a proxy. */
  discoverServers?: boolean;
  /** Default: 32 MiB. 0 turns the cache off. */
  cacheBytes?: number;
  /** The default limit of `update`, `view` and `resolve`. Default: 10,000. */
  timeoutMs?: number;
  /** The default of `TransactionOptions.maxQueueDelayMs`. */
  maxQueueDelayMs?: number;
  /** How long a server may leave a handshake or a ping unanswered. Default: 2,000. */
  pingTimeoutMs?: number;
  /** Called with the session server's URL after each connection, and with undefined after its loss. */
  onConnectionChange?: (url: string | undefined) => void;
}

export interface TransactionOptions extends CallOptions {
  /** Use only the capacity that other transactions leave, apart from a small guaranteed share. */
  background?: boolean;
  /**
   * Bounds each wait in a queue of saturated servers or of a hot object; a longer one fails as "overloaded". Default: a third
   * of the timeout. Interactive callers should set about 100, and pools of workers `Infinity`.
   */
  maxQueueDelayMs?: number;
  /** For `update` and `call`: a text of up to 1,024 bytes, such as the end user, which the change feed shows with the transaction. */
  annotation?: string;
  /** Receives how the transaction ran, whatever its result. */
  onStats?: (stats: Stats) => void;
}

export interface IdempotentOptions extends TransactionOptions {
  /** Of all the principal's transactions with this key, at most one commits. A repeated `update` returns undefined. */
  idempotencyKey: string;
}

/** Counts are sums over all runs of the function. */
export interface Stats {
  attempts: number;
  cacheHits: number;
  cacheMisses: number;
  /** The idempotency key had been committed before. */
  replayed: boolean;
  /** Why the transaction was rerun or had to wait: the first 8 distinct causes. `qgraph status` has those of a call. */
  conflicts: Conflict[];
}
