import { resolveHost } from "#socket";
import { Connection, type Endpoint } from "./connection.js";
import { hasCode, QGraphError } from "./errors.js";
import type { ClientOptions } from "./options.js";

/** A silent server delays the next dial by this much. */
const dialStaggerMs = 250;
/** A server that has failed is dialed again after this delay, while another is still silent. */
const redialDelayMs = 400;
/** How long a silent server delays checkSingleCluster, beyond the time of two handshakes. */
const clusterCheckTimeoutMs = 400;

/** Returns an endpoint for each IP address of url's host, starting at a random one. */
export async function listEndpoints(url: string): Promise<Endpoint[]> {
  const ips = await resolveHost(new URL(url).hostname);
  return ips.length < 2 ? [{ url }] : rotateRandomly(ips).map((ip) => ({ url, ip }));
}

export function rotateRandomly<T>(items: T[]): T[] {
  const start = Math.floor(Math.random() * items.length);
  return [...items.slice(start), ...items.slice(0, start)];
}

/**
 * Returns the first connection that open returns for one of candidates. Each call starts
 * when another fails, or after dialStaggerMs. It rejects once open has failed for every candidate, and repeats
 * the failed calls until then, so that a silent server does not hide one that has returned.
 */
export function openFirst<T>(candidates: T[], open: (candidate: T) => Promise<Connection>): Promise<Connection> {
  if (candidates.length === 0) return Promise.reject(new QGraphError("unavailable", "no other server is known"));
  const remaining = [...candidates];
  const reasons: string[] = [];
  let timer: ReturnType<typeof setTimeout> | undefined;
  const redialTimers: ReturnType<typeof setTimeout>[] = [];
  let isSettled = false;
  return new Promise<Connection>((resolve, reject) => {
    const openCandidate = async (candidate: T, isRedial: boolean) => {
      try {
        const connection = await open(candidate);
        if (isSettled) connection.close();
        resolve(connection);
      } catch (error) {
        if (isSettled) return;
        if (!isRedial) reasons.push((error as Error).message.replaceAll("qgraph: ", ""));
        if (hasCode(error, "closed", "permission_denied", "invalid")) reject(error);
        else if (reasons.length === candidates.length) reject(new QGraphError("unavailable", reasons.slice(0, 3).join("; ")));
        else {
          redialTimers.push(setTimeout(() => void openCandidate(candidate, true), redialDelayMs));
          if (!isRedial) openNext();
          return;
        }
      }
      isSettled = true;
    };
    const openNext = () => {
      clearTimeout(timer);
      const candidate = remaining.shift();
      if (candidate === undefined || isSettled) return;
      timer = setTimeout(openNext, dialStaggerMs);
      void openCandidate(candidate, false);
    };
    openNext();
  }).finally(() => [timer, ...redialTimers].forEach((each) => clearTimeout(each)));
}

/**
 * Throws if a server at one of urls is in another cluster than known's server. It dials only the servers that known
 * does not list as members, and ignores those that fail or stay silent.
 */
export async function checkSingleCluster(known: Connection, urls: string[], token: string, options: ClientOptions) {
  const { clusterId, httpAddresses } = known.welcome;
  const pingTimeoutMs = clusterCheckTimeoutMs + 2 * known.handshakeMs;
  const checkEndpoint = async ({ url, ip }: Endpoint) => {
    const { host, port } = new URL(url);
    const isKnown = url === known.url && ip === known.ip;
    if (isKnown || httpAddresses.includes(host) || httpAddresses.includes(`${ip}:${port}`)) return;
    const other = await Connection.open({ url, ip }, token, { ...options, pingTimeoutMs }).catch(() => undefined);
    other?.close();
    if (!other || other.welcome.clusterId === clusterId) return;
    throw new QGraphError(
      "invalid",
      `the urls belong to different clusters: ${known.url} is in cluster ${clusterId.toString(16)}, ` +
        `and ${url} in cluster ${other.welcome.clusterId.toString(16)}; list the servers of only one`,
    );
  };
  const checkUrl = async (url: string) => Promise.all((await listEndpoints(url).catch(() => [])).map(checkEndpoint));
  await Promise.all(urls.map(checkUrl));
}
