// The data model, its indexes and its live queries. ../fleet/fleet.go moves loads.
//
//   board/fleet -depot-> board/depot/N <-depot/truck-> board/truck/N <-truck/shipment-> board/shipment/N
//
// A shipment without a truck is unassigned.

import type { GraphObject, Index, WatchOptions } from "@dalmoor-freight/qgraph";

export const fleetKey = "board/fleet";
const shipmentPrefix = "board/shipment/";
/** A counter of each depot and truck. */
export const freeCapacityCounter = "free_kg";

/** The value of a depot and of a truck. */
export interface Carrier {
  name: string;
  description: string;
  capacityKg: number;
}

export interface Shipment {
  reference: string;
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

export const indexes: Index[] = [
  { name: "board-due", prefix: shipmentPrefix, fields: ["dueAt:time"], where: ["truck:ref = null"] },
  { name: "board-reference", prefix: shipmentPrefix, fields: ["reference"], unique: true },
  { name: "board-referrers", prefix: shipmentPrefix, fields: ["*:ref"] },
];

/** Every depot, truck and assigned shipment, with the free capacities. */
export const fleetQuery: WatchOptions = { traversal: { roots: [fleetKey], depth: 3 }, counters: [freeCapacityCounter] };

export const duePageSize = 8;
export const searchPageSize = 5;

/** Selects the unassigned shipments that are due first. */
export function buildDueQuery(limit: number): WatchOptions {
  return { query: { index: "board-due", limit } };
}

/** Selects the shipments that refer to a truck, such as "truck 102", or else those whose reference starts with text. */
export function buildSearchQuery(text: string, limit: number): WatchOptions {
  const truckNumber = /^truck\s*(\d+)$/i.exec(text)?.[1];
  if (truckNumber) return { query: { refersTo: `board/truck/${truckNumber}`, prefix: shipmentPrefix, limit } };
  return { query: { index: "board-reference", prefix: text.toUpperCase().replace(/^(?:DF[\s-]*)?(?=\d)/, "DF-"), limit } };
}

/** Returns "" for an unassigned shipment. */
export function getTruckKey(shipment: GraphObject): string {
  return shipment.listRefs("truck")[0] ?? "";
}

export function formatTonnes(weightKg: number): string {
  return `${(weightKg / 1000).toFixed(1)} t`;
}
