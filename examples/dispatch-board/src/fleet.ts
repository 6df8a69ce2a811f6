// The data model and its one transaction. Fleet, depots, trucks and shipments refer to each other:
//
//   board/fleet -depot-> board/depot/N <-depot/truck-> board/truck/N <-truck/shipment-> board/shipment/N
import type { GraphObject, Transaction } from "@dalmoor-freight/qgraph";

export const fleetKey = "board/fleet";

/** The value of a depot and of a truck. */
export interface Carrier {
  name: string;
  description: string;
  loadKg: number;
  capacityKg: number;
}

export interface Shipment {
  name: string;
  cargo: string;
  destination: string;
  weightKg: number;
  service: "standard" | "express" | "chilled";
}

/** A move that the fleet's rules forbid. */
export class CapacityError extends Error {}

export function formatTonnes(weightKg: number): string {
  return `${(weightKg / 1000).toFixed(1)} t`;
}

/**
 * Moves a shipment to a truck, and updates the loads of both trucks and both depots. It returns
 * false if the shipment is there already.
 */
export async function moveShipment(tx: Transaction, shipmentKey: string, truckKey: string): Promise<boolean> {
  const [shipment, newTruck] = await tx.getMany([shipmentKey, truckKey]);
  const oldTruck = await tx.get(shipment.listRefs("truck")[0]!);
  if (oldTruck.key === newTruck.key) return false;

  const { weightKg } = shipment.json<Shipment>();
  const [oldDepot, newDepot] = await tx.getMany([oldTruck.listRefs("depot")[0]!, newTruck.listRefs("depot")[0]!]);
  addLoad(tx, oldTruck, -weightKg);
  addLoad(tx, newTruck, weightKg);
  if (oldDepot.key !== newDepot.key) {
    addLoad(tx, oldDepot, -weightKg);
    addLoad(tx, newDepot, weightKg);
  }
  tx.removeRef(oldTruck.key, { label: "shipment", key: shipmentKey });
  tx.addRef(newTruck.key, { label: "shipment", key: shipmentKey });
  tx.put(shipmentKey, shipment.value, [{ label: "truck", key: truckKey }]);
  return true;
}

function addLoad(tx: Transaction, object: GraphObject, weightKg: number): void {
  const carrier = object.json<Carrier>();
  const freeKg = carrier.capacityKg - carrier.loadKg;
  if (weightKg > freeKg) throw new CapacityError(`${carrier.name} has ${formatTonnes(freeKg)} free; the load weighs ${formatTonnes(weightKg)}`);
  tx.putJson(object.key, { ...carrier, loadKg: carrier.loadKg + weightKg }, object.refs);
}
