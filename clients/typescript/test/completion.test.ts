import assert from "node:assert/strict";
import { test } from "node:test";
import { requireCompletion } from "../src/completion.js";

test("the check of a result calls no getter and no iterator of the application", () => {
  let callCount = 0;
  const countCall = () => (callCount++, [][Symbol.iterator]());
  const getter = { get: countCall, enumerable: true };
  const methods = { [Symbol.iterator]: countCall, keys: countCall, values: countCall };
  const results = [
    Object.defineProperty({}, "total", getter),
    Object.defineProperty({}, "then", getter),
    Object.defineProperty([], 0, getter),
    Object.create(Object.defineProperty({}, Symbol.toStringTag, getter)),
    ...[[], new Set(), new Map()].map((container) => Object.assign(container, methods)),
  ];
  requireCompletion("body", results);
  assert.equal(callCount, 0);
});

test("the check of a result reads no hole of an array", () => {
  const sparse: unknown[] = [];
  sparse[100_000] = Promise.resolve();
  let readCount = 0;
  const counted = new Proxy(sparse, {
    get: (target, key) => (readCount++, Reflect.get(target, key)),
    getOwnPropertyDescriptor: (target, key) => (readCount++, Reflect.getOwnPropertyDescriptor(target, key)),
  });
  assert.throws(() => requireCompletion("body", counted), { code: "invalid" });
  assert.ok(readCount < 10, `${readCount} properties were read`);
});

test("a result may contain proxies that cannot be inspected", () => {
  const { proxy, revoke } = Proxy.revocable({}, {});
  revoke();
  const proxies = [proxy, new Proxy(new Map(), {}), new Proxy(new Set(), {})];
  assert.doesNotThrow(() => requireCompletion("body", proxies));
  assert.throws(() => requireCompletion("body", [...proxies, Promise.resolve()]), { code: "invalid" });
});

test("the check of a result finds a promise whose tag is a getter, as with zone.js", () => {
  const promise = Object.defineProperty(Promise.resolve(), Symbol.toStringTag, { get: () => "Promise" });
  assert.throws(() => requireCompletion("body", [promise]), { code: "invalid" });
});

test("the check of a result finds a promise that only has a then method, as with Bluebird", () => {
  class LibraryPromise {
    then(): void {}
  }
  assert.throws(() => requireCompletion("body", [new LibraryPromise()]), { code: "invalid" });
  assert.doesNotThrow(() => requireCompletion("body", [{ if: "late", then: "reassign" }]));
});
