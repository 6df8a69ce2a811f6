// A program for nest.test.ts, which runs it with each build of the client. Its argument is a server's URL.
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";

type Body = (tx: Transaction, prefix: string) => Promise<unknown>;

const client = await Client.connect({ urls: [process.argv[2]!], timeoutMs: 60_000 });
const failure = new Error("the function's own error");
const ignoreError = () => {};
let prefixCount = 0;

/** Runs body in an update. expected is the error's code, or the names of the keys that the commit has put under prefix. */
async function expectOutcome(name: string, expected: string | string[], body: Body): Promise<void> {
  const prefix = `{nest-${process.pid}}/${prefixCount++}/`;
  const code = await client.update((tx) => body(tx, prefix)).then(() => undefined, (error) => error.code ?? error);
  const names = (await client.view((tx) => tx.scan(prefix))).map(({ key }) => key.slice(prefix.length));
  assert.deepEqual({ name, code, names }, typeof expected === "string" ? { name, code: expected, names: [] } : { name, code: undefined, names: expected });
}

const calls: Record<string, (tx: Transaction, key: string) => unknown> = {
  get: (tx, key) => tx.get(key),
  getJson: (tx, key) => tx.getJson(key),
  getMany: (tx, key) => tx.getMany([key]),
  getCounter: (tx, key) => tx.getCounter(key, "count"),
  scan: (tx, key) => tx.scan(key),
  query: (tx, key) => tx.query({ prefix: key }),
  count: (tx, key) => tx.count({ prefix: key }),
  traverse: (tx, key) => tx.traverse([key]),
  modifyJson: (tx, key) => tx.modifyJson(key, () => 1),
  nest: (tx) => tx.nest(() => {}),
  wait: (tx) => tx.wait(),
  put: (tx, key) => tx.put(key, ""),
  putJson: (tx, key) => tx.putJson(key, 1),
  delete: (tx, key) => tx.delete(key),
  add: (tx, key) => tx.add(key, "count", 1),
  addRef: (tx, key) => tx.addRef(key, { label: "next", key }),
  removeRef: (tx, key) => tx.removeRef(key, { label: "next", key }),
  setGroup: (tx) => tx.setGroup("untagged", "north"),
};
const asyncCallCount = Object.keys(calls).indexOf("nest") + 1;

for (const [index, [name, call]] of Object.entries(calls).entries()) {
  const expectRefusal = (when: string, overlap: (tx: Transaction, tryCall: () => Promise<unknown>) => Promise<unknown>) =>
    expectOutcome(`${name} ${when}`, "invalid", async (tx, prefix) => {
      tx.putJson(`${prefix}key`, 0);
      await overlap(tx, async () => call(tx, `${prefix}key`)).catch(ignoreError);
    });
  await expectRefusal("at the start of a nest", (tx, tryCall) => tx.nest(() => tryCall().catch(ignoreError)));
  await expectRefusal("later in an inner nest", (tx, tryCall) => tx.nest((nested) => nested.nest(() => yieldToEventLoop().then(tryCall))));
  await expectRefusal("beside a nest", (tx, tryCall) => Promise.allSettled([tx.nest(() => {}), tryCall()]));
  if (index < asyncCallCount) await expectRefusal("before a nest", (tx, tryCall) => Promise.allSettled([tryCall(), tx.nest(() => {})]));
}

await expectOutcome("a late handler of a failed nest writes through the outer transaction", "invalid", async (tx, prefix) => {
  await tx.nest((nested) => {
    nested.get(`${prefix}absent`).catch(() => tx.put(`${prefix}late`, "")).catch(ignoreError);
    throw failure;
  }).catch(ignoreError);
  await tx.getMany([`${prefix}first`]);
  await tx.getMany([`${prefix}second`]);
});

// Expected to fail in a browser (docs/limits.md). It has no asynchronous context, so the write commits like one of the outer function.
const timerOutcome = process.execArgv.includes("--conditions=browser") ? ["late"] : "invalid";
await expectOutcome("a timer of a failed nest writes through the outer transaction", timerOutcome, async (tx, prefix) => {
  let [endNest, written] = [() => {}, Promise.resolve()];
  const nestEnded = new Promise<void>((resolve) => (endNest = resolve));
  await tx.nest(() => {
    written = nestEnded.then(() => yieldToEventLoop()).then(() => tx.put(`${prefix}late`, "")).catch(ignoreError);
    throw failure;
  }).catch(ignoreError);
  endNest();
  await written;
});

// Without AsyncResource.bind, the task has the context of the nest, as the timer above does.
for (const isBound of [false, true]) {
  await expectOutcome(`a queue that a failed nest has started runs an outer task, bound: ${isBound}`, isBound ? ["late"] : timerOutcome, async (tx, prefix) => {
    let [submitTask, drained] = [(_task: () => void) => {}, Promise.resolve()];
    await tx.nest(() => {
      drained = new Promise<() => void>((resolve) => (submitTask = resolve)).then((task) => task());
      throw failure;
    }).catch(ignoreError);
    const task = () => tx.put(`${prefix}late`, "");
    submitTask(isBound ? AsyncResource.bind(task) : task);
    await drained;
  });
}

await expectOutcome("a timer of the outer function writes after a failed nest", ["outer"], async (tx, prefix) => {
  await tx.nest(() => yieldToEventLoop().then(() => Promise.reject(failure))).catch(ignoreError);
  await yieldToEventLoop();
  tx.put(`${prefix}outer`, "");
});

