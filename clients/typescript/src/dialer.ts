import { resolveHost } from "#socket";
import { Connection, type Endpoint } from "./connection.js";
import { hasCode, QGraphError } from "./errors.js";
import type { ClientOptions } from "./options.js";
import { isUnpromotedCopy, listAncestors, outranks } from "./promotion.js";
import type { Welcome } from "./wire.js";

/** A silent server delays the next dial by this much. */
const dialStaggerMs = 250;
/** A server that has failed is dialed again after this delay, while another is still silent. */
const redialDelayMs = 400;
/** How long a silent server delays selectCluster, beyond the time of two handshakes. */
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
 * when another fails, or after staggerMs. It rejects once open has failed for every candidate, and repeats
 * the failed calls until then, so that a silent server does not hide one that has returned.
 */
export function openFirst<T>(candidates: T[], open: (candidate: T) => Promise<Connection>, staggerMs = dialStaggerMs): Promise<Connection> {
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
      timer = setTimeout(openNext, staggerMs);
      void openCandidate(candidate, false);
    };
    openNext();
  }).finally(() => [timer, ...redialTimers].forEach((each) => clearTimeout(each)));
}

/** What one endpoint of a configured URL has answered. welcome is unset unless it has accepted the connection. */
type SurveyAnswer = Endpoint & { welcome?: Welcome };

/**
 * Returns the ID of the cluster that a new client with urls uses, given its first connection. That cluster outranks every
 * other one that answers. It is an unpromoted copy only if no silent URL can be that of its source.
 */
export async function selectCluster(known: Connection, urls: string[], token: string, options: ClientOptions): Promise<bigint> {
  const answers: SurveyAnswer[] = [known, ...(await surveyUrls(known, urls, token, options))];
  let { url, welcome: cluster } = known;
  for (const other of answers) {
    if (other.welcome && outranks(other.welcome, cluster)) [url, cluster] = [other.url, other.welcome];
  }
  const foreign = answers.find(({ welcome }) => welcome && welcome.clusterId !== cluster.clusterId && !outranks(cluster, welcome));
  if (foreign?.welcome) {
    throw new QGraphError(
      "invalid",
      `the urls belong to different clusters: ${url} is in cluster ${cluster.clusterId.toString(16)}, ` +
        `and ${foreign.url} in cluster ${foreign.welcome.clusterId.toString(16)}; list the servers of only one`,
    );
  }
  const silent = answers.find((answer) => !answer.welcome && !isMember(answer, cluster) && !hasAnsweredLocally(answer, answers));
  if (silent && isUnpromotedCopy(cluster)) {
    throw new QGraphError(
      "unavailable",
      `only a restored cluster that is not promoted answers: ${url} is in a copy of cluster ${listAncestors(cluster)[0]!.toString(16)}, which may still ` +
        `run at ${silent.url}; list only the copy's servers, or run \`qgraph cluster promote --address COPY_ADDRESS\` if the copy replaces that cluster`,
    );
  }
  return cluster.clusterId;
}

/** Returns the answers of the endpoints of urls that known does not list as members. */
async function surveyUrls(known: Connection, urls: string[], token: string, options: ClientOptions): Promise<SurveyAnswer[]> {
  const pingTimeoutMs = clusterCheckTimeoutMs + 2 * known.handshakeMs;
  const isOther = (endpoint: Endpoint) => (endpoint.url !== known.url || endpoint.ip !== known.ip) && !isMember(endpoint, known.welcome);
  const surveyEndpoint = async (endpoint: Endpoint): Promise<SurveyAnswer> => {
    const other = await Connection.open(endpoint, token, { ...options, pingTimeoutMs }).catch(() => undefined);
    other?.close();
    return { ...endpoint, welcome: other?.welcome };
  };
  const surveyUrl = (url: string) =>
    listEndpoints(url).then(
      (endpoints) => Promise.all(endpoints.filter(isOther).map(surveyEndpoint)),
      () => [{ url }],
    );
  return (await Promise.all(urls.map(surveyUrl))).flat();
}

/** Reports whether the URL of silent has reached a server through the other IP address of localhost, which is the same machine. */
function hasAnsweredLocally(silent: Endpoint, answers: SurveyAnswer[]): boolean {
  const isLocalhost = ({ ip }: Endpoint) => ip === "127.0.0.1" || ip === "::1";
  return isLocalhost(silent) && answers.some((other) => other.url === silent.url && other.welcome && isLocalhost(other));
}

function isMember({ url, ip }: Endpoint, { httpAddresses }: Welcome): boolean {
  const { host, port } = new URL(url);
  return httpAddresses.includes(host) || httpAddresses.includes(`${ip}:${port}`);
}
