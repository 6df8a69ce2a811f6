import { type Client, FunctionError, type GraphObject, hasCode, PendingError } from "@dalmoor-freight/qgraph";
import { formatTonnes, type Move, type Shipment } from "./fleet.js";
import type { LiveView } from "./view.js";

/** One of the user's moves. */
export interface Activity {
  id: number;
  shipmentKey: string;
  state: "sent" | "committed" | "pending" | "refused";
  title: string;
  detail: string;
  /** Set while the state is "pending". */
  attempt?: string;
}

const maxFinishedCount = 9;
const alreadyMovedText = "Someone else moved this load first.";
const unknownResultText = "The result is unknown. Check where the load is now.";
/** In sessionStorage, which a reload keeps. */
const unfinishedMovesKey = "unfinished-moves";

export function callMove(client: Client, move: Move): Promise<unknown> {
  return client.callJson("board.move-shipment", move.shipment, move);
}

function isFinished({ state }: Activity): boolean {
  return state === "committed" || state === "refused";
}

/** Waits for the outcome of a pending move, and returns its state and detail. */
function resolveMove(client: Client, attempt: string): Promise<[Activity["state"], string]> {
  return client.resolve(attempt, { timeoutMs: Infinity }).then(
    (isCommitted) => (isCommitted ? ["committed", "Moved, once the servers were back."] : ["refused", "Not moved. The outage cancelled it."]),
    () => ["refused", unknownResultText],
  );
}

/** Makes the user's moves, and keeps their outcomes. */
export class MoveLog {
  /** The most recently changed first. A move stays until it has finished and later ones have displaced it. */
  activities: Activity[] = [];
  /** The last refusal or late outcome, until the user dismisses it. */
  notice: Activity | undefined;
  #lastId = 0;
  /** The last committed move of each shipment, with the version that it has replaced. */
  readonly #committedMoves = new Map<string, { version: bigint; targetName: string }>();

  constructor(
    readonly fleet: LiveView,
    readonly onChange: () => void,
  ) {
    const restored: Activity[] = JSON.parse(sessionStorage.getItem(unfinishedMovesKey) ?? "[]");
    this.activities = restored.map((activity) => (activity.attempt ? activity : { ...activity, state: "refused", detail: unknownResultText }));
    this.#lastId = Math.max(0, ...restored.map(({ id }) => id));
    this.notice = this.activities[0];
    this.#storeUnfinishedMoves();
  }

  /** Learns the outcomes of the moves that were pending when the page was reloaded. */
  resolveRestoredMoves(client: Client): void {
    for (const { attempt, ...activity } of this.activities) {
      if (attempt) void resolveMove(client, attempt).then(([state, detail]) => this.#record({ ...activity, state, detail }, true));
    }
  }

  #storeUnfinishedMoves(): void {
    sessionStorage.setItem(unfinishedMovesKey, JSON.stringify(this.activities.filter((activity) => !isFinished(activity))));
  }

  isMoving(shipmentKey: string): boolean {
    return this.activities.some((activity) => activity.shipmentKey === shipmentKey && !isFinished(activity));
  }

  /** Returns where the user has moved a shipment, if the board still shows it as it was before. */
  findUnseenMove(shipment: GraphObject): string | undefined {
    const move = this.#committedMoves.get(shipment.key);
    return move && shipment.version <= move.version ? move.targetName : undefined;
  }

  reportMoveByAnother(shipment: GraphObject): void {
    const title = shipment.json<Shipment>().reference;
    this.#record({ id: ++this.#lastId, shipmentKey: shipment.key, state: "refused", title, detail: `Not moved. ${alreadyMovedText}` }, true);
  }

  dismissNotice(): void {
    this.notice = undefined;
    this.onChange();
  }

  async moveShipment(client: Client, move: Move, object: GraphObject): Promise<void> {
    const [id, shipment] = [++this.#lastId, object.json<Shipment>()];
    const targetName = move.to ? this.fleet.getCarrier(move.to).name : "unassigned";
    const report = (state: Activity["state"], detail: string, { isNotice = true, attempt = "" } = {}) => {
      if (state === "committed") this.#committedMoves.set(object.key, { version: object.version, targetName });
      this.#record({ id, shipmentKey: move.shipment, state, title: `${shipment.reference} to ${targetName}`, detail, attempt }, isNotice);
    };
    report("sent", "Saving", { isNotice: false });
    const startedAtMs = performance.now();
    try {
      await callMove(client, move);
      report("committed", `Moved in ${(performance.now() - startedAtMs).toFixed(1)} ms`, { isNotice: false });
    } catch (error) {
      if (!(error instanceof PendingError)) return report("refused", `Not moved. ${this.#describeRefusal(error, move, shipment)}`);
      report("pending", "Not confirmed yet. The result will appear when enough servers are back.", { attempt: error.attempt });
      report(...(await resolveMove(client, error.attempt)));
    }
  }

  #record(changed: Activity, isNotice: boolean): void {
    let finishedCount = 0;
    const others = this.activities.filter((activity) => activity.id !== changed.id);
    this.activities = [changed, ...others].filter((activity) => !isFinished(activity) || ++finishedCount <= maxFinishedCount);
    if (isNotice) this.notice = changed;
    this.#storeUnfinishedMoves();
    this.onChange();
  }

  #describeRefusal(error: unknown, move: Move, { weightKg }: Shipment): string {
    if (error instanceof FunctionError && ["already_moved", "other_depot"].includes(error.functionCode)) return alreadyMovedText;
    if (hasCode(error, "unavailable", "timeout")) return "Too many servers are down.";
    if (hasCode(error, "overloaded")) return "The servers are busy. Try again.";
    if (!hasCode(error, "bound")) return (error as Error).message;
    const [truck, depot] = [move.to, this.fleet.listTargets(move.to, "depot")[0]!.key].map((key) => this.fleet.getCarrier(key));
    const full = [truck!, depot!].find((carrier) => carrier.freeKg < weightKg);
    if (!full) return "Another load has just taken the space.";
    return `${full.name} has ${formatTonnes(full.freeKg)} free, and the load weighs ${formatTonnes(weightKg)}.`;
  }
}