await expectOutcome("a late handler of a failed nest writes through its argument", ["outer"], async (tx, prefix) => {
  await tx.nest((nested) => Promise.all([
    nested.get(`${prefix}first`),
    nested.get(`${prefix}second`).catch(() => nested.put(`${prefix}late`, "")),
  ])).catch(ignoreError);
  tx.put(`${prefix}outer`, "");
});

await expectOutcome("a branch of a failed nest continues after the function has returned", ["outer"], async (tx, prefix) => {
  let resumeBranch = () => {};
  const resumed = new Promise<void>((resolve) => (resumeBranch = resolve));
  await tx.nest((nested) => Promise.all([resumed.then(() => nested.put(`${prefix}late`, "")), Promise.reject(failure)])).catch(ignoreError);
  tx.put(`${prefix}outer`, "");
  void (async () => {
    for (let microtaskCount = 0; microtaskCount < 100; microtaskCount++) await undefined;
    resumeBranch();
  })();
});

for (const isNested of [false, true]) {
  for (const handledIndex of [0, 1, 2]) {
    const catchAbsentReads: Body = async (tx, prefix) => {
      const keys = ["a", "b", "c"].map((name) => prefix + name);
      const putAfterRead = () => tx.getMany([`${prefix}default`]).then(() => tx.put(`${prefix}handler`, ""));
      await tx.getMany(keys); // so that the reads fail together
      await Promise.all(keys.map((key, index) => (index === handledIndex ? tx.get(key).catch(putAfterRead) : tx.get(key)))).catch(ignoreError);
      tx.put(`${prefix}main`, "");
    };
    await expectOutcome(`a caught Promise.all of absent reads, with a handler at ${handledIndex}`, ["handler", "main"], (tx, prefix) =>
      isNested ? tx.nest((nested) => catchAbsentReads(nested, prefix)) : catchAbsentReads(tx, prefix));
  }
}

await expectOutcome("a nest follows a caught Promise.all of absent reads", ["nested"], async (tx, prefix) => {
  tx.delete(`${prefix}local`);
  await Promise.all(["local", "a", "b"].map((name) => tx.get(prefix + name))).catch(ignoreError);
  await tx.nest((nested) => nested.put(`${prefix}nested`, ""));
});

await expectOutcome("a read that is not awaited follows a caught failure", "transaction_done", async (tx, prefix) => {
  await Promise.all(["a", "b"].map((name) => tx.get(prefix + name))).catch(ignoreError);
  tx.getMany([`${prefix}c`]).catch(ignoreError);
});

await expectOutcome("the handlers of concurrent failed reads run in turn", ["count"], async (tx, prefix) => {
  const [countKey, stopKeys] = [`${prefix}count`, Array.from({ length: 1500 }, (_, index) => `${prefix}stop/${index}`)];
  tx.putJson(countKey, 0);
  const countStop = async () => tx.putJson(countKey, (await tx.getJson<number>(countKey)) + 1);
  await tx.getMany(stopKeys);
  await Promise.all([tx.scan("{unrelated}/"), ...stopKeys.map((key) => tx.get(key).catch(countStop))]);
  assert.equal(await tx.getJson(countKey), stopKeys.length);
});

/** Returns a program of concurrent steps and successive nests, which append unique numbers to a list, and the numbers outside failed nests. */
function generateProgram(seed: number, key: string) {
  const maxNestDepth = 3;
  let state = seed;
  const getRandom = (limit: number) => Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * limit);
  const generateList = <T>(generate: () => T) => Array.from({ length: 1 + getRandom(3) }, generate);
  const expected: number[] = [];
  let stepCount = 0;
  type Step = (tx: Transaction) => Promise<unknown>;

  const runInOrder = (steps: Step[]): Step => async (tx) => {
    for (const step of steps) await step(tx);
  };
  const generateCall = (isUndone: boolean): Step => {
    const [id, kind] = [stepCount++, getRandom(4)];
    if (kind === 0) return () => yieldToEventLoop();
    if (kind === 1) return (tx) => tx.get(`${key}/absent/${id}`).catch((error) => error.code === "not_found" || Promise.reject(error));
    if (!isUndone) expected.push(id);
    return (tx) => tx.modifyJson<number[]>(key, (ids) => void ids.push(id));
  };
  const generateStep = (depth: number, isUndone: boolean): Step => {
    if (depth === maxNestDepth || getRandom(2) === 0) {
      const branches = generateList(() => runInOrder(generateList(() => generateCall(isUndone))));
      return (tx) => Promise.all(branches.map((branch) => branch(tx)));
    }
    const isFailing = getRandom(3) === 0;
    const body = runInOrder(generateList(() => generateStep(depth + 1, isUndone || isFailing)));
    return (tx) => tx.nest((nested) => body(nested).then(() => isFailing && Promise.reject(failure))).catch((error) => error === failure || Promise.reject(error));
  };
  return { body: runInOrder(generateList(() => generateStep(0, false))), expected };
}

for (let seed = 0; seed < 300; seed++) {
  const key = `{programs}/${process.pid}/${seed}`;
  const { body, expected } = generateProgram(seed, key);
  await client.update((tx) => tx.putJson(key, []));
  await client.update(body);
  const ids = (await client.view((tx) => tx.getJson<number[]>(key))).sort((left, right) => left - right);
  assert.deepEqual({ seed, ids }, { seed, ids: expected });
}
client.close();
