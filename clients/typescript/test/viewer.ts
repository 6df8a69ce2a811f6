// Runs the views of internal/testing/viewload for test/interfaces, one per JSON line. The argument is a server's URL.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type GraphObject, type Query, type ReadTransaction } from "@dalmoor-freight/qgraph";

/** The Go type `viewload.View`. */
interface View {
  root?: string;
  queries?: Query[];
  prefixes?: string[];
  scanLimit?: number;
  keys?: string[];
  followsLinks?: boolean;
  counts?: Query[];
  expectedCount?: number;
  computeMs?: number;
}

function listLinks(object: GraphObject): string[] {
  const keys = object.refs.map((ref) => ref.key);
  return object.exists && Number.isNaN(Number(object.text())) ? [...keys, object.text()] : keys;
}

async function readObjects(tx: ReadTransaction, { root, queries = [], prefixes = [], scanLimit, keys = [], followsLinks }: View): Promise<GraphObject[]> {
  let objects = root ? await tx.traverse([root], { depth: 2 }) : [];
  for (const query of queries) objects = objects.concat((await tx.query(query)).objects);
  for (const prefix of prefixes) objects = objects.concat(await tx.scan(prefix, { limit: scanLimit }));
  objects = objects.concat(await tx.getMany(keys));
  return followsLinks ? objects.concat(await tx.getMany(objects.flatMap(listLinks))) : objects;
}

async function runView(view: View) {
  const startMs = performance.now();
  let runCount = 0;
  const result = await client.view(async (tx) => {
    runCount++;
    const objects = await readObjects(tx, view);
    const counts = await Promise.all((view.counts ?? []).map((query) => tx.count(query)));
    const excess = counts.reduce((sum, count) => sum + count, -(view.expectedCount ?? 0));
    if (view.computeMs) await sleep(view.computeMs);
    return { sum: objects.reduce((sum, object) => sum + ((object.exists && Number(object.text())) || 0), excess), objectCount: objects.length };
  });
  return { ...result, runCount, durationMs: performance.now() - startMs };
}

const client = await Client.connect({ urls: [process.argv[2]!], timeoutMs: 60_000 });
for await (const line of createInterface({ input: process.stdin })) console.log(JSON.stringify(await runView(JSON.parse(line) as View)));
client.close();
