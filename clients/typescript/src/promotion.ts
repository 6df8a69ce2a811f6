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
 * Reports whether the server's cluster has been promoted in place of the cluster of former. Two clusters may list each other,
 * and then the higher term counts. A restored cluster that a binary of version 3 has promoted has no term.
 */
export function replaces(welcome: Welcome, former: Welcome): boolean {
  const isLater = welcome.term > former.term || (welcome.term === 0n && !listAncestors(former).includes(welcome.clusterId));
  return isLater && isPromoted(welcome) && welcome.replacedClusterIds.includes(former.clusterId);
}

/** Reports whether a new client that finds the clusters of welcome and other uses that of welcome. */
export function outranks(welcome: Welcome, other: Welcome): boolean {
  return replaces(welcome, other) || (isUnpromotedCopy(other) && listAncestors(other).includes(welcome.clusterId));
}
