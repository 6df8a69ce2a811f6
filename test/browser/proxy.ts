import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { type TestCluster, waitUntil } from "../../clients/typescript/test/cluster.js";

export interface Proxy {
  url: string;
  /** Returns the access log and the error log. */
  readLog(): string;
  stop(): Promise<void>;
}

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** Returns a file of deploy/ with the addresses and certificates of cluster, which has three servers and TLS. */
function adaptConfiguration(name: string, cluster: TestCluster, port: number, idleTimeoutSeconds: number): string {
  const certificateDirectory = join(cluster.directory, "data", "certs");
  return readFileSync(new URL(`../../deploy/${name}`, import.meta.url), "utf8")
    .replace(/s(\d)\.example\.com:7401/g, (_, number) => cluster.listServers()[number - 1]!.http_address)
    .replaceAll("qgraph.example.com", "localhost")
    .replace(/ :?443 /, ` 127.0.0.1:${port} `)
    .replaceAll("127.0.0.1:7399", `127.0.0.2:${port}`)
    .replaceAll("/etc/qgraph/proxy.pem", join(certificateDirectory, "server-s1.pem"))
    .replaceAll("/etc/qgraph", certificateDirectory)
    .replaceAll("/var/log/nginx", cluster.directory)
    .replaceAll("65s", `${idleTimeoutSeconds}s`);
}

function wrapNginxConfiguration(content: string, directory: string): string {
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${directory}/${kind};`);
  return `daemon off; master_process off; pid ${directory}/nginx.pid; events {}
    http { access_log off; ${temporaryPaths.join(" ")}\n${content}}`;
}

/** Runs nginx or HAProxy, from PATH, with the supplied configuration. */
export async function startProxy(program: "nginx" | "haproxy", cluster: TestCluster, idleTimeoutSeconds: number): Promise<Proxy> {
  const [port, isNginx] = [await findFreePort(), program === "nginx"];
  const name = isNginx ? "nginx.conf" : "haproxy.cfg";
  const [path, content] = [join(cluster.directory, name), adaptConfiguration(name, cluster, port, idleTimeoutSeconds)];
  writeFileSync(path, isNginx ? wrapNginxConfiguration(content, cluster.directory) : content);
  const child = spawn(program, isNginx ? ["-e", "stderr", "-c", path] : ["-db", "-f", path]);
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (data) => (output += data));
  await once(child, "spawn");
  const exited = once(child, "exit");
  await waitUntil(async () => {
    if (child.exitCode !== null) throw new Error(`${program} ended: ${output}`);
    const socket = connect(port, "127.0.0.1");
    return once(socket, "connect").then(() => (socket.destroy(), true), () => false);
  });
  return {
    url: `https://127.0.0.1:${port}`,
    readLog: () => output + (isNginx ? readFileSync(join(cluster.directory, "qgraph.log"), "utf8") : ""),
    stop: async () => void (child.kill(), await exited),
  };
}
