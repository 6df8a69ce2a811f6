import { LRUCache } from "lru-cache";
import type { Connection } from "./connection.js";
import type { Deadline } from "./deadline.js";

const lifetimeMs = 10_000;
const dialPollMs = 4;

interface DirectServer {
  /** Undefined during the dial, and after it has failed. */
  connection?: Connection;
  isDialing: boolean;
  readonly openedAtMs: number;
  usedAtMs: number;
}

/**
 * Connections to the leaders of hot objects. An advisory lock passes from one client to the next at most once per
 * round trip to its leader, which a session server in between would double.
 */
export class DirectRoutes {
  readonly #hints = new LRUCache<string, { url: string; setAtMs: number }>({ max: 256 });
  readonly #servers = new Map<string, DirectServer>();

  constructor(readonly dial: (url: string) => Promise<Connection>) {}

  /** Records that the server at url leads key. */
  setLeader(key: string, url: string, sessionServer: Connection): void {
    this.#hints.set(key, { url, setAtMs: performance.now() });
    if (url !== sessionServer.url) this.#openServer(url);
  }

  /** Returns an open connection by the newest hint for one of keys. */
  findConnection(keys: string[], sessionServer: Connection): Connection | undefined {
    const [hint] = keys.flatMap((key) => this.#hints.get(key) ?? []).sort((first, second) => second.setAtMs - first.setAtMs);
    if (!hint || performance.now() - hint.setAtMs > lifetimeMs) return undefined;
    if (hint.url === sessionServer.url) return sessionServer;
    return findUsableConnection(this.#openServer(hint.url), sessionServer);
  }

  /** Returns a connection to a healthy server at one of urls. It waits for each dial until that is dialTimeoutMs old. */
  async connectToAny(urls: string[], sessionServer: Connection, dialTimeoutMs: number, deadline: Deadline): Promise<Connection | undefined> {
    const servers = urls.map((url) => this.#openServer(url));
    for (const { connection } of servers) if (connection?.isUnhealthy && !connection.isClosed) connection.sendPing(); // it may have recovered
    for (;;) {
      const found = servers.map((server) => findUsableConnection(server, sessionServer)).find((connection) => connection?.isUnhealthy === false);
      if (found || !servers.some((server) => server.isDialing && performance.now() - server.openedAtMs < dialTimeoutMs)) return found;
      await deadline.sleep(dialPollMs);
    }
  }

  #openServer(url: string): DirectServer {
    let server = this.#servers.get(url);
    if (!server) {
      this.#servers.set(url, (server = { isDialing: true, openedAtMs: performance.now(), usedAtMs: 0 }));
      void this.#maintainServer(url, server);
    }
    server.usedAtMs = performance.now();
    return server;
  }

  /** Dials url, and forgets it once it is idle. A server that has failed is not dialed again for up to lifetimeMs. */
  async #maintainServer(url: string, server: DirectServer): Promise<void> {
    server.connection = await this.dial(url).catch(() => undefined);
    server.isDialing = false;
    do {
      await new Promise((resolve) => (setTimeout(resolve, lifetimeMs) as { unref?(): void }).unref?.());
    } while (server.connection?.isClosed === false && performance.now() - server.usedAtMs < lifetimeMs);
    this.#servers.delete(url);
    server.connection?.retire();
  }
}

function findUsableConnection({ connection }: DirectServer, sessionServer: Connection): Connection | undefined {
  return connection?.isClosed === false && connection.welcome.clusterId === sessionServer.welcome.clusterId ? connection : undefined;
}
