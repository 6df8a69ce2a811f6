// Runs the transactions of test/interfaces: each JSON line has a list that runs concurrently.
// The argument is a server's URL.
import { createInterface } from "node:readline";
import { Client, type GraphObject, type IdempotentOptions, QGraphError, type Query, type Ref, type Transaction } from "@dalmoor-freight/qgraph";

/** The Go type `step`. Values are in base64, and 64-bit integers are strings. */
interface Step {
  kind: string;
  key: string;
  keys?: string[];
  value?: string;
  refs?: Ref[];
  group: string;
  counter: string;
  delta: string;
  min?: string;
  max?: string;
  after: string;
  labels?: string[];
  depth: number;
  limit: number;
  steps?: Step[];
  query: Query;
}

interface Output {
  keys?: string[];
  objects?: object[];
  counter?: string;
  error?: string;
}

const ownError = new Error("own");

function getErrorName(error: unknown): string {
  if (error instanceof QGraphError) return error.code;
  return error === ownError ? "own" : "other";
}

function convertObjects(objects: GraphObject[]): Output {
  return { objects: objects.map(({ key, exists, value, refs }) => ({ key, exists, value: Buffer.from(value).toString("base64"), refs })) };
}

async function runStep(tx: Transaction, step: Step, outputs: Output[]): Promise<Output | void> {
  const { key, keys = [], refs = [], counter, after, labels, depth } = step;
  const limit = step.limit || undefined; // Go and protobuf write an unset limit as 0
  const parseBound = (text?: string) => (text === undefined ? undefined : BigInt(text));
  switch (step.kind) {
    case "get":
      return convertObjects([await tx.get(key)]);
    case "getMany":
      return convertObjects(await tx.getMany(keys));
    case "getCounter":
      return { counter: String(await tx.getCounter(key, counter)) };
    case "scan":
      return convertObjects(await tx.scan(key, { after, limit }));
    case "query": {
      const first = await tx.query(step.query);
      const pages = first.cursor ? [first, await tx.query({ ...step.query, cursor: first.cursor })] : [first];
      return { keys: pages.flatMap((page) => page.keys), ...convertObjects(pages.flatMap((page) => page.objects)) };
    }
    case "count":
      return { counter: String(await tx.count(step.query)) };
    case "traverse":
      return convertObjects(await tx.traverse(keys, { labels, depth, limit }));
    case "put":
      return tx.put(key, Buffer.from(step.value ?? "", "base64"), refs);
    case "delete":
      return tx.delete(key);
    case "add":
      return tx.add(key, counter, BigInt(step.delta), { min: parseBound(step.min), max: parseBound(step.max) });
    case "addRef":
      return tx.addRef(key, refs[0]!);
    case "removeRef":
      return tx.removeRef(key, refs[0]!);
    case "setGroup":
      return tx.setGroup(key, step.group);
    case "modifyJson":
      return tx.modifyJson<Record<string, unknown>>(key, (value) => void (value[counter] = BigInt(step.delta)));
    case "patchJson":
      return tx.patchJson(key, Buffer.from(step.value ?? "", "base64").toString());
    case "nest":
      return tx.nest((nested) => runSteps(nested, step.steps ?? [], outputs));
  }
  throw new Error(`step kind ${step.kind} is unknown`);
}

/** Records the error of each step and continues. Only the step "fail" ends the function. */
async function runSteps(tx: Transaction, steps: Step[], outputs: Output[]): Promise<void> {
  for (const step of steps) {
    if (step.kind === "fail") throw ownError;
    outputs.push((await runStep(tx, step, outputs).catch((error: unknown) => ({ error: getErrorName(error) }))) ?? {});
  }
}

/** The Go type `transaction`. */
interface Program {
  steps: Step[];
  isReadOnly: boolean;
  idempotencyKey?: string;
  sequenceKey?: string;
}

async function runProgram({ steps, isReadOnly, idempotencyKey, sequenceKey }: Program) {
  const result = { outputs: [] as Output[], error: "", isReplayed: false, sequenceNumber: 0, sequenceVersion: "0" };
  const body = async (handle: unknown) => {
    const tx = handle as Transaction;
    if (sequenceKey) {
      const sequence = await tx.get(sequenceKey);
      result.sequenceNumber = sequence.value.length;
      result.sequenceVersion = String(sequence.version);
      tx.put(sequenceKey, new Uint8Array(sequence.value.length + 1));
    }
    return runSteps(tx, steps, (result.outputs = []));
  };
  const options: Partial<IdempotentOptions> = { idempotencyKey, onStats: (stats) => (result.isReplayed = stats.replayed) };
  await (isReadOnly ? client.view(body) : client.update(body, options)).catch((error: unknown) => (result.error = getErrorName(error)));
  return result;
}

const client = await Client.connect({ urls: [process.argv[2]!], timeoutMs: 60_000 });
for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await Promise.all((JSON.parse(line) as Program[]).map(runProgram))));
}
client.close();
