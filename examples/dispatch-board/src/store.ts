import { Client, type GraphObject, hasCode, PendingError } from "@dalmoor-freight/qgraph";
import { DemoCluster, getSessionUrl, type Server } from "./cluster.js";
import { buildBacklogQuery, buildDueQuery, buildFleetQuery, buildSearchQuery, duePageSize, getTruckKey, searchPageSize } from "./fleet.js";
import { callMove, MoveLog } from "./moves.js";
import { PagedView } from "./paged_view.js";
import { fetchToken, signedInDepot } from "./sign_in.js";
import { chooseSimulatedMove, isSimulating, simulationIntervalMs } from "./simulator.js";
import { LiveView } from "./view.js";

const retryDelayMs = 500;
/** A failover interrupts the live queries for less than this. */
const freezeDelayMs = 1500;
/** The first frames take less than this, unless servers are down. */
const loadTimeoutMs = 4000;

/** Repeats attempt until it is no longer refused for lack of servers. */
async function retryDuringOutage<T>(attempt: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof PendingError) && !hasCode(error, "unavailable", "overloaded", "timeout")) throw error;
      await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
    }
  }
}

/** The board's state. */
export class Store {
  readonly #notify = () => this.#handleChange();
  readonly cluster = new DemoCluster(this.#notify);
  readonly fleet = new LiveView(this.#notify);
  readonly due = new PagedView((limit) => buildDueQuery(signedInDepot, limit), duePageSize, this.#notify);
  readonly backlog = new LiveView(this.#notify);
  readonly moves = new MoveLog(this.fleet, this.#notify);
  search: PagedView | undefined;
  /** The shipment that the user drags or has selected, as it was at that moment. */
  selected: GraphObject | undefined;
  /** An error that no retry can end. */
  failure: Error | undefined;
  #client: Client | undefined;
  #sessionServerUrl: string | undefined;
  #freezeTimer: ReturnType<typeof setTimeout> | undefined;
  #isStalled = false;
  #isDragged = false;
  #isPressed = false;

  constructor(readonly onChange: () => void) {}

  get connection(): "connecting" | "live" | "frozen" {
    if (this.cluster.isBeyondTolerance || this.cluster.hasEnded || this.#isStalled || this.failure) return "frozen";
    return this.#isCurrent ? "live" : "connecting";
  }

  get #isCurrent(): boolean {
    return this.fleet.isCurrent && this.due.isCurrent;
  }

  /** Connects, and starts the live queries. */
  async start(): Promise<void> {
    await this.cluster.loaded;
    const urls = this.cluster.servers.map(getSessionUrl);
    urls.push(...urls.splice(0, Math.floor(Math.random() * urls.length))); // spreads the windows over the servers
    const onConnectionChange = (url: string | undefined) => {
      this.#sessionServerUrl = url;
      this.onChange();
    };
    const client = await retryDuringOutage(() => Client.connect({ urls, discoverServers: false, token: fetchToken, onConnectionChange }));
    this.#client = client;
    this.moves.resolveRestoredMoves(client);
    this.fleet.run(client, buildFleetQuery(signedInDepot)).catch(this.fail);
    this.backlog.run(client, buildBacklogQuery(signedInDepot)).catch(this.fail);
    for (const view of [this.due, this.search]) this.#runView(view);
    setInterval(() => this.#simulateMove(client), simulationIntervalMs);
  }

  isSessionServer(server: Server): boolean {
    return getSessionUrl(server) === this.#sessionServerUrl;
  }

  readonly fail = (error: Error): void => {
    this.failure = error;
    this.onChange();
  };

  #runView(view: PagedView | undefined): void {
    if (this.#client) view?.runPage(this.#client).catch(this.fail);
  }

  showMore(view: PagedView): void {
    view.runLargerPage(this.#client!).catch(this.fail);
  }

  setSearchText(text: string): void {
    this.search?.close();
    this.search = text.trim() ? new PagedView((limit) => buildSearchQuery(signedInDepot, text.trim(), limit), searchPageSize, this.#notify) : undefined;
    this.#runView(this.search);
    this.onChange();
  }

  /** During a drag the board keeps its content, so that no truck shifts under the pointer. */
  select(shipment: GraphObject | undefined, { isDragged = false } = {}): void {
    [this.selected, this.#isDragged] = [shipment, isDragged];
    this.#updatePause();
  }

  /** It also does while a button is down, since the browser drags whatever is at the pressed position when the pointer first moves. */
  setPressed(isPressed: boolean): void {
    this.#isPressed = isPressed;
    this.#updatePause();
  }

  #updatePause(): void {
    for (const view of [this.fleet, this.due]) view.setPaused(this.#isDragged || this.#isPressed);
    this.onChange();
    // A click follows its pointerup, and needs the button that was pressed.
    setTimeout(() => this.#cancelOutdatedSelection());
  }

  #cancelOutdatedSelection(): void {
    const { selected } = this;
    const current = selected && (this.fleet.objects.get(selected.key) ?? this.due.objects.get(selected.key));
    if (!selected || !this.#hasMoved(selected, current)) return;
    this.selected = undefined;
    this.moves.reportMoveByAnother(selected);
  }

  /** current is undefined for an unassigned shipment beyond the listed ones. */
  #hasMoved(selected: GraphObject, current: GraphObject | undefined): boolean {
    return (current ? getTruckKey(current) : "") !== getTruckKey(selected) && (current?.version ?? selected.version) >= selected.version;
  }

  /** Takes "" to unassign the shipment. */
  canMoveSelected(truckKey: string): boolean {
    return this.selected !== undefined && getTruckKey(this.selected) !== truckKey;
  }

  moveSelected(truckKey: string): void {
    if (this.selected && this.canMoveSelected(truckKey)) {
      const move = { shipment: this.selected.key, from: getTruckKey(this.selected), to: truckKey };
      this.moves.dismissNotice();
      void this.moves.moveShipment(this.#client!, move, this.selected);
    }
    this.select(undefined);
  }

  #simulateMove(client: Client): void {
    const move = isSimulating() && this.connection === "live" && !this.selected && chooseSimulatedMove(this.fleet);
    if (move && !this.moves.isMoving(move.shipment)) callMove(client, move).catch(() => {}); // nobody waits for its outcome
  }

  #handleChange(): void {
    this.#cancelOutdatedSelection();
    if (this.#isCurrent) {
      clearTimeout(this.#freezeTimer);
      [this.#freezeTimer, this.#isStalled] = [undefined, false];
    } else {
      const freeze = () => {
        this.#isStalled = true;
        this.onChange();
      };
      this.#freezeTimer ??= setTimeout(freeze, this.fleet.isLoaded && this.due.isLoaded ? freezeDelayMs : loadTimeoutMs);
    }
    this.onChange();
  }
}
