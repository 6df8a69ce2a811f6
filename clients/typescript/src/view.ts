import { create } from "@bufbuild/protobuf";
import { ConsistentSet, isInRanges, type ShardRange } from "./consistent.js";
import { conflictSignal } from "./errors.js";
import { compareKeys, limits } from "./keyspace.js";
import { decodeItem } from "./object.js";
import { PartBuilder } from "./parts.js";
import { type AnsweredQuery, applyResults, listRanges } from "./query.js";
import type { ReadSet } from "./reads.js";
import * as wire from "./wire.js";

const labelSampleCount = 64;

/** What the runs of one read-only transaction share. */
export class View {
  /** Of final validations. */
  failureCount = 0;
  /**
   * The time that reruns may spend on validating each read outside their set at once. A stale read then costs only
   * the part of the function that precedes it.
   */
  earlyValidationBudgetMs = 0;
  lastValidationMs = 0;
  /** The weight of reads at which a run is validated next. It never falls, so that each rerun gets further. */
  nextValidation: number | undefined;
  /** Ends the shared locks that a refresh has kept. */
  postRelease: (() => void) | undefined;
  currentRun: ViewRun | undefined;

  releaseLease(): void {
    this.postRelease?.();
    this.postRelease = undefined;
  }
}

/**
 * One run of a view. Its validation asks the front end to refresh a stale read set (V1). The rerun reads a private
 * copy of the result, and needs no validation unless it reads something else (V2).
 */
export class ViewRun {
  set: ConsistentSet;
  /** The run has read something outside set since its last validation was sent. */
  needsValidation = false;
  /** The ranges among those reads. */
  newRanges: ShardRange[] = [];
  /** The queries that the run has read. */
  readonly queries = new Set<AnsweredQuery>();
  /** Cleared while set has reads that are not validated. */
  #isConsistent = true;
  /** Validations run one at a time, and all fail after the first failure. */
  #lastValidation = Promise.resolve();
  readonly #options = create(wire.RefreshOptionsSchema, { acceptsRemovedKeys: true });
  #followedKeyCount = 0;
  #wasDenied = false;
  readonly #startedAtMs = performance.now();

  constructor(
    readonly view: View,
    readonly reads: ReadSet,
  ) {
    const previous = view.currentRun;
    this.set = previous && previous.#isConsistent ? previous.set : new ConsistentSet();
    view.currentRun = this;
  }

