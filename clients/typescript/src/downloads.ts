/** The longest time between two responses of one download. */
const maxGapMs = 250;
/** These cover more than a transaction waits for servers. */
const maxPeriodCount = 32;

/** The last periods in which the chunks of large responses kept arriving. */
export class DownloadHistory {
  readonly #periods: { startMs: number; endMs: number }[] = [];

  /** Takes a response that has been arriving from startMs until now. */
  addPeriod(startMs: number): void {
    const periods = this.#periods;
    for (let last; (last = periods.at(-1)) && startMs - last.endMs <= maxGapMs; periods.pop()) startMs = Math.min(startMs, last.startMs);
    if (periods.push({ startMs, endMs: performance.now() }) > maxPeriodCount) periods.shift();
  }

  /** Returns the part of the periods that follows sinceMs. */
  measureSinceMs(sinceMs: number): number {
    return this.#periods.reduce((totalMs, { startMs, endMs }) => totalMs + Math.max(endMs - Math.max(startMs, sinceMs), 0), 0);
  }
}
