import type { Client, Frame, GraphObject, WatchOptions } from "@dalmoor-freight/qgraph";
import { type Carrier, freeCapacityCounter } from "./fleet.js";

/** The result of a live query. It changes only by whole frames, so it is always a consistent snapshot. */
export class LiveView {
  readonly objects = new Map<string, GraphObject>();
  isLoaded = false;
  isCurrent = false;
  #members: readonly string[] = [];
  readonly #freeCapacities = new Map<string, number>();
  /** Set while the view is paused. */
  #heldFrames: Frame[] | undefined;
  readonly #lifetime = new AbortController();

  constructor(
    readonly query: WatchOptions,
    readonly onChange: () => void,
  ) {}

  /** Applies the query's frames until `close` is called. The watcher itself outlasts failovers and outages. */
  async run(client: Client): Promise<void> {
    const onCurrentChange = (isCurrent: boolean) => {
      this.isCurrent = isCurrent;
      this.onChange();
    };
    for await (const frame of client.watch({ ...this.query, intervalMs: 20, onCurrentChange, signal: this.#lifetime.signal })) {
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
    for (const key of frame.removed) {
      this.objects.delete(key);
      this.#freeCapacities.delete(key);
    }
    for (const object of frame.objects) this.objects.set(object.key, object);
    for (const { key, name, value } of frame.counters) {
      if (name === freeCapacityCounter) this.#freeCapacities.set(key, Number(value));
    }
    this.#members = frame.members;
    this.isLoaded = true;
  }

  listMembers(): GraphObject[] {
    return this.#members.map((key) => this.objects.get(key)!);
  }

  /** Returns the objects that key refers to with label. */
  listTargets(key: string, label: string): GraphObject[] {
    return (this.objects.get(key)?.listRefs(label) ?? []).map((target) => this.objects.get(target)!);
  }

  getCarrier(key: string): Carrier & { freeKg: number } {
    return { ...this.objects.get(key)!.json<Carrier>(), freeKg: this.#freeCapacities.get(key)! };
  }
}
