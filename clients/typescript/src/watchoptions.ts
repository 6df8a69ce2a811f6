import { create } from "@bufbuild/protobuf";
import { QGraphError } from "./errors.js";
import { checkCount, checkKey, checkName, checkPrefix, compareKeys, limits } from "./keyspace.js";
import { encodeQuery, encodeSum, type Query } from "./query.js";
import type { TraverseOptions } from "./transaction.js";
import * as wire from "./wire.js";

/** Selects `keys` and `prefixes`, or a `traversal`, a `query` or both. A watch with a `traversal`, a `query` or `counters` is a live query. */
export interface WatchOptions {
  /** The objects to watch. They need not exist. */
  keys?: readonly string[];
  /** Selects all objects whose keys start with one of these. Each must contain a whole `{tag}`. */
  prefixes?: readonly string[];
  /** Selects the objects that `tx.traverse` would return. They come and go as references change. It has either `roots` or a `query`, whose objects are the roots. */
  traversal?: TraverseOptions & { roots?: readonly string[] };
  /** Selects the objects that `tx.query` would return, each once. Its range must be of an index or within one `{tag}`. */
  query?: Omit<Query, "keysOnly">;
  /** Watches only the number of results of `query`, in the frames' `totals`. It has no `traversal` and no `counters`. */
  count?: boolean;
  /** Is `count` with the sum of this field, as in `tx.sum`. */
  sum?: string;
  /** The names of the counters to watch on every selected object. */
  counters?: readonly string[];
  /** The least time between frames. Default: 25. */
  intervalMs?: number;
  /** Called whenever `isCurrent` changes. */
  onCurrentChange?: (isCurrent: boolean) => void;
  /** Aborting it closes the watcher. */
  signal?: AbortSignal;
}

const maxTargets = 10_000;
const maxIntervalMs = 3_600_000;

function sortDistinct(texts: readonly string[]): string[] {
  return [...new Set(texts)].sort(compareKeys);
}

/** Returns the prefixes that start with no other, sorted. */
function listOutermost(prefixes: readonly string[]): string[] {
  const outermost: string[] = [];
  for (const prefix of sortDistinct(prefixes)) if (outermost.length === 0 || !prefix.startsWith(outermost.at(-1)!)) outermost.push(prefix);
  return outermost;
}

/** Checks options, and returns the request that opens their watch, without its ID. */
export function encodeWatchRequest(options: WatchOptions): wire.WatchRequest {
  const { keys = [], prefixes = [], traversal, query, count, sum, counters = [], intervalMs = 25 } = options;
  checkCount("intervalMs", intervalMs);
  for (const name of counters) checkName("counter name", name, limits.counterNameBytes);
  const hasTargets = keys.length + prefixes.length > 0;
  if ([hasTargets, traversal?.roots?.length, query].filter(Boolean).length !== 1 || (hasTargets && traversal)) {
    throw new QGraphError("invalid", "a watch needs exactly one of: keys and prefixes, a traversal with roots, a query");
  }
  if ((count || sum !== undefined) && (!query || traversal || counters.length > 0)) {
    throw new QGraphError("invalid", "a watch of a count or a sum needs a query, and has no traversal and no counters");
  }
  if (query?.limit === 0) throw new QGraphError("invalid", "the watched query has limit 0");
  checkTargets(traversal?.roots ?? keys, prefixes);
  const request = create(wire.WatchRequestSchema, { intervalMs: Math.min(Math.max(intervalMs, 1), maxIntervalMs) });
  if (hasTargets && counters.length === 0) return { ...request, keys: sortDistinct(keys), prefixes: listOutermost(prefixes) };
  const selection = traversal ? encodeTraversal(traversal) : { roots: sortDistinct(keys), prefixes: listOutermost(prefixes) };
  const range = query && (sum === undefined ? { ...encodeQuery(query), countsOnly: !!count } : encodeSum(query, sum));
  return { ...request, query: create(wire.LiveQuerySchema, { ...selection, ...(traversal ? { rootRange: range } : { range }), counters: sortDistinct(counters) }) };
}

function checkTargets(keys: readonly string[], prefixes: readonly string[]): void {
  keys.forEach(checkKey);
  prefixes.forEach(checkPrefix);
  const count = keys.length + prefixes.length;
  if (count > maxTargets) throw new QGraphError("too_large", `the watch has ${count} keys and prefixes; the limit is ${maxTargets}`);
}

function encodeTraversal({ roots = [], labels = [], depth = 1, limit = Infinity }: NonNullable<WatchOptions["traversal"]>) {
  checkCount("depth", depth);
  checkCount("limit", limit);
  if (limit === 0) throw new QGraphError("invalid", "the watched traversal has limit 0");
  if (limit > maxTargets && limit < Infinity) throw new QGraphError("too_large", `the watched traversal has limit ${limit}, expected at most ${maxTargets}`);
  return { roots: [...roots], labels: sortDistinct(labels), depth: Math.min(depth, maxTargets), limit: limit === Infinity ? 0 : limit };
}
