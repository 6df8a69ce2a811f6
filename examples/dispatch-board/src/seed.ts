import type { Ref, Transaction } from "@dalmoor-freight/qgraph";
import { type Carrier, fleetKey, freeCapacityCounter, type Shipment } from "./fleet.js";

const depots = [
  ["Glasgow", "Scotland"],
  ["Leeds", "North of England"],
  ["Bristol", "South West and Wales"],
] as const;
const vehicles = [
  ["Curtainsider", 24_000],
  ["Box trailer", 20_000],
  ["Rigid", 16_000],
  ["Flatbed", 22_000],
] as const;
const cargoes = ["Steel coil", "Dairy", "Machine parts", "Timber", "Produce", "Textiles", "Paper reels", "Seafood", "Electronics", "Ceramics", "Glass"];
const chilledCargoes = ["Dairy", "Produce", "Seafood"];
const destinations = ["Aberdeen", "Cardiff", "Dover", "Exeter", "Hull", "Inverness", "Liverpool", "London", "Norwich", "Oxford", "Swansea", "York", "Derby"];
const unassignedShipmentCount = 30;

function createShipment(index: number): Shipment {
  const cargo = cargoes[index % cargoes.length]!;
  return {
    reference: `DF-${4100 + index}`,
    cargo,
    destination: destinations[(index * 5) % destinations.length]!,
    weightKg: 1500 + ((index * 37) % 40) * 100,
    service: chilledCargoes.includes(cargo) ? "chilled" : index % 4 === 2 ? "express" : "standard",
    dueAt: new Date(Date.now() + (30 + ((index * 23) % 60) * 12) * 60_000).toISOString(),
    isManual: false,
  };
}

/** Creates the sample fleet unless it exists. Of several windows that start at once, one does. */
export async function seedFleet(tx: Transaction): Promise<void> {
  const [fleet] = await tx.getMany([fleetKey]);
  if (fleet.exists) return;
  let shipmentCount = 0;
  const addShipment = (refs: Ref[]) => {
    const shipment = createShipment(++shipmentCount);
    const key = `board/shipment/${shipmentCount}`;
    tx.putJson(key, shipment, refs);
    return { key, weightKg: shipment.weightKg };
  };
  const addCarrier = (key: string, carrier: Carrier, refs: Ref[]) => {
    tx.putJson(key, carrier, refs);
    tx.add(key, freeCapacityCounter, carrier.capacityKg);
  };

  tx.putJson(fleetKey, { name: "Dalmoor Freight" });
  for (const [depotIndex, [name, description]] of depots.entries()) {
    const depotKey = `board/depot/${depotIndex + 1}`;
    addCarrier(depotKey, { name, description, capacityKg: 60_000 }, []);
    tx.addRef(fleetKey, { label: "depot", key: depotKey });
    for (const [vehicleIndex, [vehicle, capacityKg]] of vehicles.entries()) {
      const truckNumber = 100 * (depotIndex + 1) + vehicleIndex + 1;
      const truckKey = `board/truck/${truckNumber}`;
      addCarrier(truckKey, { name: `Truck ${truckNumber}`, description: vehicle, capacityKg }, [{ label: "depot", key: depotKey }]);
      tx.addRef(depotKey, { label: "truck", key: truckKey });
      for (let count = 2 + ((depotIndex + vehicleIndex) % 2); count > 0; count--) {
        const { key, weightKg } = addShipment([{ label: "truck", key: truckKey }]);
        tx.addRef(truckKey, { label: "shipment", key });
        for (const carrierKey of [truckKey, depotKey]) tx.add(carrierKey, freeCapacityCounter, -weightKg);
      }
    }
  }
  for (let count = unassignedShipmentCount; count > 0; count--) addShipment([]);
}
