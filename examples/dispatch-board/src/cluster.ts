export interface Server {
  id: string;
  url: string;
  running: boolean;
}

const reconnectDelayMs = 1000;

/** A browser does not trust the demo's certificates, so it reaches a server with TLS through the page's own server. */
export function getSessionUrl(server: Server): string {
  return server.url.startsWith("https:") ? new URL(`demo/servers/${server.id}`, location.href).href : server.url;
}

/** The server processes of `qgraph demo`, as ../board.go reports them. */
export class DemoCluster {
  servers: Server[] = [];
  faultTolerance = 0;
  hasEnded = false;
  /** Resolves once `servers` is known. */
  readonly loaded: Promise<void>;

  constructor(readonly onChange: () => void) {
    this.loaded = new Promise((resolve) => this.#connect(resolve));
  }

  /** The demo has ended while a new connection fails. One that was open may merely have been dropped. */
  #connect(onLoad: () => void): void {
    const socket = new WebSocket(new URL("demo/servers", location.href.replace(/^http/, "ws")));
    let hasReceived = false;
    socket.onmessage = (event) => {
      ({ servers: this.servers, faultTolerance: this.faultTolerance } = JSON.parse(event.data));
      [hasReceived, this.hasEnded] = [true, false];
      onLoad();
      this.onChange();
    };
    socket.onclose = () => {
      setTimeout(() => this.#connect(onLoad), hasReceived ? 0 : reconnectDelayMs);
      if (hasReceived) return;
      this.hasEnded = true;
      this.servers = this.servers.map((server) => ({ ...server, running: false }));
      this.onChange();
    };
  }

  get downCount(): number {
    return this.servers.filter((server) => !server.running).length;
  }

  get isBeyondTolerance(): boolean {
    return this.downCount > this.faultTolerance;
  }

  /** Kills a running server, or starts a dead one. */
  async toggleServer(server: Server): Promise<void> {
    await fetch(`demo/servers/${server.id}/${server.running ? "kill" : "start"}`, { method: "POST" }).catch(() => {}); // the socket reports the end of the demo
  }
}
