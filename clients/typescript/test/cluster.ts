import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const repositoryPath = fileURLToPath(new URL("../../..", import.meta.url));

/** A local cluster of real server processes, built from this checkout. */
export class TestCluster {
  readonly directory = mkdtempSync(join(tmpdir(), "qgraph-test-"));
  readonly #binary = join(process.env.CLUSTERTEST_DIRECTORY ?? this.directory, "qgraph"); // .ci/run builds it once
  readonly #dataDirectory = join(this.directory, "data");
  /** All that the command has printed. */
  output = "";
  #stop = async () => {};

  /** Runs `qgraph dev` or `qgraph demo`, and waits until it is ready. */
  static async start(command: "dev" | "demo", ...flags: string[]): Promise<TestCluster> {
    const cluster = new TestCluster();
    if (!existsSync(cluster.#binary)) execFileSync("go", ["build", "-o", cluster.#binary, "./cmd/qgraph"], { cwd: repositoryPath });
    const commonFlags = ["--data-dir", cluster.#dataDirectory, "--base-port", "0", "--shards", "32", "--server-memory", "256MiB", "--server-cpus", "2"];
    const child = spawn(cluster.#binary, [command, ...commonFlags, ...flags]);
    const exited = once(child, "exit");
    cluster.#stop = async () => void (child.kill(), await exited);
    await new Promise<void>((resolve, reject) => {
      for (const stream of [child.stdout, child.stderr]) stream.on("data", (data) => /^ready.*\n/m.test((cluster.output += data)) && resolve());
      void exited.then(() => reject(new Error(`qgraph ${command} ended: ${cluster.output}`)));
    });
    return cluster;
  }

  listServers(): { id: string; pid: number; address: string; http_address: string }[] {
    return JSON.parse(readFileSync(join(this.#dataDirectory, "cluster.json"), "utf8")).servers;
  }

  listUrls(scheme = "http"): string[] {
    return this.listServers().map((server) => `${scheme}://${server.http_address}`);
  }

  async listRunningUrls(): Promise<string[]> {
    const lists = await Promise.all(this.listUrls().map((url) => fetch(`${url}/healthz`).then(() => [url], () => [])));
    return lists.flat();
  }

  signalServer(url: string, signal: NodeJS.Signals): void {
    process.kill(this.listServers().find((server) => url.endsWith(server.http_address))!.pid, signal);
  }

  /** Runs a qgraph command against the first server of a cluster without --tls. */
  runCommand(...commandArguments: string[]): void {
    execFileSync(this.#binary, [...commandArguments, "--address", this.listServers()[0]!.address], { stdio: "pipe" });
  }

  /** Runs `qgraph certs` on the authority of a cluster with --tls. */
  runCerts(...commandArguments: string[]): string {
    return execFileSync(this.#binary, ["certs", "--dir", join(this.#dataDirectory, "certs"), ...commandArguments], { encoding: "utf8" }).trim();
  }

  readCertificateFile(name: string): string {
    return readFileSync(join(this.#dataDirectory, "certs", name), "utf8");
  }

  async stop(): Promise<void> {
    await this.#stop();
    rmSync(this.directory, { recursive: true });
  }
}

export async function waitUntil(condition: () => boolean | Promise<boolean>, timeoutMs = 20_000): Promise<void> {
  for (const deadlineMs = performance.now() + timeoutMs; !(await condition()); await sleep(10)) {
    if (performance.now() > deadlineMs) throw new Error(`condition did not hold within ${timeoutMs} ms: ${condition}`);
  }
}
