import { create } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import { Deadline, drawDelayMs } from "./deadline.js";
import { conflictSignal, connectionLostSignal, convertFailure, hasCode, QGraphError } from "./errors.js";
import { findPrefixEnd, findShard, limits } from "./keyspace.js";
import { WatchedMembers } from "./members.js";
import { drawRandom } from "./random.js";
import { Requester, type RetryBudget } from "./requester.js";
import { newClusterChangedError, type Router } from "./router.js";
import { type Frame, omitEmptyFrame, type SelectedObjects, WatchedCopies } from "./watched.js";
import { encodeWatchRequest, type WatchOptions } from "./watchoptions.js";
import * as wire from "./wire.js";

const keepaliveMs = 1000;
/** Half the server's window: how far consumed frames may run ahead of the last report. */
const reportedPositions = 32n;
/** See internal/client/txn/watch_load.go. */
const maxConcurrentScans = 64;
const maxScanRoundBytes = 1 << 20;
const watchBackoff = { firstMs: 50, limitMs: 1000 };

function checkObjectCount(count: number): void {
  if (count > limits.readObjects) throw new QGraphError("too_large", `the watch covers more than ${limits.readObjects} objects`);
}

/** A watch on one connection. */
class Subscription {
  readonly id = drawRandom() | 1n;
  readonly inbox: wire.WatchFrame[] = [];
  position = 0n;
  reportedPosition = 0n;
  /** Of the last frame with reload shards. */
  reloadPosition = 0n;
  /** As the last frame said. */
  isConsistent = false;
  /** The reloadPosition whose load has been reported. */
  loadedPosition = 0n;
  /** Of the last frame that had arrived when a stall was reported; 0 after the stall. */
  stalledPosition = 0n;
  /** What has been read of the missing objects, by key. */
  readonly loadedItems = new Map<string, wire.Item>();
  /** The start of the next page, or the prefix's end, for each prefix whose scan has begun. */
  readonly scanStarts = new Map<string, string>();
  contactAtMs = performance.now();

  constructor(
    readonly sessionServer: Connection,
    readonly wake: () => void,
    readonly onDisconnect: () => void,
  ) {
    sessionServer.batchListeners.add(this.#receive);
    sessionServer.closeListeners.add(onDisconnect);
  }

  readonly #receive = (batch: wire.ResponseBatch) => {
    this.inbox.push(...batch.watchFrames.filter((frame) => frame.id === this.id));
    if (this.inbox.length > 0) this.wake();
  };

  /** Of the last frame, consumed or not. */
  get receivedPosition(): bigint {
    return this.inbox.at(-1)?.position || this.position;
  }

  isReportDue(position = this.position): boolean {
    return position - this.reportedPosition >= reportedPositions;
  }

  isContactDue(): boolean {
    return this.reloadPosition > this.loadedPosition || this.isReportDue() || performance.now() - this.contactAtMs >= keepaliveMs;
  }

  /** Forgets the reads of objects that must be read again. */
  discardReads(reloaded: SelectedObjects): void {
    for (const reads of [this.loadedItems, this.scanStarts]) {
      for (const key of reads.keys()) if (reloaded.has(key)) reads.delete(key);
    }
  }

  close(): void {
    this.sessionServer.batchListeners.delete(this.#receive);
    this.sessionServer.closeListeners.delete(this.onDisconnect);
    this.sessionServer.post((batch) => batch.releases.push(create(wire.ReleaseSchema, { watch: this.id })));
  }
}

/**
 * Follows a set of objects. Iterate over it once, with `for await`. Applying its frames in order gives
 * a sequence of serializable snapshots. It resumes by itself after a lost connection or a failover.
 */
export class Watcher implements AsyncIterable<Frame> {
  readonly #request: wire.WatchRequest;
  readonly #onCurrentChange: WatchOptions["onCurrentChange"];
  readonly #router: Router;
  readonly #budget: RetryBudget;
  readonly #lifetime: Deadline;
  readonly #frames = this.#generateFrames();
  readonly #clusterId: bigint;
  #copies: WatchedCopies | WatchedMembers | undefined;
  #subscription: Subscription | undefined;
  #isCurrent = false;
  #wake = () => {};

