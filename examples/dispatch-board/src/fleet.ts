// The data model and its live queries. ../set_up.go creates their indexes, and ../fleet/fleet.go moves loads.
//
//   board/depot/N <-depot/truck-> board/truck/N <-truck/shipment-> board/shipment/N
//
// A shipment without a truck is unassigned. Each value names its depot, which is what a dispatcher's right selects by.

import type { GraphObject, Query, WatchOptions } from "@dalmoor-freight/qgraph";

/** The depots of the sample fleet. */
export const depotNames = ["Glasgow", "Leeds", "Bristol"];
export const depotPrefix = "board/depot/";
/** A counter of each depot and truck. */
export const freeCapacityCounter = "free_kg";

/** The value of a depot and of a truck. */
export interface Carrier {
  name: string;
  depot: string;
  description: string;
  capacityKg: number;
}

export interface Shipment {
  reference: string;
  depot: string;
  /** What a search finds it by. */
  words: string[];
  cargo: string;
  destination: string;
  weightKg: number;
  service: "standard" | "express" | "chilled";
  dueAt: string;
  /** A user has moved it, so the simulator leaves it. */
  isManual: boolean;
}

/** The argument of the function "board.move-shipment". `from` and `to` are keys of trucks, or "" for none. */
export interface Move {
  shipment: string;
  from: string;
  to: string;
  isSimulated?: boolean;
}

/** Selects a range of an index of all shipments, or of its counterpart by depot. Here and below, depot is "" for all depots. */
function selectShipments(name: string, depot: string, ...equal: string[]): Query {
  return depot ? { index: `board-depot-${name}`, equal: [depot, ...equal] } : { index: `board-${name}`, equal };
}

/** Selects the depots, their trucks and the assigned shipments, with the free capacities. */
export function buildFleetQuery(depot: string): WatchOptions {
  return {
    query: { index: "board-depots", equal: depot ? [depot] : [] },
    traversal: { labels: ["truck", "shipment"], depth: 2 },
    counters: [freeCapacityCounter],
  };
}

export const duePageSize = 8;
export const searchPageSize = 5;

/** Selects the unassigned shipments that are due first. */
export function buildDueQuery(depot: string, limit: number): WatchOptions {
  return { query: { ...selectShipments("unassigned", depot), limit } };
}

/** Selects the number and the total weight of the unassigned shipments. */
export function buildBacklogQuery(depot: string): WatchOptions {
  return { query: selectShipments("unassigned", depot), sum: "weightKg" };
}

/** Selects the shipments on a truck, such as "truck 102", or else those with a word that starts with text, in any case. */
export function buildSearchQuery(depot: string, text: string, limit: number): WatchOptions {
  const truckNumber = /^truck\s*(\d+)$/i.exec(text)?.[1];
  if (truckNumber) return { query: { ...selectShipments("truck", depot, `board/truck/${truckNumber}`), limit } };
  return { query: { ...selectShipments("words", depot), prefix: text.replace(/^(?:DF[\s-]*)?(?=\d)/i, "DF-"), limit } };
}

/** Returns "" for an unassigned shipment. */
export function getTruckKey(shipment: GraphObject): string {
  return shipment.listRefs("truck")[0] ?? "";
}

export function formatTonnes(weightKg: number): string {
  return `${(weightKg / 1000).toFixed(1)} t`;
}
