import { type Client, FunctionError, hasCode, PendingError } from "@dalmoor-freight/qgraph";
import { formatTonnes, type Move, type Shipment } from "./fleet.js";
import type { LiveView } from "./view.js";

/** One of the user's moves. */
export interface Activity {
  id: number;
  shipmentKey: string;
  state: "sent" | "committed" | "pending" | "refused";
  title: string;
  detail: string;
}

const maxFinishedCount = 9;

export function callMove(client: Client, move: Move): Promise<unknown> {
  return client.callJson("board.move-shipment", move.shipment, move);
}

function isFinished({ state }: Activity): boolean {
  return state === "committed" || state === "refused";
}

/** Makes the user's moves, and keeps their outcomes. */
export class MoveLog {
  /** The most recently changed first. A move stays until it has finished and later ones have displaced it. */
  activities: Activity[] = [];
  /** The last refusal or late outcome, until the user dismisses it. */
  notice: Activity | undefined;
  #lastId = 0;

  constructor(
    readonly fleet: LiveView,
    readonly onChange: () => void,
  ) {}

  isMoving(shipmentKey: string): boolean {
    return this.activities.some((activity) => activity.shipmentKey === shipmentKey && !isFinished(activity));
  }

  dismissNotice(): void {
    this.notice = undefined;
    this.onChange();
  }

  async moveShipment(client: Client, move: Move, shipment: Shipment): Promise<void> {
    const id = ++this.#lastId;
    const title = `${shipment.reference} to ${move.to ? this.fleet.getCarrier(move.to).name : "unassigned"}`;
    const report = (state: Activity["state"], detail: string, { isNotice = true } = {}) =>
      this.#record({ id, shipmentKey: move.shipment, state, title, detail }, isNotice);
    report("sent", "Saving", { isNotice: false });
    const startedAtMs = performance.now();
    try {
      await callMove(client, move);
      report("committed", `Moved in ${(performance.now() - startedAtMs).toFixed(1)} ms`, { isNotice: false });
    } catch (error) {
      if (!(error instanceof PendingError)) return report("refused", `Not moved. ${this.#describeRefusal(error, move, shipment)}`);
      report("pending", "Not confirmed yet. The result will appear when enough servers are back.");
      await client.resolve(error.attempt, { timeoutMs: Infinity }).then(
        (isCommitted) => (isCommitted ? report("committed", "Moved, once the servers were back.") : report("refused", "Not moved. The outage cancelled it.")),
        () => report("refused", "The result is unknown. Check where the load is now."),
      );
    }
  }

  #record(changed: Activity, isNotice: boolean): void {
    let finishedCount = 0;
    const others = this.activities.filter((activity) => activity.id !== changed.id);
    this.activities = [changed, ...others].filter((activity) => !isFinished(activity) || ++finishedCount <= maxFinishedCount);
    if (isNotice) this.notice = changed;
    this.onChange();
  }

  #describeRefusal(error: unknown, move: Move, { weightKg }: Shipment): string {
    if (error instanceof FunctionError && error.functionCode === "already_moved") return "Someone else moved this load first.";
    if (hasCode(error, "unavailable", "timeout")) return "Too many servers are down.";
    if (hasCode(error, "overloaded")) return "The servers are busy. Try again.";
    if (!hasCode(error, "bound")) return (error as Error).message;
    const [truck, depot] = [move.to, this.fleet.listTargets(move.to, "depot")[0]!.key].map((key) => this.fleet.getCarrier(key));
    const full = [truck!, depot!].find((carrier) => carrier.freeKg < weightKg);
    if (!full) return "Another load has just taken the space.";
    return `${full.name} has ${formatTonnes(full.freeKg)} free, and the load weighs ${formatTonnes(weightKg)}.`;
  }
}
