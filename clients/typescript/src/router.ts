import type { Cache } from "./cache.js";
import { Connection, type Endpoint } from "./connection.js";
import { type Deadline, maxTimerMs } from "./deadline.js";
import { listEndpoints, openFirst, rotateRandomly, selectCluster } from "./dialer.js";
import { DirectRoutes } from "./direct.js";
import { DownloadHistory } from "./downloads.js";
import { hasCode, QGraphError } from "./errors.js";
import type { ClientOptions } from "./options.js";
import { replaces } from "./promotion.js";
import { ReferentPredictor } from "./referents.js";
import type { Failure, IndexedPrefixes, LockGrant, Welcome } from "./wire.js";

/** The least time between two voluntary changes of the session server. */
const minSessionServerLifetimeMs = 1000;
/** Failed requests may cause sessionServerChangeBurst changes, and then one per sessionServerChangeIntervalMs. Usually their shard is down. */
const sessionServerChangeBurst = 2;
const sessionServerChangeIntervalMs = 10_000;
const minUnhealthySessionServerLifetimeMs = 5000;
/** The least time between two searches for a probe server. */
const probeServerIntervalMs = 1000;
/** Each of a server's thousands of watchers notices a short stall, and their dials would prolong it. So they dial later, and one server at a time. */
const watcherProbeDelayMs = 250;
const watcherDialStaggerMs = 1000;
const probeServerPollMs = 25;
const minDetourDialMs = 50;
/** How long an idle client stays disconnected. It learns of new servers only while it is connected. */
const rediscoveryIntervalMs = 60_000;
/** The longest time between two attempts to move the session to the preferred zone. */
const zoneMoveIntervalMs = 10_000;
const minOutageLimitMs = 4000;
/** A direct connection is closed once a ping is this much later than its handshake took. */
const directPingTimeoutMs = 200;

