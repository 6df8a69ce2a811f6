import type { Ref } from "./object.js";

// A leader can add to a read the objects on its shard that the result refers to. A client asks for those that its
// transactions usually read next, by the label of the reference and its position among those with that label.
// internal/client/txn/referents.go explains the constants.
const maxFollowedLabels = 4;
const maxPositions = 32;
const referentsPerRequest = 16;
const maxScore = 8 * referentsPerRequest;
const samplingInterval = 16;

/** Learns which references are followed. */
export class ReferentPredictor {
  /** The fields of a ReadRequest. */
  selection: { referentLabels: string[]; referentPositions: number[] } = { referentLabels: [], referentPositions: [] };
  /** By label and position: what the referents would have saved, less what they would have cost. */
  readonly #scores = new Map<string, Int16Array>();
  #runCount = 0;

  /** Reports whether the references of the next run should be scored. */
  shouldSample(): boolean {
    return ++this.#runCount <= samplingInterval || Math.random() * samplingInterval < 1;
  }

  /** Takes the references of an object that a server has sent. */
  scoreReferences(refs: readonly Ref[], isFollowed: (key: string) => boolean): void {
    const counts = new Map<string, number>();
    for (const { label, key } of refs) {
      const position = counts.get(label) ?? 0;
      counts.set(label, position + 1);
      const gain = isFollowed(key) ? referentsPerRequest - 1 : -1;
      const scores = position < maxPositions && (this.#scores.get(label) ?? (gain > 0 && this.#addLabel(label)));
      if (scores) scores[position] = Math.min(Math.max(scores[position]! + gain, -maxScore), maxScore);
    }
    const selected = [...this.#scores].map(([label, scores]) => ({ label, bits: encodePositiveScores(scores) })).filter(({ bits }) => bits !== 0);
    this.selection = { referentLabels: selected.map(({ label }) => label), referentPositions: selected.map(({ bits }) => bits) };
  }

  /** Returns undefined if maxFollowedLabels others are being requested. */
  #addLabel(label: string): Int16Array | undefined {
    if (this.#scores.size === maxFollowedLabels) {
      const unused = [...this.#scores].find(([, scores]) => encodePositiveScores(scores) === 0);
      if (!unused) return undefined;
      this.#scores.delete(unused[0]);
    }
    return this.#scores.set(label, new Int16Array(maxPositions)).get(label);
  }
}

function encodePositiveScores(scores: Int16Array): number {
  return scores.reduce((bits, score, position) => (score > 0 ? bits + 2 ** position : bits), 0);
}
