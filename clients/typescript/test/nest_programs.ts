// A program for concurrent_nests.test.ts. It runs seeded random transactions of concurrent steps and nests, which append unique
// numbers to two lists. A commit must store exactly the numbers outside the failed nests. Its argument is a server's URL.
import assert from "node:assert/strict";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { Client, type Transaction } from "@dalmoor-freight/qgraph";

type Step = (tx: Transaction) => Promise<unknown>;

const seedCount = 300;
const maxNestDepth = 3;
const overlayTimeoutMs = 1000;
const isBrowser = process.execArgv.includes("--conditions=browser");
const client = await Client.connect({ urls: [process.argv[2]!] });
const failure = new Error("the function's own error");

function generateProgram(seed: number, keys: string[]) {
  let state = seed;
  const getRandom = (limit: number) => Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * limit);
  const expected = keys.map((): number[] => []);
  let stepCount = 0;
  let hasFailingNest = false;

  const generateStep = (depth: number, isUndone: boolean): Step => {
    const [id, kind, keyIndex] = [stepCount++, getRandom(depth < maxNestDepth ? 7 : 5), getRandom(keys.length)];
    const key = keys[keyIndex]!;
    if (kind === 0) return () => yieldToEventLoop();
    if (kind === 1) return (tx) => tx.get(`${key}/absent/${id}`).catch((error) => error.code === "not_found" || Promise.reject(error));
    if (kind < 5) {
      if (!isUndone) expected[keyIndex]!.push(id);
      if (seed % 2 === 0) return (tx) => tx.modifyJson<number[]>(key, (ids) => void ids.push(id));
      // Without nests this is atomic: it has its own turn of the event loop, and key is already in the read set.
      return (tx) => yieldToEventLoop().then(async () => tx.putJson(key, [...(await tx.getJson<number[]>(key)), id]));
    }
    const isFailing = getRandom(4) === 0 && seed % 3 !== 0;
    hasFailingNest ||= isFailing;
    const body = generateBody(depth + 1, isUndone || isFailing);
    return (tx) => tx.nest((nested) => body(nested).then(() => isFailing && Promise.reject(failure))).catch((error) => error === failure || Promise.reject(error));
  };
  const generateBody = (depth: number, isUndone: boolean): Step => {
    const generateBranch = () => Array.from({ length: 1 + getRandom(3) }, () => generateStep(depth, isUndone));
    const branches = Array.from({ length: (depth === 0 ? 2 : 1) + getRandom(3) }, generateBranch);
    return (tx) => Promise.all(branches.map(async (steps) => {
      for (const step of steps) await step(tx);
    }));
  };
  return { body: generateBody(0, false), expected, hasFailingNest };
}

for (let seed = 0; seed < seedCount; seed++) {
  const keys = ["first", "second"].map((name) => `{programs}/${process.pid}/${seed}/${name}`);
  const { body, expected, hasFailingNest } = generateProgram(seed, keys);
  await client.update((tx) => keys.forEach((key) => tx.putJson(key, [])));
  const startMs = performance.now();
  const error = await client.update((tx) => tx.getMany(keys).then(() => body(tx))).then(() => undefined, (error) => error);
  const hasTimedOut = error?.code === "invalid" && performance.now() - startMs >= overlayTimeoutMs; // on a stalled machine
  const lists = (await client.view((tx) => tx.getMany(keys))).map((object) => object.json<number[]>().sort((left, right) => left - right));
  // A browser cannot attribute an outer call during a nest that fails.
  const isRefused = hasTimedOut || (isBrowser && hasFailingNest && /during a nest that failed/.test(error?.message));
  assert.deepEqual({ seed, error, lists }, isRefused ? { seed, error, lists: [[], []] } : { seed, error: undefined, lists: expected });
}
client.close();
