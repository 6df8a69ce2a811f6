import type { Move, Shipment } from "./fleet.js";
import type { LiveView } from "./view.js";

export const simulationIntervalMs = 1500;

/** The setting is in the page's URL, so a reload keeps it. */
export function isSimulating(): boolean {
  return new URLSearchParams(location.search).get("simulate") !== "off";
}

export function setSimulating(isEnabled: boolean): void {
  const url = new URL(location.href);
  if (isEnabled) url.searchParams.delete("simulate");
  else url.searchParams.set("simulate", "off");
  history.replaceState(null, "", url);
}

/** Plays another dispatcher, who takes a load from a full truck to an empty one, but none that a user has moved. */
export function chooseSimulatedMove(fleet: LiveView): Move | undefined {
  const trucks = fleet
    .listDepots()
    .flatMap((depot) => depot.listRefs("truck"))
    .map((key) => ({ key, score: fleet.getCarrier(key).freeKg / fleet.getCarrier(key).capacityKg + Math.random() / 2 }))
    .sort((first, second) => first.score - second.score);
  const [from, to] = [trucks[0]?.key, trucks.at(-1)?.key];
  if (!from || !to || from === to) return undefined;
  const shipment = fleet.listTargets(from, "shipment").find((object) => !object.json<Shipment>().isManual);
  return shipment && { shipment: shipment.key, from, to, isSimulated: true };
}