  /** @internal Use Client.watch. */
  constructor(router: Router, budget: RetryBudget, options: WatchOptions) {
    this.#request = encodeWatchRequest(options);
    this.#onCurrentChange = options.onCurrentChange;
    this.#router = router;
    this.#clusterId = router.clusterId;
    this.#budget = budget;
    this.#lifetime = new Deadline(Infinity, options.signal);
  }

  /** Whether changes are arriving: false before the first frame, and from a few seconds into an outage until the watcher has caught up. */
  get isCurrent(): boolean {
    return this.#isCurrent;
  }

  #setCurrent(isCurrent: boolean): void {
    if (isCurrent !== this.#isCurrent) queueMicrotask(() => this.#onCurrentChange?.(isCurrent));
    this.#isCurrent = isCurrent;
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
    this.#setCurrent(false);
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
      this.#throwIfClusterChanged();
      try {
        const sessionServer = await this.#router.getSessionServer(this.#lifetime);
        this.#throwIfClusterChanged();
        const copies = (this.#copies ??= this.#request.query ? new WatchedMembers() : new WatchedCopies(sessionServer.welcome.shardCount));
        const subscription = this.#subscription?.sessionServer === sessionServer ? this.#subscription : await this.#subscribe(sessionServer);
        if (subscription.isContactDue()) await this.#contactSessionServer(subscription);
        const frame = this.#consumeFrames(subscription, copies);
        if (frame) return frame;
        if (subscription.inbox.length > 0 || subscription.isContactDue() || sessionServer.isClosed) continue;
        await this.#lifetime.sleep(subscription.contactAtMs + keepaliveMs - performance.now(), (wake) => (this.#wake = wake));
      } catch (error) {
        if (error === connectionLostSignal) this.#unsubscribe();
        else if (error !== conflictSignal && !hasCode(error, "unavailable", "overloaded")) throw error;
        this.#setCurrent(false);
        await this.#lifetime.sleep(drawDelayMs(watchBackoff, failureCount++));
      }
    }
  }

  /** The copies' versions mean nothing in another cluster, so the watch ends when the client moves to one. */
  #throwIfClusterChanged(): void {
    if (this.#router.clusterId !== this.#clusterId) throw newClusterChangedError(this.#clusterId, this.#router.clusterId);
  }

  #createRequester(): Requester {
    const requester = new Requester(this.#router, this.#lifetime, this.#budget);
    requester.forbidsDetour = true;
    return requester;
  }

