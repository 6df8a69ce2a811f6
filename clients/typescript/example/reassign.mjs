// Start a cluster with `qgraph dev`, then run: node reassign.mjs [http://127.0.0.1:7401]
import { Client } from "@dalmoor-freight/qgraph";

const client = await Client.connect({ urls: [process.argv[2] ?? "http://127.0.0.1:7401"] });
const [shipmentKey, firstTruck, secondTruck] = ["example/shipment/9", "example/truck/1", "example/truck/2"];

await client.update((tx) => {
  tx.putJson(shipmentKey, { weightKg: 1200 }, [{ label: "truck", key: firstTruck }]);
  tx.putJson(firstTruck, { loadKg: 1200 });
  tx.putJson(secondTruck, { loadKg: 0 });
});

// The function is rerun if it read stale data, so it has no side effects.
async function reassign(tx) {
  const shipment = await tx.get(shipmentKey);
  const { weightKg } = shipment.json();
  const addLoad = (truckKey, deltaKg) => tx.modifyJson(truckKey, (truck) => ({ ...truck, loadKg: truck.loadKg + deltaKg }));
  await Promise.all([addLoad(shipment.listRefs("truck")[0], -weightKg), addLoad(secondTruck, weightKg)]);
  tx.put(shipmentKey, shipment.value, [{ label: "truck", key: secondTruck }]);
}

for await (const frame of client.watch({ keys: [shipmentKey] })) {
  console.log(`${shipmentKey} is on ${frame.objects[0].listRefs("truck")[0]}`);
  if (!frame.initial) break;
  await client.update(reassign);
}
client.close();
