// The open-loop load of the benchmarks, which runs in child processes.
import { fork } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@dalmoor-freight/qgraph";

export interface Load {
  urls: string[];
  /** Arrivals per second. */
  rate: number;
  /** The rate rises during the first half of the warm-up, while the code is being compiled. */
  warmUpMs: number;
  durationMs: number;
  timeoutMs: number;
}

export interface Report {
  latenciesMs: number[];
  errors: string[];
}

const clientsPerProcess = 5;

export const drawIndex = (count: number) => Math.floor(Math.random() * count);

/** Calls execute at Poisson arrivals, each time with a random client. */
export async function runLoad(load: Load, execute: (client: Client) => Promise<unknown>): Promise<Report> {
  const { urls, rate, warmUpMs, timeoutMs } = load;
  const connectClient = (index: number) => Client.connect({ urls: [urls[index % urls.length]!], timeoutMs });
  const clients = await Promise.all(Array.from({ length: clientsPerProcess }, (_, index) => connectClient(index)));
  const report: Report = { latenciesMs: [], errors: [] };
  const calls: Promise<unknown>[] = [];
  const startMs = performance.now() + warmUpMs;
  const getRate = (atMs: number) => rate * Math.min(0.1 + (2 * (atMs - startMs + warmUpMs)) / warmUpMs, 1);
  const drawGapMs = () => (-1000 * Math.log(1 - Math.random())) / rate;
  for (let dueMs = performance.now(); dueMs < startMs + load.durationMs; dueMs += drawGapMs()) {
    if (Math.random() * rate > getRate(dueMs)) continue;
    if (dueMs > performance.now()) await sleep(dueMs - performance.now());
    const recordCommit = () => dueMs >= startMs && report.latenciesMs.push(performance.now() - dueMs);
    const recordError = (error: unknown) => report.errors.push(String(error));
    calls.push(execute(clients[drawIndex(clients.length)]!).then(recordCommit, recordError));
  }
  await Promise.all(calls);
  for (const client of clients) client.close();
  return report;
}

/** Runs this program in processCount children, which share job.rate, and merges their reports. */
export async function runChildren<Job extends Load>(processCount: number, job: Job): Promise<Report> {
  const env = { ...process.env, JOB: JSON.stringify({ ...job, rate: job.rate / processCount }) };
  const runChild = () =>
    new Promise<Report>((resolve, reject) => {
      const child = fork(process.argv[1]!, process.argv.slice(2), { env });
      child.once("message", resolve).once("close", (code) => reject(new Error(`a child process exited with ${code}`)));
    });
  const reports = await Promise.all(Array.from({ length: processCount }, runChild));
  const latenciesMs = reports.flatMap((report) => report.latenciesMs).sort((first, second) => first - second);
  return { latenciesMs, errors: reports.flatMap((report) => report.errors) };
}

/** Calls runJob in a child of runChildren, and otherwise runParent. */
export async function runProgram<Job>(runParent: () => Promise<void>, runJob: (job: Job) => Promise<Report>) {
  if (!process.env.JOB) return runParent();
  process.send!(await runJob(JSON.parse(process.env.JOB) as Job), () => process.exit());
}

/** Returns a percentile of a report of runChildren, in milliseconds. */
export function formatPercentile({ latenciesMs }: Report, percent: number): string {
  const index = Math.min(Math.floor((latenciesMs.length * percent) / 100), latenciesMs.length - 1);
  return latenciesMs[index]?.toFixed(0) ?? "-";
}
