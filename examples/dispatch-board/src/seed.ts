import type { Client, Ref, Transaction } from "@dalmoor-freight/qgraph";
import { type Carrier, fleetKey, freeCapacityCounter, indexes, type Shipment, shipmentPrefix, shipmentSchema } from "./fleet.js";

const depots = [
  ["Glasgow", "Scotland"],
  ["Leeds", "North of England"],
  ["Bristol", "South West and Wales"],
] as const;
export const depotNames = depots.map(([name]) => name);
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

function createShipment(index: number, depot: string): Shipment {
  const cargo = cargoes[index % cargoes.length]!;
  const [reference, destination] = [`DF-${4100 + index}`, destinations[(index * 5) % destinations.length]!];
  return {
    reference,
    depot,
    words: [...new Set([reference, cargo, ...cargo.split(" "), destination])],
    cargo,
    destination,
    weightKg: 1500 + ((index * 37) % 40) * 100,
    service: chilledCargoes.includes(cargo) ? "chilled" : index % 4 === 2 ? "express" : "standard",
    dueAt: new Date(Date.now() + (30 + ((index * 23) % 60) * 12) * 60_000).toISOString(),
    isManual: false,
  };
}

/** Creates what is missing of the indexes, the schema and the sample fleet. It needs the admin right. */
export async function setUpBoard(client: Client): Promise<void> {
  await Promise.all([...indexes.map((index) => client.createIndex(index)), client.setSchema(shipmentPrefix, shipmentSchema)]);
  await client.update(seedFleet);
}

/** Creates the sample fleet unless it exists. Of several windows that start at once, one does. */
async function seedFleet(tx: Transaction): Promise<void> {
  const [fleet] = await tx.getMany([fleetKey]);
  if (fleet.exists) return;
  let shipmentCount = 0;
  const addShipment = (depot: string, refs: Ref[]) => {
    const shipment = createShipment(++shipmentCount, depot);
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
    addCarrier(depotKey, { name, depot: name, description, capacityKg: 60_000 }, []);
    for (const [vehicleIndex, [vehicle, capacityKg]] of vehicles.entries()) {
      const truckNumber = 100 * (depotIndex + 1) + vehicleIndex + 1;
      const truckKey = `board/truck/${truckNumber}`;
      addCarrier(truckKey, { name: `Truck ${truckNumber}`, depot: name, description: vehicle, capacityKg }, [{ label: "depot", key: depotKey }]);
      tx.addRef(depotKey, { label: "truck", key: truckKey });
      for (let count = 2 + ((depotIndex + vehicleIndex) % 2); count > 0; count--) {
        const { key, weightKg } = addShipment(name, [{ label: "truck", key: truckKey }]);
        tx.addRef(truckKey, { label: "shipment", key });
        for (const carrierKey of [truckKey, depotKey]) tx.add(carrierKey, freeCapacityCounter, -weightKg);
      }
    }
  }
  for (let count = unassignedShipmentCount; count > 0; count--) addShipment(depotNames[count % depots.length]!, []);
}
