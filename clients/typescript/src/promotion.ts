// A restored cluster is a copy of its ancestors until an operator promotes it. Only a promoted cluster takes over
// their clients, because an ancestor that does not answer may still be running.
import type { Welcome } from "./wire.js";

/** Older binaries set replacedClusterIds without a promotion. */
const minPromotionVersion = 3;

/** Returns the cluster whose backup was restored into the server's cluster, followed by that cluster's ancestors. */
export function listAncestors(welcome: Welcome): bigint[] {
  return [...welcome.replacedClusterIds, ...welcome.copiedClusterIds];
}

function isPromoted(welcome: Welcome): boolean {
  return welcome.replacedClusterIds.length > 0 && welcome.binaryVersion >= minPromotionVersion;
}

export function isUnpromotedCopy(welcome: Welcome): boolean {
  return listAncestors(welcome).length > 0 && !isPromoted(welcome);
}

/**
 * Reports whether the server's cluster has been promoted in place of the cluster with clusterId, which had term. Two clusters
 * that have exchanged their roles list each other, and the higher term counts. A restored cluster has no term.
 */
export function replaces(welcome: Welcome, clusterId: bigint, term: bigint): boolean {
  return isPromoted(welcome) && welcome.replacedClusterIds.includes(clusterId) && (welcome.term === 0n || welcome.term > term);
}

/** Reports whether a new client that finds the clusters of welcome and other uses that of welcome. */
export function outranks(welcome: Welcome, other: Welcome): boolean {
  return replaces(welcome, other.clusterId, other.term) || (isUnpromotedCopy(other) && listAncestors(other).includes(welcome.clusterId));
}
