import { create } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import { Deadline, drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure, hasCode, QGraphError } from "./errors.js";
import { checkCount, checkKey, checkPrefix, findPrefixEnd, findShard, limits } from "./keyspace.js";
import { drawRandom } from "./random.js";
import { Requester, type RetryBudget } from "./requester.js";
import type { Router } from "./router.js";
import { type Frame, WatchedCopies } from "./watched.js";
import * as wire from "./wire.js";

export interface WatchOptions {
  /** The objects to watch. They need not exist. */
  keys?: readonly string[];
  /** Selects all objects whose keys start with one of these. Each must contain a whole `{tag}`. */
  prefixes?: readonly string[];
  /** The least time between frames. Default: 100. */
  intervalMs?: number;
  /** Aborting it closes the watcher. */
  signal?: AbortSignal;
}

const maxTargets = 10_000;
const maxIntervalMs = 3_600_000;
const keepaliveMs = 1000;
/** Half the server's window: how far consumed frames may run ahead of the last report. */
const reportedPositions = 32n;
const watchBackoff = { firstMs: 50, limitMs: 1000 };

/** A watch on one connection. */
class Subscription {
  readonly id = drawRandom() | 1n;
  readonly inbox: wire.WatchFrame[] = [];
  position = 0n;
  reportedPosition = 0n;
  /** Of the last frame with reload shards. */
  reloadPosition = 0n;
  contactAtMs = performance.now();

  constructor(
    readonly home: Connection,
    readonly wake: () => void,
  ) {
    home.batchListeners.add(this.#receive);
    home.closeListeners.add(wake);
  }

  readonly #receive = (batch: wire.ResponseBatch) => {
    this.inbox.push(...batch.watchFrames.filter((frame) => frame.id === this.id));
    if (this.inbox.length > 0) this.wake();
  };

  isContactDue(): boolean {
    const isReportDue = this.reloadPosition > this.reportedPosition || this.position - this.reportedPosition >= reportedPositions;
    return isReportDue || performance.now() - this.contactAtMs >= keepaliveMs;
  }

  close(): void {
    this.home.batchListeners.delete(this.#receive);
    this.home.closeListeners.delete(this.wake);
    this.home.post((batch) => batch.releases.push(create(wire.ReleaseSchema, { watch: this.id })));
  }
}

/**
 * Follows a set of objects. Iterate over it once, with `for await`. Applying its frames in order gives
 * a sequence of serializable snapshots. It resumes by itself after a lost connection or a failover.
 */
export class Watcher implements AsyncIterable<Frame> {
  /** Whether changes are arriving: false before the first frame and during an outage. */
  isCurrent = false;
  readonly #request: { keys: string[]; prefixes: string[]; intervalMs: number };
  readonly #router: Router;
  readonly #budget: RetryBudget;
  readonly #lifetime: Deadline;
  readonly #frames = this.#generateFrames();
  #copies: WatchedCopies | undefined;
  #subscription: Subscription | undefined;
  #wake = () => {};

  /** @internal Use Client.watch. */
  constructor(router: Router, budget: RetryBudget, { keys = [], prefixes = [], intervalMs = 100, signal }: WatchOptions) {
    keys.forEach(checkKey);
    prefixes.forEach(checkPrefix);
    checkCount("intervalMs", intervalMs);
    const targetCount = keys.length + prefixes.length;
    if (targetCount === 0) throw new QGraphError("invalid", "the watch has no keys and no prefixes");
    if (targetCount > maxTargets) throw new QGraphError("too_large", `the watch has ${targetCount} keys and prefixes; the limit is ${maxTargets}`);
    this.#request = { keys: [...new Set(keys)], prefixes: [...new Set(prefixes)], intervalMs: Math.min(Math.max(intervalMs, 1), maxIntervalMs) };
    this.#router = router;
    this.#budget = budget;
    this.#lifetime = new Deadline(Infinity, signal);
  }

  [Symbol.asyncIterator](): AsyncGenerator<Frame, void> {
    return this.#frames;
  }

  /** Ends the watch and the iteration. Leaving a `for await` loop does the same. */
  close(): void {
    this.#lifetime.end(new QGraphError("closed", "the watcher was closed"));
    this.#lifetime.dispose();
    this.#unsubscribe();
  }

  #unsubscribe(): void {
    this.#subscription?.close();
    this.#subscription = undefined;
    this.isCurrent = false;
  }