  /** Takes the items of a traversal or a query that need no validation. It returns false if the view has a set already. */
  adoptItems(items: wire.Item[]): boolean {
    if (this.set.size > 0 || !this.#isConsistent || this.view.currentRun !== this) return false;
    for (const item of items) this.set.addItem(item, false);
    return true;
  }

  /** Takes a level of a traversal, from which depth more references are followed. */
  recordFollowedKeys(keys: string[], labels: readonly string[], depth: number): void {
    this.#followedKeyCount += keys.length + labels.length;
    if (this.#followedKeyCount > limits.readObjects) return;
    this.#options.followedKeys.push(create(wire.FollowedKeysSchema, { keys, labels: [...labels], depth: Math.min(depth, limits.readObjects) }));
  }

  /** Takes a scan that its limit may have ended. The next page of an earlier one extends that. */
  recordLimitedScan(shard: number, start: string, scannedEnd: string, end: string): void {
    const scans = this.#options.limitedScans;
    const earlier = scans.find((scan) => scan.scannedEnd === start && scan.end === end);
    if (earlier) earlier.scannedEnd = scannedEnd;
    else if (compareKeys(scannedEnd, end) < 0 && scans.length < limits.limitedScans) scans.push(create(wire.LimitedScanSchema, { shard, start, scannedEnd, end }));
  }

  /** A denial may depend on an object (A1) that is not in the read set, so it holds only if all reads have stayed current. */
  recordDenial(): void {
    this.#wasDenied = true;
    this.needsValidation ||= this.set.size > 0;
  }

  /** Throws conflictSignal if the run's reads are stale. runMs is the function's own time, once it has returned. */
  validate(runMs?: number): Promise<void> {
    return (this.#lastValidation = this.#lastValidation.then(async () => {
      if (this.view.currentRun !== this) throw conflictSignal; // the set belongs to the next run
      if (!this.needsValidation) return;
      const startMs = performance.now();
      try {
        if (!(await this.#extendSet())) await this.#refreshSet(runMs !== undefined);
      } catch (error) {
        if (runMs !== undefined) {
          this.view.failureCount++;
          this.view.earlyValidationBudgetMs = runMs / 2;
        }
        throw error;
      } finally {
        this.view.lastValidationMs = performance.now() - startMs;
      }
    }));
  }

  /** Reports whether a read that has just ended should be validated at once. */
  shouldValidateEarly(): boolean {
    const { earlyValidationBudgetMs, lastValidationMs } = this.view;
    return this.needsValidation && this.set.size > 0 && performance.now() - this.#startedAtMs + lastValidationMs < earlyValidationBudgetMs;
  }

  async validateEarly(): Promise<void> {
    let spentSinceMs = this.#startedAtMs;
    const startMs = performance.now();
    try {
      await this.validate();
      spentSinceMs = startMs;
    } finally {
      this.view.earlyValidationBudgetMs -= performance.now() - spentSinceMs;
    }
  }

  /** Adds the run's other reads to the set and returns true, if they were already current at its instant (V4). */
  async #extendSet(): Promise<boolean> {
    const { reads, set } = this;
    if (!set.marker || this.newRanges.length > 0 || this.#wasDenied) return false;
    const added = new ConsistentSet();
    for (const [id, item] of reads.items) if (set.items.get(id) !== item) added.addItem(item, false);
    if (added.size === 0 || set.size + added.size > limits.readObjects) return false;
    const value = { parts: new PartBuilder(reads.locations).addReads(added).build(), unchangedSince: set.marker };
    this.needsValidation = false;
    let isUnchanged = true;
    await reads.state.requester.call({ case: "validate", value }).catch((error: unknown) => {
      if (error !== conflictSignal) throw error;
      isUnchanged = false;
    });
    if (this.view.currentRun !== this) throw conflictSignal; // the set belongs to the next run
    if (isUnchanged) for (const item of added.items.values()) set.addItem(item, false);
    return isUnchanged;
  }

  /** Makes the union of the set and the run's reads consistent. */
  async #refreshSet(isFinal: boolean): Promise<void> {
    const { reads, view } = this;
    if (this.set.size + reads.items.size + this.newRanges.length > limits.readObjects) {
      [this.set, this.newRanges] = [new ConsistentSet(), [...reads.ranges]];
    }
    const isMerged = this.set.size > 0 || !isFinal;
    [this.#isConsistent, this.needsValidation] = [false, false];
    const queries = [...this.queries];
    if (isMerged) this.#mergeReads(queries);
    const { items, scannedKeys, ranges } = isMerged ? this.set : reads;
    const queryRanges = isMerged ? queries.flatMap((answered) => listRanges(answered.result.parts)) : [];
    const parts = new PartBuilder(reads.locations).addReads({ items, scannedKeys, ranges: ranges.concat(queryRanges) }).build();
    const { result, changes } = await this.#fetchChanges(parts, queries, isFinal);
    if (isFinal) view.releaseLease();
    if (result?.lock) {
      const release = create(wire.ReleaseSchema, { transaction: result.lock, shards: result.lockShards });
      view.postRelease = () => reads.sessionServer.post((batch) => batch.releases.push(release));
    }
    if (result && !isMerged) this.#mergeReads(queries);
    if (result) this.set.applyRefresh(result, changes);
    this.#isConsistent = isMerged || !this.needsValidation; // a read that was not awaited may have ended meanwhile
    if (result && (applyResults(queries, result.queries) || this.#wasDenied)) throw conflictSignal;
    const removedKeys = new Set(result?.removedKeys);
    if (removedKeys.size > 0 && [...reads.items.values()].some(({ key }) => removedKeys.has(key))) throw conflictSignal;
    if (changes.some((item) => reads.hasItem(item) || isInRanges(item, reads.ranges))) throw conflictSignal;
  }

  /** The run's queries replace the earlier ones, because a rerun often has other bounds. */
  #mergeReads(queries: AnsweredQuery[]): void {
    for (const [id, item] of this.reads.items) this.set.addItem(item, this.reads.scannedKeys.has(id));
    this.set.ranges = this.set.ranges.concat(this.newRanges.splice(0).filter(({ range }) => !range.isQuery));
    this.set.queries = new Map(queries.map((answered) => [answered.id, answered]));
  }

  /** Validates parts, and returns all pages of their refresh. result is undefined if they were current. */
  async #fetchChanges(parts: wire.Part[], queries: AnsweredQuery[], isFinal: boolean): Promise<{ result?: wire.RefreshResult | undefined; changes: wire.Item[] }> {
    const { requester } = this.reads.state;
    if (parts.length === 0) return { changes: [] };
    if (queries.length > limits.refreshedQueries) {
      await requester.call({ case: "validate", value: { parts } });
      return { changes: [] };
    }
    let refresh: wire.RefreshOptions = {
      ...this.#options,
      queries: queries.map((answered) => answered.query),
      runUs: Math.min(Math.round((performance.now() - this.#startedAtMs) * 1000), 2 ** 31),
      failureCount: isFinal ? this.view.failureCount : 0,
      followedLabels: this.#followedKeyCount === 0 ? this.#listFollowedLabels() : [],
    };
    for (let changes: wire.Item[] = []; ; ) {
      const { items, refresh: result } = await requester.call({ case: "validate", value: { parts, refresh } });
      changes = changes.concat(items);
      if (!result?.continuation) return { result, changes };
      parts = [create(wire.PartSchema, { shard: parts[0]!.shard })];
      refresh = create(wire.RefreshOptionsSchema, { continuation: result.continuation });
    }
  }

  /** Returns the labels of which most references lead to an object that the run has read, in a sample. */
  #listFollowedLabels(): string[] {
    const { items } = this.reads;
    const stride = 1 + Math.floor(items.size / labelSampleCount);
    const sample = items.size === 1 ? [] : [...items.values()].filter((item, index) => index % stride === 0 && item.counter === "");
    const balances = new Map<string, number>();
    for (const { label, key } of sample.flatMap((item) => decodeItem(item).refs)) {
      balances.set(label, (balances.get(label) ?? 0) + (items.has(key) ? 1 : -1));
    }
    return [...balances.keys()].filter((label) => balances.get(label)! >= 0).slice(0, limits.followedLabels);
  }
}