  async #subscribe(sessionServer: Connection): Promise<Subscription> {
    this.#unsubscribe();
    const handleDisconnect = () => {
      this.#setCurrent(false);
      this.#wake();
    };
    const subscription = new Subscription(sessionServer, () => this.#wake(), handleDisconnect);
    try {
      const watch = { ...this.#request, id: subscription.id, held: this.#copies?.revertToDelivered() };
      const request = create(wire.RequestSchema, { operation: { case: "watch", value: watch } });
      const { failure } = await this.#lifetime.race(sessionServer.call(request));
      if (!failure) return (this.#subscription = subscription);
      await this.#createRequester().handleFailure(failure, sessionServer);
      throw connectionLostSignal;
    } catch (error) {
      subscription.close();
      throw error;
    }
  }

  /** Reads the missing objects until a report is due, or reports progress. */
  async #contactSessionServer(subscription: Subscription): Promise<void> {
    const copies = this.#copies;
    const isLoading = () => copies instanceof WatchedCopies && !copies.missing.isEmpty;
    if (copies instanceof WatchedCopies && isLoading() && !subscription.isReportDue()) {
      if (!(await this.#loadMissingObjects(subscription, copies))) return;
      const items = [...subscription.loadedItems.values()];
      subscription.loadedItems.clear();
      subscription.scanStarts.clear();
      copies.addLoaded(items);
      if (this.#request.prefixes.length > 0) subscription.sessionServer.cache.storeWatched(items); // a scan caches nothing
    }
    const { id, sessionServer, position } = subscription;
    const loadedPosition = isLoading() ? 0n : subscription.reloadPosition;
    const operation = { case: "watch", value: { id, position, loadedPosition } } as const;
    const { failure } = await this.#lifetime.race(sessionServer.call(create(wire.RequestSchema, { operation })));
    if (failure?.code === wire.Code.NOT_FOUND) throw connectionLostSignal;
    if (failure?.code === wire.Code.UNAVAILABLE) this.#router.changeSessionServer(sessionServer);
    else if (failure) throw convertFailure(failure);
    this.#setCurrent(!failure && subscription.isConsistent);
    subscription.stalledPosition = failure ? subscription.receivedPosition : 0n;
    subscription.reportedPosition = position;
    subscription.loadedPosition = loadedPosition;
    subscription.contactAtMs = performance.now();
  }

  /**
   * Needs no validation: the server marks a frame consistent only once it covers what these reads can have seen.
   * Returns false if frames must be consumed first, since the server would drop its backlog and request the load again.
   */
  async #loadMissingObjects(subscription: Subscription, copies: WatchedCopies): Promise<boolean> {
    const requester = this.#createRequester();
    const { loadedItems, scanStarts } = subscription;
    const addPage = (items: wire.Item[]) => {
      for (const item of items) loadedItems.set(item.key, item);
      checkObjectCount(loadedItems.size);
      return !subscription.isReportDue(subscription.receivedPosition);
    };
    const missingKeys = new Set([...this.#request.keys.filter((key) => copies.missing.has(key)), ...copies.missing.keys]);
    const listUnread = (keys: string[]) => keys.filter((key) => !loadedItems.has(key));
    for (let keys = listUnread([...missingKeys]); keys.length > 0; keys = listUnread(keys)) {
      const { items } = await requester.call({ case: "read", value: { keys: keys.slice(0, limits.keysPerRead) } });
      if (items.length === 0) throw new QGraphError("protocol", "the server answered a read with none of the requested items");
      if (!addPage(items)) return false;
    }
    const isUnfinished = (prefix: string) => scanStarts.get(prefix) !== findPrefixEnd(prefix);
    const remaining = this.#request.prefixes.filter((prefix) => copies.missing.hasShardOf(prefix) && isUnfinished(prefix));
    for (let scanCount = 1; remaining.length > 0; ) {
      const round = remaining.splice(0, scanCount);
      let byteCount = 0;
      const scans = round.map(async (prefix) => {
        const page = await requester.scan(findShard(prefix, copies.shardCount), scanStarts.get(prefix) ?? prefix, findPrefixEnd(prefix), Infinity);
        scanStarts.set(prefix, page.range.end);
        for (const { key, content } of page.items) byteCount += key.length + content.length;
        addPage(page.items);
      });
      await Promise.allSettled(scans); // no page may arrive after a later frame has discarded the reads of its shard
      await Promise.all(scans);
      if (subscription.isReportDue(subscription.receivedPosition)) return false;
      remaining.unshift(...round.filter(isUnfinished));
      scanCount = byteCount > maxScanRoundBytes ? Math.ceil(scanCount / 2) : Math.min(2 * scanCount, maxConcurrentScans);
    }
    return true;
  }

  /** Merges the received frames up to the last consistent one, or all if there is none. */
  #consumeFrames(subscription: Subscription, copies: WatchedCopies | WatchedMembers): Frame | undefined {
    const { inbox } = subscription;
    if (inbox.length === 0) return undefined;
    for (const frame of inbox.splice(0, inbox.findLastIndex((frame) => frame.consistent) + 1 || inbox.length)) {
      if (frame.failure) {
        this.#unsubscribe();
        throw convertFailure(frame.failure);
      }
      subscription.position = frame.position;
      subscription.isConsistent = frame.consistent;
      if (frame.reloadShards.length > 0 && copies instanceof WatchedCopies) {
        subscription.reloadPosition = frame.position;
        subscription.discardReads(copies.addMissing(frame));
      }
      copies.applyFrame(frame);
      subscription.sessionServer.cache.storeWatched(frame.items);
    }
    subscription.contactAtMs = performance.now();
    this.#setCurrent(subscription.isConsistent && subscription.position > subscription.stalledPosition && !subscription.sessionServer.isClosed);
    if (!subscription.isConsistent) return undefined;
    const changes = copies.takeChanges();
    // The next load would fail, at any later time. The first count avoids a pass over the keys for each frame.
    const { keys } = this.#request;
    if (copies instanceof WatchedCopies && copies.countObjects([]) + keys.length > limits.readObjects) checkObjectCount(copies.countObjects(keys));
    return omitEmptyFrame(changes);
  }
}
