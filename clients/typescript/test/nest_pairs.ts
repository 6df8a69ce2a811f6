// A program for concurrent_nests.test.ts. It runs each pair of an outer operation and a nest's operation on one key,
// in both orders, and compares the outcome with that of the same operations in sequence. Its argument is a server's URL.
import assert from "node:assert/strict";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";

type Operation = (tx: Transaction, key: string, author: string) => unknown;

const isBrowser = process.execArgv.includes("--conditions=browser");
const client = await Client.connect({ urls: [process.argv[2]!] });
const failure = new Error("the function's own error");
const storedRef = { label: "stored", key: "depot" };
const operations: Record<string, Operation> = {
  modifyJson: (tx, key, author) => tx.modifyJson<string[]>(key, (authors) => void authors.push(author)),
  putJson: (tx, key, author) => tx.putJson(key, [author]),
  delete: (tx, key) => tx.delete(key),
  add: (tx, key, author) => tx.add(key, "count", author.length),
  addRef: (tx, key, author) => tx.addRef(key, { label: author, key: "depot" }),
  removeRef: (tx, key) => tx.removeRef(key, storedRef),
};
let keyCount = 0;

/** Runs body on a new object, and returns the error's code, if any, and the stored state. */
async function getOutcome(body: (tx: Transaction, key: string) => Promise<unknown>) {
  const key = `{pairs}/${process.pid}/${keyCount++}`;
  await client.update((tx) => tx.putJson(key, [], [storedRef]));
  const code = await client.update((tx) => body(tx, key)).then(() => undefined, (error) => error.code ?? error);
  const [[object], count] = await client.view((tx) => Promise.all([tx.getMany([key]), tx.getCounter(key, "count")]));
  return { code, text: object.exists ? object.text() : undefined, refs: object.refs, count };
}

function createEvent() {
  let resolve = () => {};
  return { promise: new Promise<void>((resolvePromise) => (resolve = resolvePromise)), resolve };
}

/** Starts outer while a nest of the given depth is open, before or after that nest's own operation. */
async function runConcurrently(tx: Transaction, key: string, outer: Operation, inner: Operation, { isOuterFirst = false, isUndone = false, depth = 1 }) {
  const [outerStart, outerEnd] = [createEvent(), createEvent()];
  const runInner = async (nested: Transaction) => {
    if (!isOuterFirst) await inner(nested, key, "nested");
    outerStart.resolve();
    if (isOuterFirst) await outerEnd.promise.then(() => inner(nested, key, "nested"));
    await nested.getCounter(key, "other");
    await yieldToEventLoop();
    if (isUndone) throw failure;
  };
  const results = await Promise.allSettled([
    tx.nest((nested) => (depth === 1 ? runInner(nested) : nested.nest(runInner))),
    outerStart.promise.then(() => outer(tx, key, "outer")).finally(outerEnd.resolve),
  ]);
  for (const result of results) if (result.status === "rejected" && result.reason !== failure) throw result.reason;
}

for (const [outerName, outer] of Object.entries(operations)) {
  for (const [innerName, inner] of Object.entries(operations)) {
    for (const isOuterFirst of [false, true]) {
      const expected = await getOutcome(async (tx, key) => {
        if (isOuterFirst) await outer(tx, key, "outer");
        await inner(tx, key, "nested");
        if (!isOuterFirst) await outer(tx, key, "outer");
      });
      for (const depth of [1, 2]) {
        const actual = await getOutcome((tx, key) => runConcurrently(tx, key, outer, inner, { isOuterFirst, depth }));
        // In a browser, a refused outer write fails the nest, and so the transaction with "invalid".
        const code = isBrowser && expected.code && actual.code === "invalid" ? "invalid" : expected.code;
        const pair = { outerName, innerName, isOuterFirst, depth };
        assert.deepEqual({ ...pair, ...actual }, { ...pair, ...expected, code });
      }
    }
  }
}

const { modifyJson, putJson } = operations as Record<"modifyJson" | "putJson", Operation>;
const readAndPut: Operation = async (tx, key, author) => tx.putJson(key, [...(await tx.getJson<string[]>(key)), author]);
async function checkOutcome(expected: string, body: (tx: Transaction, key: string) => Promise<unknown>) {
  const { code, text } = await getOutcome(body);
  assert.deepEqual([code, text], expected === "invalid" ? ["invalid", "[]"] : [undefined, expected], `${code}, ${text}: ${body}`);
}

