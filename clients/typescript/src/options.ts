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
  /** A token, or a function that is asked for one before each connection. */
  token?: string | (() => string | Promise<string>);
  tls?: TlsOptions;
  /** Also fail over to the servers that the cluster names. Default: true. Turn it off behind a proxy. */
  discoverServers?: boolean;
  /** Default: 32 MiB. 0 turns the cache off. */
  cacheBytes?: number;
  /** The default limit of `update`, `view` and `resolve`. Default: 10,000. */
  timeoutMs?: number;
  /** How long a server may leave a handshake or a ping unanswered. Default: 2,000. */
  pingTimeoutMs?: number;
  /** Called with the home server's URL after each connection, and with undefined after its loss. */
  onConnectionChange?: (url: string | undefined) => void;
}

export interface TransactionOptions extends CallOptions {
  /** Receives how the transaction ran, whatever its result. */
  onStats?: (stats: Stats) => void;
}

export interface IdempotentOptions extends TransactionOptions {
  /** Of all the principal's transactions with this key, at most one commits. A repeat returns undefined. */
  idempotencyKey: string;
}

/** Counts are sums over all runs of the function. */
export interface Stats {
  attempts: number;
  cacheHits: number;
  cacheMisses: number;
  /** The idempotency key had been committed before. */
  replayed: boolean;
}