/** Keeps one connection to a session server, and fails over to the next server when it ends. */
export class Router {
  readonly directRoutes = new DirectRoutes((url) => this.#dialDirect(url));
  readonly referents = new ReferentPredictor();
  /** Unset until a commit has met an index. */
  indexedPrefixes: IndexedPrefixes | undefined;
  /** Of all Requesters. */
  runningCallCount = 0;
  readonly downloads = new DownloadHistory();
  readonly #options: ClientOptions;
  readonly #seedUrls: string[];
  readonly #connections = new Set<Connection>(); // the session server and retired ones
  #burstAvailableAtMs = -Infinity;
  #clientTime = { highest: 0n };
  #urls: string[];
  #sessionServer: Connection | undefined;
  #lastCache: Cache | undefined;
  #connecting: Promise<Connection> | undefined;
  #clusterId = 0n;
  #lastWelcome: Welcome | undefined;
  #previousSessionServer: Endpoint | undefined;
  #hasSearchFailed = false;
  #probeServerAllowedAtMs = 0;
  #rediscoveryTimer: ReturnType<typeof setInterval> | undefined;
  #preferredZone: Welcome["preferredZone"];
  #zoneMoveTimer: ReturnType<typeof setTimeout> | undefined;
  #isClosed = false;

  constructor(options: ClientOptions) {
    if (!options.urls?.length) throw new QGraphError("invalid", "urls is empty: expected at least one server's HTTP address");
    for (const name of ["cacheBytes", "timeoutMs", "pingTimeoutMs"] as const) {
      const value = options[name] ?? 0;
      if (typeof value !== "number" || Number.isNaN(value)) throw new QGraphError("invalid", `${name} is ${typeof value} ${String(value)}, expected a number`);
    }
    this.#options = options;
    this.#seedUrls = options.urls.map(normalizeUrl);
    this.#urls = [...this.#seedUrls];
  }

  /** The cluster of the latest session server, or 0 before the first connection. */
  get clusterId(): bigint {
    return this.#clusterId;
  }

  get isConnected(): boolean {
    return this.#sessionServer !== undefined;
  }

  /** The most that one transaction waits for connections and leaders. It outlasts a silent server. */
  get outageLimitMs(): number {
    return Math.min(Math.max(minOutageLimitMs, 2 * (this.#options.pingTimeoutMs ?? 0)), maxTimerMs);
  }

  /** Returns an open connection. It fails with "unavailable" once every server has failed once. */
  async getSessionServer(deadline: Deadline): Promise<Connection> {
    deadline.throwIfEnded();
    while (!this.#sessionServer) await deadline.race(this.#joinSearch());
    return this.#sessionServer;
  }

  #joinSearch(): Promise<Connection> {
    return (this.#connecting ??= this.#connect().finally(() => (this.#connecting = undefined)));
  }

  /** Leaves connection after a failed request, because its server may be cut off. Returns true if the next call uses another. */
  changeSessionServer(connection: Connection): boolean {
    if (connection !== this.#sessionServer) return true;
    const nowMs = performance.now();
    if (this.#burstAvailableAtMs - nowMs > (sessionServerChangeBurst - 1) * sessionServerChangeIntervalMs) return false;
    if (!this.#replaceSessionServer(connection, minSessionServerLifetimeMs)) return false;
    this.#burstAvailableAtMs = Math.max(this.#burstAvailableAtMs, nowMs) + sessionServerChangeIntervalMs;
    return true;
  }

  /** Leaves connection if it has lasted minLifetimeMs, and there may be another server. */
  #replaceSessionServer(connection: Connection, minLifetimeMs: number): boolean {
    if (connection !== this.#sessionServer) return true;
    const mayBeBalancer = !connection.welcome.httpAddresses.includes(new URL(connection.url).host);
    const hasOtherServers = this.#urls.length > 1 || connection.ip !== undefined || mayBeBalancer;
    if (!hasOtherServers || performance.now() - connection.openedAtMs < minLifetimeMs) return false;
    this.#leaveSessionServer(connection);
    connection.retire();
    return true;
  }

  /** Takes the hint of grant. */
  recordLeader({ key, leaderHttpAddress }: LockGrant, sessionServer: Connection): void {
    const url = this.#findUrl(leaderHttpAddress, sessionServer);
    if (url) this.directRoutes.setLeader(key, url, sessionServer);
  }

  /**
   * Returns a connection to a replica that the sender of failure cannot reach, as when the servers are split.
   * Usually the replicas are down, so it waits long only if the request, sent at sentAtMs, was slow anyway.
   */
  async findDetour(failure: Failure, sentAtMs: number, deadline: Deadline): Promise<Connection | undefined> {
    const sessionServer = this.#sessionServer;
    if (!sessionServer) return undefined;
    const urls = failure.unreachableReplicas.flatMap((replica) => this.#findUrl(replica.httpAddress, sessionServer) ?? []);
    const dialTimeoutMs = minDetourDialMs + 2 * sessionServer.handshakeMs + (performance.now() - sentAtMs) / 4;
    return this.directRoutes.connectToAny(rotateRandomly(urls), sessionServer, dialTimeoutMs, deadline);
  }

  /** Returns undefined if the client must use only its configured servers, and httpAddress is not among them. */
  #findUrl(httpAddress: string, sessionServer: Connection): string | undefined {
    const url = `${sessionServer.url.split("/", 1)[0]}//${httpAddress}`;
    return this.#urls.includes(url) ? url : undefined;
  }

  async #dialDirect(url: string): Promise<Connection> {
    const connection = await Connection.open({ url }, await this.#getToken(), { ...this.#options, cacheBytes: 0 });
    this.#connections.add(connection);
    connection.clientTime = this.#clientTime;
    connection.downloads = this.downloads;
    connection.closeListeners.add(() => this.#connections.delete(connection));
    connection.onLate = (delayMs) => {
      if (delayMs > connection.handshakeMs + directPingTimeoutMs) connection.close();
    };
    if (this.#isClosed || connection.welcome.isUnhealthySessionServer) connection.close();
    return connection;
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#zoneMoveTimer);
    clearInterval(this.#rediscoveryTimer);
    for (const connection of this.#connections) connection.close();
  }

  #throwIfClosed(): void {
    if (this.#isClosed) throw newClosedError();
  }

  #leaveSessionServer(connection: Connection): void {
    if (connection !== this.#sessionServer) return;
    this.#sessionServer = undefined;
    this.#previousSessionServer = { url: connection.url, ip: connection.ip };
    this.#moveToEnd(connection.url);
    if (!this.#isClosed && this.#options.discoverServers !== false) {
      this.#rediscoveryTimer = setInterval(() => void this.#joinSearch().catch(() => {}), rediscoveryIntervalMs);
      (this.#rediscoveryTimer as { unref?(): void }).unref?.();
    }
    queueMicrotask(() => this.#options.onConnectionChange?.(undefined));
  }

  #moveToEnd(url: string): void {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  async #connect(): Promise<Connection> {
    this.#throwIfClosed();
    const token = await this.#getToken();
    const connection = await this.#dialAny(this.#urls, token).catch((error: Error) => {
      if (!hasCode(error, "unavailable")) throw error;
      this.#hasSearchFailed = true;
      throw new QGraphError("unavailable", `none of ${this.#urls.length} servers is reachable: ${error.message}`);
    });
    try {
      if (this.#clusterId === 0n) {
        this.#clusterId = await selectCluster(connection, this.#seedUrls, token, this.#options);
        if (this.#clusterId !== connection.welcome.clusterId) {
          connection.close();
          return await this.#connect();
        }
      }
      this.#throwIfClosed();
      if (connection.isClosed) throw new QGraphError("unavailable", `${connection.url} closed the connection`);
    } catch (error) {
      connection.close();
      throw error;
    }
    return this.#adopt(connection);
  }

  /**
   * Asks another server whether session server, whose ping is late, has failed, and moves to that server if so.
   * By itself a client cannot tell a failure from a lost packet until pingTimeoutMs has passed.
   */
  async #consultProbeServer(sessionServer: Connection): Promise<void> {
    const urls = this.#urls.filter((url) => url !== sessionServer.url || sessionServer.ip !== undefined);
    if (urls.length === 0 || sessionServer.welcome.server === 0 || performance.now() < this.#probeServerAllowedAtMs) return;
    this.#probeServerAllowedAtMs = Infinity;
    const candidates = rotateRandomly(urls).slice(0, 3); // spreads the clients of a failed server
    const staggerMs = sessionServer.servesOnlyWatches ? watcherDialStaggerMs : undefined;
    const dialing = this.#getToken().then((token) => this.#dialAny(candidates, token, sessionServer, staggerMs));
    const probeServer = await dialing.catch(() => undefined);
    let isReported = false;
    probeServer?.batchListeners.add((batch) => (isReported = !batch.isUnhealthySessionServer && batch.unresponsiveServers.includes(sessionServer.welcome.server)));
    const isSessionServerLate = () => sessionServer === this.#sessionServer && sessionServer.isPinged;
    while (probeServer?.welcome.clusterId === this.#clusterId && probeServer?.isClosed === false && isSessionServerLate() && !isReported) {
      probeServer.sendPing();
      await new Promise((resolve) => setTimeout(resolve, probeServerPollMs));
    }
    this.#probeServerAllowedAtMs = performance.now() + probeServerIntervalMs;
    if (!probeServer || probeServer.isClosed || !isReported || !isSessionServerLate()) return probeServer?.close();
    sessionServer.close();
    this.#adopt(probeServer);
  }

  /** Dials one server of the leaders' zone within maxDelayMs, and again later, while sessionServer is outside that zone. */
  #scheduleZoneMove(sessionServer: Connection, maxDelayMs: number): void {
    clearTimeout(this.#zoneMoveTimer);
    const { ids = [], httpAddresses = [] } = this.#preferredZone ?? {};
    const [url] = rotateRandomly(httpAddresses.flatMap((address) => this.#findUrl(address, sessionServer) ?? []));
    if (url === undefined || ids.includes(sessionServer.welcome.server) || this.#options.discoverServers === false || this.#isClosed) return;
    this.#zoneMoveTimer = setTimeout(() => void this.#moveSession(sessionServer, url), (maxDelayMs * (1 + Math.random())) / 2);
    (this.#zoneMoveTimer as { unref?(): void }).unref?.();
  }

  async #moveSession(sessionServer: Connection, url: string): Promise<void> {
    const preferred = await this.#getToken()
      .then((token) => this.#dialAny([url], token))
      .catch(() => undefined);
    if (sessionServer !== this.#sessionServer) return preferred?.close();
    if (!preferred || preferred.isClosed || preferred.welcome.isUnhealthySessionServer || preferred.welcome.clusterId !== this.#clusterId) {
      preferred?.close();
      return this.#scheduleZoneMove(sessionServer, zoneMoveIntervalMs);
    }
    this.#adopt(preferred);
    sessionServer.retire();
  }

  async #getToken(): Promise<string> {
    const { token = "" } = this.#options;
    try {
      return typeof token === "string" ? token : await token();
    } catch (cause) {
      throw new QGraphError("unavailable", `the token function failed: ${String(cause)}`, { cause });
    }
  }

  /** Returns a connection to the first usable server at urls. It does not dial excluded. */
  async #dialAny(urls: string[], token: string, excluded?: Endpoint, staggerMs?: number): Promise<Connection> {
    const dialUrl = async (url: string) => {
      try {
        const endpoints = (await listEndpoints(url)).filter((endpoint) => !isSameEndpoint(endpoint, excluded));
        const getRank = (endpoint: Endpoint) => Number(isSameEndpoint(endpoint, this.#previousSessionServer));
        endpoints.sort((first, second) => getRank(first) - getRank(second));
        return await openFirst(endpoints, (endpoint) => this.#dialEndpoint(endpoint, token));
      } catch (error) {
        this.#moveToEnd(url);
        if (hasCode(error, "closed", "permission_denied", "invalid")) throw error;
        throw new Error(`${url}: ${(error as Error).message}`);
      }
    };
    return openFirst(urls, dialUrl, staggerMs);
  }

  /** Accepts the client's own cluster. At a configured URL it also accepts its promoted standby or, if it is unreachable, its promoted copy. */
  async #dialEndpoint(endpoint: Endpoint, token: string): Promise<Connection> {
    this.#throwIfClosed();
    const connection = await Connection.open(endpoint, token, this.#options);
    const { clusterId } = connection.welcome;
    const expectedId = this.#clusterId || clusterId;
    const isSuccessor = this.#seedUrls.includes(endpoint.url) && this.#lastWelcome !== undefined && replaces(connection.welcome, this.#lastWelcome);
    if (clusterId === expectedId || (isSuccessor && (this.#hasSearchFailed || connection.welcome.term > 0n))) return connection;
    connection.close();
    throw newClusterChangedError(expectedId, clusterId);
  }

  #setDiscoveredUrls(connection: Connection, httpAddresses: string[]): void {
    if (this.#options.discoverServers === false) return;
    const known = new Set([...this.#seedUrls, ...httpAddresses.map((address) => `${new URL(connection.url).protocol}//${address}`)]);
    // Known servers keep their order, so that the ones that failed stay last.
    this.#urls = [...new Set([...this.#urls.filter((url) => known.has(url)), ...known])];
  }

  #adopt(connection: Connection): Connection {
    const { clusterId, httpAddresses, preferredZone } = connection.welcome;
    const isFirst = this.#lastCache === undefined;
    if (clusterId !== this.#clusterId) this.#clientTime = { highest: 0n }; // each cluster has a time of its own
    else if (this.#lastCache) connection.cache.copyLocations(this.#lastCache);
    this.#lastCache = connection.cache;
    this.#clusterId = clusterId;
    this.#lastWelcome = connection.welcome;
    this.#hasSearchFailed = false;
    clearInterval(this.#rediscoveryTimer);
    this.#setDiscoveredUrls(connection, httpAddresses);
    this.#preferredZone = preferredZone;
    this.#scheduleZoneMove(connection, isFirst ? 0 : zoneMoveIntervalMs); // after a failure, the preferred zone may be the cause
    this.#connections.add(connection);
    connection.clientTime = this.#clientTime;
    connection.downloads = this.downloads;
    connection.onLate = (delayMs) => {
      const minDelayMs = connection.handshakeMs + (connection.servesOnlyWatches ? watcherProbeDelayMs : 0);
      if (connection === this.#sessionServer && delayMs > minDelayMs) void this.#consultProbeServer(connection);
    };
    connection.closeListeners.add(() => {
      this.#connections.delete(connection);
      this.#leaveSessionServer(connection);
    });
    connection.batchListeners.add((batch) => {
      if (batch.addresses.length > 0 && clusterId === this.#clusterId) {
        this.#setDiscoveredUrls(connection, batch.httpAddresses);
        this.#preferredZone = batch.preferredZone;
        if (this.#sessionServer) this.#scheduleZoneMove(this.#sessionServer, zoneMoveIntervalMs);
      }
      const advisedUrl = batch.advisedServer && this.#options.discoverServers !== false && this.#findUrl(batch.advisedServer.httpAddress, connection);
      if (advisedUrl && connection === this.#sessionServer) void this.#moveSession(connection, advisedUrl);
      // If the server was unhealthy from the start, the others may be too, and each move discards the cache.
      if (batch.isUnhealthySessionServer) this.#replaceSessionServer(connection, connection.welcome.isUnhealthySessionServer ? minUnhealthySessionServerLifetimeMs : 0);
    });
    queueMicrotask(() => this.#options.onConnectionChange?.(connection.url));
    return (this.#sessionServer = connection);
  }
}

function isSameEndpoint(first: Endpoint, second: Endpoint | undefined): boolean {
  return first.url === second?.url && first.ip === second.ip;
}

function newClosedError(): QGraphError {
  return new QGraphError("closed", "client is closed");
}

export function newClusterChangedError(expected: bigint, actual: bigint): QGraphError {
  return new QGraphError("unavailable", `the server belongs to cluster ${actual.toString(16)}, expected cluster ${expected.toString(16)}`);
}

function normalizeUrl(url: string): string {
  if (!/^https?:\/\/[^/]/.test(url)) {
    throw new QGraphError("invalid", `URL ${JSON.stringify(url)} is invalid: expected http://HOST:PORT or https://HOST:PORT`);
  }
  return url.replace(/\/+$/, "");
}