// A read waits for the nest that has changed its key.
await checkOutcome(`["nested","outer"]`, (tx, key) => runConcurrently(tx, key, readAndPut, modifyJson, {}));
await checkOutcome(`["nested","outer"]`, (tx, key) => Promise.all([tx.nest((nested) => putJson(nested, key, "nested")), readAndPut(tx, key, "outer")]));
await checkOutcome(`["second"]`, (tx, key) => Promise.all([...["first", "second"].map((author) => tx.nest((nested) => putJson(nested, key, author))), tx.get(key)]));
await checkOutcome(`["later"]`, async (tx, key) => {
  const [, authors] = await Promise.all([tx.nest((nested) => putJson(nested, key, "nested")), tx.getJson(key), putJson(tx, key, "later")]);
  assert.deepEqual(authors, []);
});

// A nest may wait for an outer read that fails, and for an outer modifyJson.
for (const isUndone of [false, true]) {
  const putAndWait = (tx: Transaction, key: string, promise: Promise<unknown>) =>
    tx.nest(async (nested) => {
      putJson(nested, key, "nested");
      await promise;
      if (isUndone) throw failure;
    }).catch((error) => assert.equal(error, failure));
  await checkOutcome(isUndone ? `["outer"]` : `["nested","outer"]`, (tx, key) =>
    Promise.all([putAndWait(tx, key, assert.rejects(tx.get(`${key}/absent`), { code: "not_found" })), modifyJson(tx, key, "outer")]));
  await checkOutcome(isUndone ? "invalid" : `["nested","outer"]`, async (tx, key) => {
    const outerEnd = createEvent();
    const nest = putAndWait(tx, key, outerEnd.promise);
    await modifyJson(tx, key, "outer");
    outerEnd.resolve();
    await nest;
  });
}

// A put must not follow a read that has missed the change of a nest, even after another read, unless that nest fails.
await checkOutcome("invalid", async (tx, key) => {
  const readEnd = createEvent();
  const nest = tx.nest((nested) => (putJson(nested, key, "nested"), readEnd.promise));
  const authors = await tx.getJson<string[]>(key).finally(readEnd.resolve);
  await nest.then(() => tx.get(key));
  tx.putJson(key, [...authors, "outer"]);
});
await checkOutcome("invalid", async (tx, key) => {
  const outerEnd = createEvent();
  const nest = tx.nest((nested) => (putJson(nested, key, "nested"), outerEnd.promise));
  await readAndPut(tx, key, "outer");
  outerEnd.resolve();
  await nest;
});
await checkOutcome(`["nested","outer"]`, async (tx, key) => {
  await Promise.all([tx.nest((nested) => putJson(nested, key, "nested")), tx.get(key)]);
  await readAndPut(tx, key, "outer");
});
for (const outer of [modifyJson, readAndPut]) {
  await checkOutcome(isBrowser ? "invalid" : `["outer"]`, (tx, key) => runConcurrently(tx, key, outer, modifyJson, { isUndone: true }));
}

// That refusal applies at any depth of the nest.
await checkOutcome("invalid", async (tx, key) => {
  const outerEnd = createEvent();
  const nest = tx.nest((nested) => nested.nest((inner) => (putJson(inner, key, "nested"), outerEnd.promise)));
  await readAndPut(tx, key, "outer");
  outerEnd.resolve();
  await nest;
});

// It also applies to a read that precedes a queued nest, if the put follows that nest's change.
const queueNest = (tx: Transaction, key: string, start?: Promise<void>) =>
  Promise.all([tx.nest((_nested) => start), tx.nest((nested) => putJson(nested, key, "nested"))]);
await checkOutcome("invalid", (tx, key) => Promise.all([queueNest(tx, key), readAndPut(tx, key, "outer")]));
const reads: Operation[] = [(tx, key) => tx.get(key), (tx, key) => tx.getMany([key]), (tx, key) => tx.scan(key), (tx, key) => tx.traverse([key])];
for (const read of reads) {
  for (const isNested of [false, true]) {
    await checkOutcome("invalid", async (tx, key) => {
      const readEnd = createEvent();
      const nests = isNested ? tx.nest((nested) => queueNest(nested, key, readEnd.promise)) : queueNest(tx, key, readEnd.promise);
      await yieldToEventLoop();
      await read(tx, key, "outer");
      readEnd.resolve();
      await nests;
      await (isNested ? tx.nest((nested) => putJson(nested, key, "outer")) : putJson(tx, key, "outer"));
    });
  }
}
await checkOutcome(`["first","second","third","outer"]`, async (tx, key) => {
  await Promise.all([...["first", "second", "third"].map((author) => tx.nest((nested) => readAndPut(nested, key, author))), tx.get(key)]);
  await modifyJson(tx, key, "outer");
});
await checkOutcome(`["first","second","outer"]`, async (tx, key) => {
  await Promise.all(["first", "second"].map((author) => tx.nest((nested) => readAndPut(nested, key, author))));
  await readAndPut(tx, key, "outer");
});

