import type { GraphObject, Ref } from "./object.js";
import type { PatchOperation } from "./patch.js";
import type { Page, Query, Totals } from "./query.js";
import type { Bounds } from "./writes.js";

export interface ScanOptions {
  /** Skips the keys up to and including this one. Pass the last key of the previous page. */
  after?: string;
  /** The most objects to return. Default: no limit. */
  limit?: number;
}

export interface TraverseOptions {
  /** The labels of the references to follow. Default: all. */
  labels?: readonly string[];
  /** The most references between a root and a result. Default: 1. */
  depth?: number;
  /** The most objects to return. Default: no limit. */
  limit?: number;
}

/** The reads of a transaction. They see its own writes. */
export interface ReadTransaction {
  /** Returns an object, or throws "not_found". */
  get(key: string): Promise<GraphObject>;
  /** Returns an object's value parsed as JSON, or throws "not_found". */
  getJson<T = unknown>(key: string): Promise<T>;
  /** Returns the objects in order, in one round trip or none. An absent object has `exists: false`. */
  getMany<const Keys extends readonly string[]>(keys: Keys): Promise<{ -readonly [Index in keyof Keys]: GraphObject }>;
  /** Returns a counter's value, which is 0 if nothing was ever added to it. */
  getCounter(key: string, counter: string): Promise<bigint>;
  /** Returns the objects whose keys start with prefix, in key order. The prefix must contain a whole `{tag}`. */
  scan(prefix: string, options?: ScanOptions): Promise<GraphObject[]>;
  /** Returns the results of query. The transaction conflicts with those that add a result to the page, or remove or change one. */
  query(query: Query): Promise<Page>;
  /** Returns the number of results of query, without reading them. */
  count(query: Query): Promise<number>;
  /** Counts the results of query, which has no limit, and adds up `field`, which is one of the fields of its index. */
  sum(query: Query, field: string): Promise<Totals>;
  /** Returns each object that is reached from roots once, in breadth-first order. */
  traverse(roots: readonly string[], options?: TraverseOptions): Promise<GraphObject[]>;
  /** Ends this run, and reruns the function once something that it read has changed. */
  wait(): never;
}

/** A read-write transaction. Writes are buffered until the commit, so they return at once. */
export interface Transaction extends ReadTransaction {
  /** Replaces an object's value and references, or creates it. Its counters stay. */
  put(key: string, value: string | Uint8Array, refs?: readonly Ref[]): void;
  /** Is `put` with the JSON encoding of value, so it replaces the references too. */
  putJson(key: string, value: unknown, refs?: readonly Ref[]): void;
  /**
   * Lets modify change an object's JSON value in place, or return a changed copy. It keeps all else: the
   * references, and the digits of numbers. An integer that is not a safe `number` is a `bigint`.
   */
  modifyJson<T = unknown>(key: string, modify: (value: T) => T | void): Promise<void>;
  /**
   * Applies a JSON Patch (RFC 6902), or its text, to an object's value. It keeps the references, and the text of all else.
   * It throws "patch_failed", and writes nothing, if a test fails, a path is absent or the value is not JSON.
   */
  patchJson(key: string, patch: readonly PatchOperation[] | string): Promise<void>;
  /** Removes an object and its counters. */
  delete(key: string): void;
  /** Changes a counter without reading it. `update` throws "bound" if the result is outside bounds. */
  add(key: string, counter: string, delta: number | bigint, bounds?: Bounds): void;
  /** Adds a reference unless it is there, without reading the object. */
  addRef(key: string, ref: Ref): void;
  removeRef(key: string, ref: Ref): void;
  /**
   * Moves an object to the shard of group, without reading it or changing its version. An empty group returns it
   * to automatic placement. `update` throws "not_found" if the object is absent.
   */
  setGroup(key: string, group: string): void;
  /**
   * Runs body, and undoes its writes if it throws. body must use its own argument: until the result settles, any use of
   * this transaction fails it with "invalid". So does a call of nest while a read is in progress.
   */
  nest<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T>;
}
