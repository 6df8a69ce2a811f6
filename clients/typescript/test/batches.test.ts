import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Client, type GraphObject, type Transaction } from "@dalmoor-freight/qgraph";
import { Connection } from "../dist/connection.js";
import { Code, type Commit, type Request, ResponseSchema } from "../dist/wire.js";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;
let client: Client;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
  client = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 60_000 });
});

after(async () => {
  client?.close();
  await cluster.stop();
});

/** Runs 8 transactions that contend for hotKey, and so tend to form a batch. Each gets the next serial number. */
function runContendedBurst<T>(hotKey: string, run: (tx: Transaction, serialNumber: number) => Promise<T> | T): Promise<T[]> {
  const runInTurn = async (tx: Transaction) => {
    const serialNumber = await tx.getJson<number>(hotKey);
    tx.putJson(hotKey, serialNumber + 1);
    return run(tx, serialNumber);
  };
  return Promise.all(Array.from({ length: 8 }, () => client.update(runInTurn)));
}

const findCommit = ({ operation }: Request): Commit | undefined => (operation.case === "commit" ? operation.value : undefined);

test("a batch whose reply is lost leaves no version that is not stored", async (context) => {
  await client.update((tx) => ["creations", "created/0"].forEach((key) => tx.put(key, "0")));
  const { call } = Connection.prototype;
  let lostCount = 0;
  context.mock.method(Connection.prototype, "call", async function (this: Connection, request: Request) {
    const response = await call.call(this, request);
    if (!findCommit(request)?.isBatch || response.failure) return response;
    lostCount++;
    return create(ResponseSchema, { failure: { code: Code.IN_DOUBT } });
  });
  const createNext = (tx: Transaction, serialNumber: number): Promise<GraphObject> => {
    tx.put(`created/${serialNumber + 1}`, "");
    return tx.get(`created/${serialNumber}`);
  };
  while (lostCount < 3) {
    for (const kept of await runContendedBurst("creations", createNext)) {
      const stored = await client.view((tx) => tx.get(kept.key));
      assert.ok([0n, stored.version].includes(kept.version), `${kept.key} was kept with the version ${kept.version}, and is stored with ${stored.version}`);
    }
  }
});

test("a batch does not merge a deletion and a later put, which would keep the object's group", async (context) => {
  await client.update((tx) => tx.put("deletions", "0"));
  const spy = context.mock.method(Connection.prototype, "call");
  const listBatches = () => spy.mock.calls.flatMap((call) => findCommit(call.arguments[0]) ?? []).filter((commit) => commit.isBatch);
  while (listBatches().length < 5) {
    await runContendedBurst("deletions", (tx, serialNumber) => {
      const key = `recreated/${serialNumber >> 1}`;
      if (serialNumber % 2 === 0) tx.delete(key);
      else tx.put(key, "");
    });
  }
  const writes = listBatches().flatMap((commit) => commit.parts.flatMap((part) => part.writes));
  assert.deepEqual(writes.filter((write) => write.clearCounters).map((write) => write.key), []);
});

test("an update that reads a hot object gets its bound violation", async (context) => {
  await client.update((tx) => ["full/depot", "full/truck"].forEach((key) => tx.put(key, "0")));
  const writer = await Client.connect({ urls: cluster.listUrls(), timeoutMs: 60_000 });
  context.after(() => writer.close());
  // A write follows each refusal that has ended its lock, and precedes the validation of its reads.
  const { call } = Connection.prototype;
  context.mock.method(Connection.prototype, "call", async function (this: Connection, request: Request) {
    const response = await call.call(this, request);
    if (response.failure?.code === Code.BOUND && !findCommit(request)!.keepsAdvisoryLock) await writer.update((tx) => tx.put("full/depot", "1"));
    return response;
  });
  let runCount = 0;
  const overload = async (tx: Transaction) => {
    assert.ok(++runCount <= 10, "the update has run 10 times");
    await tx.get("full/depot");
    tx.add("full/truck", "load", 2, { max: 1 });
  };
  await assert.rejects(client.update(overload), { code: "bound" });
});

test("adds that violate a bound fail within their batches", async (context) => {
  await client.update((tx) => tx.put("capacity", "0"));
  const spy = context.mock.method(Connection.prototype, "call");
  const isCheckedBatch = ({ isBatch, parts }: Commit) => isBatch && parts.some(({ reads }) => reads.some(({ counter }) => counter === "load"));
  const addLoad = async (tx: Transaction, delta: number) => {
    tx.putJson("capacity", (await tx.getJson<number>("capacity")) + 1);
    tx.add("capacity", "load", delta, { max: 1_000_000 });
  };
  let commitCount = 0;
  for (let roundCount = 1; !spy.mock.calls.flatMap((call) => findCommit(call.arguments[0]) ?? []).some(isCheckedBatch); roundCount++) {
    assert.ok(roundCount <= 100, "no batch has read the counter");
    const deltas = [1, 1, 2_000_000, 1, 1, 1, 2_000_000, 1];
    const codes = await Promise.all(deltas.map((delta) => client.update((tx) => addLoad(tx, delta)).then(() => "", (error: { code: string }) => error.code)));
    assert.deepEqual(codes, deltas.map((delta) => (delta === 1 ? "" : "bound")));
    commitCount += 6;
  }
  const stored = await client.view(async (tx) => [await tx.getJson<number>("capacity"), Number(await tx.getCounter("capacity", "load"))]);
  assert.deepEqual(stored, [commitCount, commitCount]);
});
