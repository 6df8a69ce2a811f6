// The scenarios of `qgraph bench scenarios`, from TypeScript, with a round trip of 1 ms.
// Run it with `npm run build && npx tsx bench/scenarios.ts [NAME...]`.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type GraphObject, type ReadTransaction, type Transaction } from "@dalmoor-freight/qgraph";
import { TestCluster } from "../test/cluster.js";
import { drawIndex, formatPercentile, type Load, runChildren, runLoad, runProgram } from "./load.js";

/** Objects come in pairs whose amounts sum to zero. */
interface Scenario {
  pairCount: number;
  /** The number of {tag} ranges that hold the pairs. Writers create and delete the pairs of a range. */
  rangeCount?: number;
  writerRate: number;
  /** Returns a pair that every writer changes too. */
  getHotPair?: () => number;
  disturbanceRate: number;
  disturb: (client: Client, data: DataSet) => Promise<unknown>;
}

const notes = "x".repeat(170);
const listIndexes = (count: number) => Array.from({ length: count }, (_, index) => index);
const getAmount = (object: GraphObject) => (object.exists ? object.json<{ amount: number }>().amount : 0);
const checkSum = (objects: GraphObject[]) => assert.equal(objects.reduce((sum, object) => sum + getAmount(object), 0), 0);

class DataSet {
  constructor(
    readonly name: string,
    readonly scenario: Scenario,
  ) {}

  formatPrefix(pair: number): string {
    const { rangeCount } = this.scenario;
    return rangeCount ? `{${this.name}/${pair % rangeCount}}/` : `${this.name}/`;
  }

  listKeys(pairs = listIndexes(this.scenario.pairCount)): string[] {
    return pairs.flatMap((pair) => [`${this.formatPrefix(pair)}a/${pair}`, `${this.formatPrefix(pair)}b/${pair}`]);
  }

  async load(client: Client): Promise<void> {
    const [keys, batchSize] = [this.listKeys(), 1000];
    for (let start = 0; start < keys.length; start += batchSize) {
      await client.update((tx) => keys.slice(start, start + batchSize).forEach((key) => tx.putJson(key, { amount: 0, notes })));
    }
  }

  async changePairs(tx: Transaction, pairs?: number[]): Promise<void> {
    for (const [index, object] of (await tx.getMany(this.listKeys(pairs))).entries()) {
      if (this.scenario.rangeCount && object.exists) tx.delete(object.key);
      else tx.putJson(object.key, { amount: getAmount(object) + (index % 2 === 0 ? 1 : -1), notes });
    }
  }

  /** Changes the hot pair and a random one. The run with the number stalledRun takes 500 ms. */
  runWriter(client: Client, stalledRun = 0): Promise<void> {
    const [hotPair, pair] = [this.scenario.getHotPair?.(), drawIndex(this.scenario.pairCount)];
    let runCount = 0;
    return client.update(async (tx) => {
      const isStalled = ++runCount === stalledRun;
      if (hotPair !== undefined) await this.changePairs(tx, [hotPair]);
      await this.changePairs(tx, [pair]);
      if (isStalled) await sleep(500);
    });
  }
}

function newViewScenario(objectCount: number, disturbanceRate: number, thinkMs = 0): Scenario {
  const readAll = async (tx: ReadTransaction, data: DataSet) => {
    checkSum(await tx.getMany(data.listKeys()));
    if (thinkMs) await sleep(thinkMs);
  };
  const disturb: Scenario["disturb"] = (client, data) => client.view((tx) => readAll(tx, data));
  return { pairCount: objectCount / 2, writerRate: 500, disturbanceRate, disturb };
}

function newHotScenario(disturbanceRate: number, disturb: Scenario["disturb"], getHotPair = () => 0): Scenario {
  return { pairCount: 2500, writerRate: 400, getHotPair, disturbanceRate, disturb };
}

async function readFirstPages(tx: ReadTransaction, data: DataSet): Promise<void> {
  const items: GraphObject[] = [];
  for (const range of listIndexes(16)) items.push(...(await tx.scan(`${data.formatPrefix(range)}a/`, { limit: 20 })));
  checkSum([...items, ...(await tx.getMany(items.map((item) => item.key.replace("/a/", "/b/"))))]);
}

const getMovingPair = () => Math.floor(Date.now() / 2000) % 100;

