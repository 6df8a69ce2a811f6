import type { Ref, Transaction } from "@dalmoor-freight/qgraph";
import { type Carrier, fleetKey, type Shipment } from "./fleet.js";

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

function createShipment(index: number): Shipment {
  const cargo = cargoes[index % cargoes.length]!;
  return {
    name: `DF-${4100 + index}`,
    cargo,
    destination: destinations[(index * 5) % destinations.length]!,
    weightKg: 1500 + ((index * 37) % 40) * 100,
    service: chilledCargoes.includes(cargo) ? "chilled" : index % 4 === 2 ? "express" : "standard",
  };
}

/** Creates the sample fleet unless it exists. Of several windows that start at once, one does. */
export async function seedFleet(tx: Transaction): Promise<void> {
  const [fleet] = await tx.getMany([fleetKey]);
  if (fleet.exists) return;
  tx.putJson(fleetKey, { name: "Dalmoor Freight" });
  let shipmentCount = 0;
  for (const [depotIndex, [name, description]] of depots.entries()) {
    const depotKey = `board/depot/${depotIndex + 1}`;
    const depot: Carrier = { name, description, loadKg: 0, capacityKg: 60_000 };
    const truckRefs: Ref[] = [];
    for (const [vehicleIndex, [vehicle, capacityKg]] of vehicles.entries()) {
      const truckNumber = 100 * (depotIndex + 1) + vehicleIndex + 1;
      const truckKey = `board/truck/${truckNumber}`;
      const truck: Carrier = { name: `Truck ${truckNumber}`, description: vehicle, loadKg: 0, capacityKg };
      const refs: Ref[] = [{ label: "depot", key: depotKey }];
      while (refs.length <= 2 + ((depotIndex + vehicleIndex) % 2)) {
        const shipment = createShipment(++shipmentCount);
        const key = `board/shipment/${shipmentCount}`;
        tx.putJson(key, shipment, [{ label: "truck", key: truckKey }]);
        refs.push({ label: "shipment", key });
        truck.loadKg += shipment.weightKg;
      }
      tx.putJson(truckKey, truck, refs);
      truckRefs.push({ label: "truck", key: truckKey });
      depot.loadKg += truck.loadKg;
    }
    tx.putJson(depotKey, depot, truckRefs);
    tx.addRef(fleetKey, { label: "depot", key: depotKey });
  }
}