  async *#generateFrames(): AsyncGenerator<Frame, void> {
    try {
      for (;;) yield await this.#waitForFrame();
    } catch (error) {
      if (!hasCode(error, "closed", "aborted")) throw error;
    } finally {
      this.close();
    }
  }

  async #waitForFrame(): Promise<Frame> {
    for (let failureCount = 0; ; ) {
      try {
        const home = await this.#router.getHome(this.#lifetime);
        const copies = (this.#copies ??= new WatchedCopies(home.welcome.shardCount));
        const subscription = this.#subscription?.home === home ? this.#subscription : await this.#subscribe(home, copies);
        if (subscription.isContactDue()) await this.#contactHome(subscription, copies);
        const frame = this.#consumeFrames(subscription, copies);
        if (frame) return frame;
        if (subscription.inbox.length > 0 || subscription.isContactDue() || home.isClosed) continue;
        await this.#lifetime.sleep(subscription.contactAtMs + keepaliveMs - performance.now(), (wake) => (this.#wake = wake));
      } catch (error) {
        if (error === connectionLostSignal) this.#unsubscribe();
        else if (error !== conflictSignal && !hasCode(error, "unavailable", "overloaded")) throw error;
        this.isCurrent = false;
        await this.#lifetime.sleep(drawDelayMs(watchBackoff, failureCount++));
      }
    }
  }

  #createRequester(): Requester {
    return new Requester(this.#router, this.#lifetime, this.#budget);
  }

  async #subscribe(home: Connection, copies: WatchedCopies): Promise<Subscription> {
    this.#unsubscribe();
    copies.missingShards.clear();
    const subscription = new Subscription(home, () => this.#wake());
    try {
      const request = create(wire.RequestSchema, { watch: { id: subscription.id, ...this.#request } });
      const { failure } = await this.#lifetime.race(home.call(request));
      if (!failure) return (this.#subscription = subscription);
      await this.#createRequester().handleFailure(failure, home);
      throw connectionLostSignal;
    } catch (error) {
      subscription.close();
      throw error;
    }
  }

  /** Reads the missing shards and reports progress. */
  async #contactHome(subscription: Subscription, copies: WatchedCopies): Promise<void> {
    if (copies.missingShards.size > 0) copies.addLoaded(await this.#loadMissingShards(copies));
    const { id, home, position, reloadPosition } = subscription;
    const { failure } = await this.#lifetime.race(home.call(create(wire.RequestSchema, { watch: { id, position, loadedPosition: reloadPosition } })));
    if (failure?.code === wire.Code.NOT_FOUND) throw connectionLostSignal;
    if (failure?.code === wire.Code.UNAVAILABLE) this.#router.changeHome(home);
    else if (failure) throw convertFailure(failure);
    this.isCurrent = !failure && copies.isConsistent;
    subscription.reportedPosition = position;
    subscription.contactAtMs = performance.now();
  }

  /** Needs no validation: the server marks a frame consistent only once it covers what these reads can have seen. */
  async #loadMissingShards(copies: WatchedCopies): Promise<wire.Item[]> {
    const requester = this.#createRequester();
    let items = await requester.readItems(this.#request.keys.filter((key) => copies.isMissing(key)).map((key) => ({ key, counter: "" })));
    for (const prefix of this.#request.prefixes.filter((prefix) => copies.isMissing(prefix))) {
      for (let start = prefix, end = findPrefixEnd(prefix); start !== end; ) {
        const page = await requester.scan(findShard(prefix, copies.shardCount), start, end, Infinity);
        items = items.concat(page.items);
        start = page.range.end;
        if (items.length > limits.readObjects) throw new QGraphError("too_large", `the watch covers more than ${limits.readObjects} objects`);
      }
    }
    return items;
  }

  /** Merges the received frames up to the last consistent one, or all if there is none. */
  #consumeFrames(subscription: Subscription, copies: WatchedCopies): Frame | undefined {
    const { inbox } = subscription;
    if (inbox.length === 0) return undefined;
    for (const frame of inbox.splice(0, inbox.findLastIndex((frame) => frame.consistent) + 1 || inbox.length)) {
      subscription.position = frame.position;
      if (frame.reloadShards.length > 0) subscription.reloadPosition = frame.position;
      copies.applyFrame(frame);
    }
    subscription.contactAtMs = performance.now();
    this.isCurrent = copies.isConsistent;
    const frame = copies.isConsistent ? copies.takeChanges() : undefined;
    return frame?.initial || frame?.objects.length ? frame : undefined;
  }
}