const scenarios: Record<string, Scenario> = {
  "view-100": newViewScenario(100, 5),
  "view-2000": newViewScenario(2000, 5),
  "view-20000": newViewScenario(20_000, 1),
  "slow-view": newViewScenario(60, 1, 2000),
  "first-pages": {
    pairCount: 1600,
    rangeCount: 16,
    writerRate: 500,
    disturbanceRate: 5,
    disturb: (client, data) => client.view((tx) => readFirstPages(tx, data)),
  },
  "scan-20000": {
    pairCount: 10_000,
    rangeCount: 1,
    writerRate: 100,
    disturbanceRate: 1,
    disturb: (client, data) => client.view(async (tx) => checkSum(await tx.scan(data.formatPrefix(0)))),
  },
  "absent-keys": {
    pairCount: 1000,
    rangeCount: 1,
    writerRate: 100,
    disturbanceRate: 1,
    disturb: (client, data) => client.view((tx) => tx.getMany(listIndexes(10_000).map((index) => data.formatPrefix(0) + index))),
  },
  "moving-hot-set": newHotScenario(
    100,
    (client, data) => client.view(async (tx) => checkSum(await tx.getMany(data.listKeys([getMovingPair()])))),
    getMovingPair,
  ),
  "thinking-client": newHotScenario(2, (client, data) => data.runWriter(client, 1)),
  "stalled-client": newHotScenario(2, (client, data) => data.runWriter(client, 2)),
  "large-update": newHotScenario(1, (client, data) => client.update((tx) => data.changePairs(tx))),
  "overloaded-object": newHotScenario(8000, (client, data) => data.runWriter(client)),
};

/** Cold writers run beside every scenario. */
const coldData = new DataSet("cold", { pairCount: 5000, writerRate: 500, disturbanceRate: 0, disturb: async () => {} });

interface Job extends Load {
  name: string;
  role: "writers" | "cold" | "disturbance";
}

function runJob(job: Job) {
  const data = job.role === "cold" ? coldData : new DataSet(job.name, scenarios[job.name]!);
  return runLoad(job, (client) => (job.role === "disturbance" ? data.scenario.disturb(client, data) : data.runWriter(client)));
}

async function measureScenario(client: Client, urls: string[], data: DataSet): Promise<void> {
  const { name, scenario } = data;
  const rates = { writers: scenario.writerRate, cold: coldData.scenario.writerRate, disturbance: scenario.disturbanceRate };
  const runRole = (role: Job["role"]) => {
    const job = { name, role, urls, rate: rates[role], warmUpMs: 2000, durationMs: 4000, timeoutMs: 10_000 };
    return runChildren(Math.min(Math.ceil(job.rate / 150), 10), job);
  };
  await data.load(client);
  const idle = await runRole("disturbance");
  const before = await Promise.all([runRole("writers"), runRole("cold")]);
  const [disturbance, writers, cold] = await Promise.all([runRole("disturbance"), runRole("writers"), runRole("cold")]);
  await client.view(async (tx) => checkSum(await tx.getMany(data.listKeys())));
  const errorLists = [disturbance, writers, cold].map((report) => report.errors);
  console.log(
    `${name}: p50 ${formatPercentile(idle, 50)}/${formatPercentile(disturbance, 50)},`,
    `max ${formatPercentile(disturbance, 100)};`,
    `writers' p99 ${formatPercentile(before[0], 99)}/${formatPercentile(writers, 99)};`,
    `cold p99 ${formatPercentile(before[1], 99)}/${formatPercentile(cold, 99)};`,
    `errors ${errorLists.map((errors) => errors.length).join("/")}`,
    errorLists.flat()[0] ?? "",
  );
}

await runProgram(async () => {
  const names = process.argv.length > 2 ? process.argv.slice(2) : Object.keys(scenarios);
  for (const name of names) assert(scenarios[name], `unknown scenario ${name}: expected one of ${Object.keys(scenarios)}`);
  const cluster = await TestCluster.start("dev", "--servers", "5", "--latency", "0.5ms");
  try {
    const client = await Client.connect({ urls: cluster.listUrls() });
    await coldData.load(client);
    console.log("times in ms, alone/together");
    for (const name of names) await measureScenario(client, cluster.listUrls(), new DataSet(name, scenarios[name]!));
    client.close();
  } finally {
    await cluster.stop();
  }
}, runJob);
