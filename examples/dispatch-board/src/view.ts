import type { Client, Frame, GraphObject, Totals, WatchOptions } from "@dalmoor-freight/qgraph";
import { type Carrier, depotPrefix, freeCapacityCounter } from "./fleet.js";

/** The result of a live query. It changes only by whole frames, so it is always a consistent snapshot. */
export class LiveView {
  readonly objects = new Map<string, GraphObject>();
  totals: Totals | undefined;
  isLoaded = false;
  isCurrent = false;
  #members: readonly string[] = [];
  readonly #freeCapacities = new Map<string, number>();
  /** Set while the view is paused. */
  #heldFrames: Frame[] | undefined;
  #lifetime = new AbortController();

  constructor(readonly onChange: () => void) {}

  /**
   * Applies the frames of query until `close` or `run` is called. The previous result stays until the first frame.
   * The watcher itself outlasts failovers and outages.
   */
  async run(client: Client, query: WatchOptions): Promise<void> {
    this.close();
    const { signal } = (this.#lifetime = new AbortController());
    const onCurrentChange = (isCurrent: boolean) => {
      if (signal.aborted) return;
      this.isCurrent = isCurrent;
      this.onChange();
    };
    for await (const frame of client.watch({ ...query, intervalMs: 20, onCurrentChange, signal })) {
      if (this.#heldFrames) this.#heldFrames.push(frame);
      else this.#applyFrame(frame);
      this.onChange();
    }
  }

  close(): void {
    this.#lifetime.abort();
  }

  /** A paused view keeps its content, and catches up afterwards. */
  setPaused(isPaused: boolean): void {
    if (!isPaused) this.#heldFrames?.forEach((frame) => this.#applyFrame(frame));
    this.#heldFrames = isPaused ? (this.#heldFrames ?? []) : undefined;
  }

  #applyFrame(frame: Frame): void {
    const members = new Set(frame.members);
    for (const key of this.#members.filter((key) => !members.has(key))) {
      this.objects.delete(key);
      this.#freeCapacities.delete(key);
    }
    for (const object of frame.objects) this.objects.set(object.key, object);
    for (const { key, name, value } of frame.counters) {
      if (name === freeCapacityCounter) this.#freeCapacities.set(key, Number(value));
    }
    [this.#members, this.totals] = [frame.members, frame.totals];
    this.isLoaded = true;
  }

  listMembers(): GraphObject[] {
    return this.#members.map((key) => this.objects.get(key)!);
  }

  listDepots(): GraphObject[] {
    return this.#members.filter((key) => key.startsWith(depotPrefix)).sort().map((key) => this.objects.get(key)!);
  }

  /** Returns the objects that key refers to with label. */
  listTargets(key: string, label: string): GraphObject[] {
    return (this.objects.get(key)?.listRefs(label) ?? []).map((target) => this.objects.get(target)!);
  }

  getCarrier(key: string): Carrier & { freeKg: number } {
    return { ...this.objects.get(key)!.json<Carrier>(), freeKg: this.#freeCapacities.get(key)! };
  }
}
