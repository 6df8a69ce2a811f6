import { Connection } from "./connection.js";
import { type Deadline, maxTimerMs } from "./deadline.js";
import { hasCode, QGraphError } from "./errors.js";
import type { ClientOptions } from "./options.js";

/** The least time between two voluntary changes of the home server. */
const minHomeLifetimeMs = 1000;
const minUnhealthyHomeLifetimeMs = 5000;
/** A silent server delays the next dial by this much. */
const dialStaggerMs = 250;
/** The least time between two searches for a witness. */
const witnessIntervalMs = 1000;
const witnessPollMs = 25;
const minOutageLimitMs = 4000;

/** Keeps one connection to a home server, and fails over to the next server when it ends. */
export class Router {
  readonly #options: ClientOptions;
  readonly #seedUrls: string[];
  readonly #connections = new Set<Connection>(); // the home and retired ones
  #urls: string[];
  #home: Connection | undefined;
  #connecting: Promise<Connection> | undefined;
  #clusterId: bigint | undefined;
  #witnessAllowedAtMs = 0;
  #isClosed = false;

  constructor(options: ClientOptions) {
    if (!options.urls?.length) throw new QGraphError("invalid", "urls is empty: expected at least one server's HTTP address");
    this.#options = options;
    this.#seedUrls = options.urls.map(normalizeUrl);
    this.#urls = [...this.#seedUrls];
  }

  get isConnected(): boolean {
    return this.#home !== undefined;
  }

  /** The most that one transaction waits for connections and leaders. It outlasts a silent server. */
  get outageLimitMs(): number {
    return Math.min(Math.max(minOutageLimitMs, 2 * (this.#options.pingTimeoutMs ?? 0)), maxTimerMs);
  }

  /** Returns an open connection. It fails with "unavailable" once every server has failed once. */
  async getHome(deadline: Deadline): Promise<Connection> {
    deadline.throwIfEnded();
    while (!this.#home) await deadline.race((this.#connecting ??= this.#connect().finally(() => (this.#connecting = undefined))));
    return this.#home;
  }

  /** Leaves connection, whose server may be cut off or stopping. Returns true if the next call uses another. */
  changeHome(connection: Connection, minLifetimeMs = minHomeLifetimeMs): boolean {
    if (connection !== this.#home) return true;
    if (this.#urls.length < 2 || performance.now() - connection.openedAtMs < minLifetimeMs) return false;
    this.#leaveHome(connection);
    connection.retire();
    return true;
  }

  close(): void {
    this.#isClosed = true;
    for (const connection of this.#connections) connection.close();
  }

  #throwIfClosed(): void {
    if (this.#isClosed) throw newClosedError();
  }

  #leaveHome(connection: Connection): void {
    if (connection !== this.#home) return;
    this.#home = undefined;
    this.#moveToEnd(connection.url);
    queueMicrotask(() => this.#options.onConnectionChange?.(undefined));
  }

  #moveToEnd(url: string): void {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  async #connect(): Promise<Connection> {
    return this.#dialAny([...this.#urls], (connection) => this.#adopt(connection));
  }

  /**
   * Asks another server whether home, whose ping is late, has failed, and moves to that server if so.
   * By itself a client cannot tell a failure from a lost packet until pingTimeoutMs has passed.
   */
  async #consultWitness(home: Connection): Promise<void> {
    const urls = this.#urls.filter((url) => url !== home.url);
    if (urls.length === 0 || home.welcome.server === 0 || performance.now() < this.#witnessAllowedAtMs) return;
    this.#witnessAllowedAtMs = Infinity;
    const start = Math.floor(Math.random() * urls.length); // spreads the clients of a failed server
    const witness = await this.#dialAny([...urls.slice(start), ...urls.slice(0, start)].slice(0, 3), (connection) => connection).catch(() => undefined);
    let isReported = false;
    witness?.batchListeners.add((batch) => (isReported = !batch.isUnhealthyHome && batch.unresponsiveServers.includes(home.welcome.server)));
    const isHomeLate = () => home === this.#home && home.isPinged;
    while (witness?.welcome.clusterId === this.#clusterId && witness?.isClosed === false && isHomeLate() && !isReported) {
      witness.sendPing();
      await new Promise((resolve) => setTimeout(resolve, witnessPollMs));
    }
    this.#witnessAllowedAtMs = performance.now() + witnessIntervalMs;
    if (!witness || witness.isClosed || !isReported || !isHomeLate()) return witness?.close();
    home.close();
    this.#adopt(witness);
  }

  /** Returns the first connection that opens and that accept returns. Each dial starts when another fails, or after dialStaggerMs. */
  async #dialAny(urls: string[], accept: (connection: Connection) => Connection): Promise<Connection> {
    this.#throwIfClosed();
    const { token: tokenOption = "" } = this.#options;
    const token = typeof tokenOption === "string" ? tokenOption : await tokenOption();
    const urlCount = urls.length;
    const reasons: string[] = [];
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isSettled = false;
    return new Promise<Connection>((resolve, reject) => {
      const dialNext = async () => {
        clearTimeout(timer);
        const url = urls.shift();
        if (url === undefined || isSettled) return;
        timer = setTimeout(dialNext, dialStaggerMs);
        try {
          this.#throwIfClosed();
          const connection = await Connection.open(url, token, this.#options);
          if (isSettled) return connection.close();
          resolve(accept(connection));
          isSettled = true;
        } catch (error) {
          this.#moveToEnd(url);
          reasons.push(`${url}: ${(error as Error).message}`);
          if (this.#isClosed || hasCode(error, "permission_denied", "invalid")) reject(this.#isClosed ? newClosedError() : error);
          else if (reasons.length < urlCount) return void dialNext();
          else reject(new QGraphError("unavailable", `none of ${urlCount} servers is reachable: ${reasons.slice(0, 3).join("; ")}`));
          isSettled = true;
        }
      };
      void dialNext();
    }).finally(() => clearTimeout(timer));
  }

  #adopt(connection: Connection): Connection {
    const { clusterId, httpAddresses } = connection.welcome;
    this.#clusterId ??= clusterId;
    if (this.#isClosed || clusterId !== this.#clusterId) {
      connection.close();
      throw newClusterChangedError(this.#clusterId, clusterId);
    }
    if (this.#options.discoverServers ?? true) {
      const known = new Set([...this.#seedUrls, ...httpAddresses.map((address) => `${new URL(connection.url).protocol}//${address}`)]);
      // Known servers keep their order, so that the ones that failed stay last.
      this.#urls = [...new Set([...this.#urls.filter((url) => known.has(url)), ...known])];
    }
    this.#connections.add(connection);
    connection.onLate = (delayMs) => {
      if (connection === this.#home && delayMs > connection.handshakeMs) void this.#consultWitness(connection);
    };
    connection.closeListeners.add(() => {
      this.#connections.delete(connection);
      this.#leaveHome(connection);
    });
    connection.batchListeners.add((batch) => {
      // If the server was unhealthy from the start, the others may be too, and each move discards the cache.
      if (batch.isUnhealthyHome) this.changeHome(connection, connection.welcome.isUnhealthyHome ? minUnhealthyHomeLifetimeMs : 0);
    });
    queueMicrotask(() => this.#options.onConnectionChange?.(connection.url));
    return (this.#home = connection);
  }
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