// It also applies to a key that such a nest creates in the range of a scan or a query. A query also misses an open nest's key.
const indexName = `pairs${process.pid}`;
await client.createIndex({ name: indexName, prefix: `{pairs}/${process.pid}/`, fields: ["author"] });
const rangeReads: Record<string, (tx: Transaction, prefix: string) => Promise<unknown>> = {
  scan: (tx, prefix) => tx.scan(prefix),
  prefixQuery: (tx, prefix) => tx.query({ prefix }),
  indexQuery: (tx) => tx.query({ index: indexName, keysOnly: true }),
  count: (tx, prefix) => tx.count({ prefix }),
};
for (const [readName, read] of Object.entries(rangeReads)) {
  for (const isQueued of readName === "scan" ? [true] : [true, false]) {
    for (const variant of ["put", "read and put", "key outside the range", "failing nest"]) {
      let createdKey = "";
      const { code } = await getOutcome(async (tx, key) => {
        createdKey = variant === "key outside the range" ? `outside/${key}` : `${key}/created`;
        const readEnd = createEvent();
        const createKey = async (nested: Transaction) => {
          putJson(nested, createdKey, "nested");
          await nested.get(createdKey);
          await readEnd.promise;
          if (variant === "failing nest") throw failure;
        };
        const nests = Promise.allSettled([isQueued && tx.nest((_nested) => readEnd.promise), tx.nest(createKey)]);
        await read(tx, `${key}/`).finally(readEnd.resolve);
        await nests;
        await (variant === "read and put" ? readAndPut : putJson)(tx, createdKey, "outer");
      });
      const [created] = await client.view((tx) => tx.getMany([createdKey]));
      const expected = variant === "put" ? ["invalid", false] : [undefined, variant === "read and put" ? `["nested","outer"]` : `["outer"]`];
      assert.deepEqual([readName, isQueued, variant, code, created.exists && created.text()], [readName, isQueued, variant, ...expected]);
    }
  }
}

// It also applies if a browser attributes the read or the put to a nest whose function has no argument.
for (const put of [putJson, (tx, key, author) => tx.nest((nested) => putJson(nested, key, author))] satisfies Operation[]) {
  for (const isPutDuringNest of [false, true]) {
    await checkOutcome("invalid", async (tx, key) => {
      const [readEnd, putEnd] = [createEvent(), createEvent()];
      const nests = [tx.nest(() => readEnd.promise), tx.nest(() => putJson(tx, key, "nested")), tx.nest(() => putEnd.promise)];
      await yieldToEventLoop();
      await tx.get(key).finally(readEnd.resolve);
      if (!isPutDuringNest) putEnd.resolve();
      await nests[isPutDuringNest ? 1 : 2];
      await yieldToEventLoop();
      await Promise.all([put(tx, key, "outer"), yieldToEventLoop().then(putEnd.resolve), ...nests]);
    });
  }
}
await checkOutcome(`["first","second","third"]`, (tx, key) =>
  Promise.all(["first", "second", "third"].map((author) => tx.nest(() => yieldToEventLoop().then(() => readAndPut(tx, key, author))))));
await checkOutcome(`["third"]`, (tx, key) =>
  Promise.all([...["first", "second", "third"].map((author) => tx.nest(() => putJson(tx, key, author))), tx.get(key)]));

// The outer code's calls continue while the nest returns.
const modifyAfterReads: Operation = async (tx, key, author) => {
  for (let index = 0; index < 20; index++) await tx.getCounter(key, `counter${index}`);
  await modifyJson(tx, key, author);
};
await checkOutcome(`["nested","outer"]`, (tx, key) => runConcurrently(tx, key, modifyAfterReads, modifyJson, {}));
client.close();
