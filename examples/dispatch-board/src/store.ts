import { Client, type GraphObject, PendingError } from "@dalmoor-freight/qgraph";
import { type Carrier, fleetKey, moveShipment, type Shipment } from "./fleet.js";
import { seedFleet } from "./seed.js";

/** A server of the demo's cluster. */
export interface Server {
  id: string;
  url: string;
  running: boolean;
}

export interface Activity {
  id: number;
  state: "sent" | "committed" | "pending" | "refused";
  title: string;
  detail: string;
}

const maxActivityCount = 9;
const serverPollMs = 500;
const simulationIntervalMs = 1500;

/** The board's state. The objects change only by watch frames, so they are always a consistent snapshot. */
export class Store {
  readonly objects = new Map<string, GraphObject>();
  readonly movingKeys = new Set<string>();
  servers: Server[] = [];
  activities: Activity[] = [];
  homeUrl: string | undefined;
  isLive = false;
  isSimulating = new URLSearchParams(location.search).get("simulate") !== "off";
  /** The shipment that the user drags or has selected. */
  selectedKey: string | undefined;
  #client!: Client;
  #activityCount = 0;

  constructor(readonly onChange: () => void) {}

  /** Connects, and applies watch frames for as long as the page is open. */
  async run(): Promise<void> {
    await this.#pollServers();
    const urls = this.servers.map((server) => server.url);
    urls.push(...urls.splice(0, Math.floor(Math.random() * urls.length))); // spreads the windows over the servers
    this.#client = await Client.connect({ urls, onConnectionChange: (url) => this.#change(() => (this.homeUrl = url)) });
    await this.#client.update(seedFleet);
    const fleet = await this.#client.view((tx) => tx.traverse([fleetKey], { depth: 3 }));
    const watcher = this.#client.watch({ keys: fleet.map((object) => object.key), intervalMs: 20 });
    setInterval(() => this.#pollServers().then(() => this.#change(() => (this.isLive = watcher.isCurrent))), serverPollMs);
    setInterval(() => this.isSimulating && !this.selectedKey && this.#moveRandomShipment(), simulationIntervalMs);
    for await (const frame of watcher) {
      for (const object of frame.objects) this.objects.set(object.key, object);
      this.#change(() => (this.isLive = true));
    }
  }

  /** Returns the objects that key refers to with label. */
  listTargets(key: string, label: string): GraphObject[] {
    return (this.objects.get(key)?.listRefs(label) ?? []).map((target) => this.objects.get(target)!);
  }

  select(shipmentKey: string | undefined): void {
    this.#change(() => (this.selectedKey = shipmentKey));
  }

  setSimulating(isSimulating: boolean): void {
    this.#change(() => (this.isSimulating = isSimulating));
  }

  async move(shipmentKey: string, truckKey: string): Promise<void> {
    const title = `${this.objects.get(shipmentKey)!.json<Shipment>().name} to ${this.objects.get(truckKey)!.json<Carrier>().name}`;
    const activity: Activity = { id: ++this.#activityCount, state: "sent", title, detail: "committing" };
    const report = (state: Activity["state"], detail: string) => this.#change(() => Object.assign(activity, { state, detail }));
    this.activities = [activity, ...this.activities].slice(0, maxActivityCount);
    this.#change(() => this.movingKeys.add(shipmentKey));
    const startedAtMs = performance.now();
    try {
      await this.#client.update((tx) => moveShipment(tx, shipmentKey, truckKey));
      report("committed", `committed in ${(performance.now() - startedAtMs).toFixed(1)} ms`);
    } catch (error) {
      if (!(error instanceof PendingError)) return report("refused", (error as Error).message);
      report("pending", "outcome unknown until more servers return");
      const isCommitted = await this.#client.resolve(error.attempt, { timeoutMs: Infinity });
      report(isCommitted ? "committed" : "refused", isCommitted ? "committed after recovery" : "aborted by recovery");
    } finally {
      this.#change(() => this.movingKeys.delete(shipmentKey));
    }
  }

  /** Asks the demo to kill a running server, or to start a dead one. */
  async toggleServer(server: Server): Promise<void> {
    await fetch(`demo/servers/${server.id}/${server.running ? "kill" : "start"}`, { method: "POST" });
    await this.#pollServers();
  }

  #change(edit: () => void): void {
    edit();
    this.onChange();
  }

  async #pollServers(): Promise<void> {
    try {
      this.servers = await (await fetch("demo/servers")).json();
    } catch {
      this.servers = this.servers.map((server) => ({ ...server, running: false })); // the demo has ended
    }
    this.onChange();
  }

  /** Plays another dispatcher, who takes a load from a full truck to an empty one. */
  #moveRandomShipment(): void {
    const trucks = this.listTargets(fleetKey, "depot")
      .flatMap((depot) => this.listTargets(depot.key, "truck"))
      .map((truck) => ({ truck, score: truck.json<Carrier>().loadKg / truck.json<Carrier>().capacityKg + Math.random() / 2 }))
      .sort((first, second) => first.score - second.score);
    const shipmentKey = trucks.at(-1)?.truck.listRefs("shipment")[0];
    if (shipmentKey && this.isLive && !this.movingKeys.has(shipmentKey)) void this.move(shipmentKey, trucks[0]!.truck.key);
  }
}
