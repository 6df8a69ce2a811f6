import loadXxhash from "xxhash-wasm";
import { QGraphError } from "./errors.js";

export const limits = {
  keyBytes: 1024,
  counterNameBytes: 256,
  countersPerKey: 256,
  objectBytes: 1 << 20,
  writtenObjects: 10_000,
  writtenBytes: 16 << 20,
  readObjects: 100_000,
  lockedScans: 16,
  contendedKeys: 64,
  followedRefs: 64,
  followedLabels: 16,
  refreshedQueries: 1024,
  limitedScans: 256,
  keysPerRead: 4096,
} as const;

const encoder = new TextEncoder();
const loadedXxhash = { hash: undefined as ((text: string) => bigint) | undefined };

/** Must complete before hashKey or findShard is called. */
export async function loadHashFunction(): Promise<void> {
  loadedXxhash.hash ??= (await loadXxhash()).h64;
}

/** Returns the hash that names key in invalidations. */
export function hashKey(key: string): bigint {
  return loadedXxhash.hash!(key);
}

/** Returns the text between the first "{" and the next "}", or "" if there is none. */
function findTag(key: string): string {
  const start = key.indexOf("{");
  const end = start < 0 ? -1 : key.indexOf("}", start);
  return end < 0 ? "" : key.slice(start + 1, end);
}

/** Reports whether the object with key may leave its directory shard. */
export function isMovable(key: string): boolean {
  return findTag(key) === "" && !isSystemKey(key);
}

/** Returns the hash that stands for a group's name. It is 0 only for the empty name. */
export function hashGroup(name: string): bigint {
  return name === "" ? 0n : hashKey(name) || 1n;
}

/** Returns the directory shard of key. */
export function findShard(key: string, shardCount: number): number {
  return Number(hashKey(findTag(key) || key) % BigInt(shardCount));
}

/** Compares in the servers' order, by code point. JavaScript's own order is by UTF-16 code unit. */
export function compareKeys(first: string, second: string): number {
  for (let index = 0; index < first.length && index < second.length; index++) {
    const difference = first.codePointAt(index)! - second.codePointAt(index)!;
    if (difference !== 0) return difference;
  }
  return first.length - second.length;
}

/** Returns the least string above all keys that start with prefix. */
export function findPrefixEnd(prefix: string): string {
  const characters = [...prefix.replace(/\u{10FFFF}+$/u, "")];
  const next = characters.pop()!.codePointAt(0)! + 1;
  return characters.join("") + String.fromCodePoint(next === 0xd800 ? 0xe000 : next);
}

export function encodeText(text: string): Uint8Array {
  return encoder.encode(text);
}

export function quote(text: string): string {
  return JSON.stringify(text.slice(0, 60));
}

export function checkText(name: string, text: string, maxBytes: number): void {
  if (typeof text !== "string") throw new QGraphError("invalid", `${name} is of type ${typeof text}, expected a string`);
  if (!text.isWellFormed()) throw new QGraphError("invalid", `${name} ${quote(text)} has a lone surrogate`);
  // A UTF-16 code unit takes at most 3 bytes in UTF-8.
  if (text.length * 3 > maxBytes && encodeText(text).length > maxBytes) {
    throw new QGraphError("too_large", `${name} ${quote(text)} has ${encodeText(text).length} bytes; the limit is ${maxBytes}`);
  }
}

export function checkName(name: string, text: string, maxBytes: number): void {
  checkText(name, text, maxBytes);
  if (text === "") throw new QGraphError("invalid", `${name} is empty`);
}

export function isSystemKey(key: string): boolean {
  return key.startsWith("\0");
}

export function checkKey(key: string): void {
  checkName("key", key, limits.keyBytes);
  if (isSystemKey(key)) throw new QGraphError("invalid", `key ${quote(key)} starts with the reserved zero byte`);
}

export function checkPrefix(prefix: string): void {
  checkKey(prefix);
  if (findTag(prefix) === "") throw new QGraphError("invalid", `prefix ${quote(prefix)} must contain a whole {tag}`);
}

export function checkCount(name: string, count: number): void {
  if (!(count >= 0 && (Number.isInteger(count) || count === Infinity))) {
    throw new QGraphError("invalid", `${name} is ${count}, expected an integer of 0 or more`);
  }
}
