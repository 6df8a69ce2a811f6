import type { GraphObject } from "@dalmoor-freight/qgraph";
import { type Carrier, fleetKey, formatTonnes, type Shipment } from "./fleet.js";
import type { Store } from "./store.js";

interface ObjectProps {
  store: Store;
  object: GraphObject;
}

export function Board({ store }: { store: Store }) {
  return (
    <main>
      {store.listTargets(fleetKey, "depot").map((depot) => (
        <Depot key={depot.key} store={store} object={depot} />
      ))}
    </main>
  );
}

function Depot({ store, object }: ObjectProps) {
  const depot = object.json<Carrier>();
  return (
    <section class="depot">
      <header>
        <h2>{depot.name}</h2>
        <span class="muted">{depot.description}</span>
        <LoadMeter carrier={depot} />
      </header>
      <div class="trucks">
        {store.listTargets(object.key, "truck").map((truck) => (
          <Truck key={truck.key} store={store} object={truck} />
        ))}
      </div>
    </section>
  );
}

function Truck({ store, object }: ObjectProps) {
  const truck = object.json<Carrier>();
  const { selectedKey } = store;
  const isTarget = selectedKey !== undefined && !object.listRefs("shipment").includes(selectedKey);
  const drop = (event: Event) => {
    event.preventDefault();
    store.select(undefined);
    if (isTarget) void store.move(selectedKey, object.key);
  };
  return (
    <article class={isTarget ? "truck target" : "truck"} data-key={object.key} onDragOver={(event) => event.preventDefault()} onDrop={drop}>
      <header>
        <h3>{truck.name}</h3>
        {isTarget ? <button onClick={drop}>Move here</button> : <span class="muted">{truck.description}</span>}
      </header>
      <LoadMeter carrier={truck} />
      {store.listTargets(object.key, "shipment").map((shipment) => (
        <ShipmentCard key={shipment.key} store={store} object={shipment} />
      ))}
    </article>
  );
}

function ShipmentCard({ store, object: { key }, object }: ObjectProps) {
  const shipment = object.json<Shipment>();
  const isSelected = store.selectedKey === key;
  const toggle = () => store.select(isSelected ? undefined : key);
  return (
    <div
      class={`shipment ${shipment.service}`}
      data-key={key}
      role="button"
      tabIndex={0}
      title={`${shipment.name}, ${shipment.service}`}
      aria-pressed={isSelected}
      aria-busy={store.movingKeys.has(key)}
      draggable
      onDragStart={(event) => {
        event.dataTransfer?.setData("text/plain", key);
        store.select(key);
      }}
      onDragEnd={() => store.select(undefined)}
      onClick={toggle}
      onKeyDown={(event) => event.key === "Enter" && toggle()}
    >
      <b>{shipment.cargo}</b>
      <span class="weight">{formatTonnes(shipment.weightKg)}</span>
      <span class="muted">
        {shipment.name} to {shipment.destination}
      </span>
    </div>
  );
}

function LoadMeter({ carrier: { loadKg, capacityKg } }: { carrier: Carrier }) {
  const fraction = loadKg / capacityKg;
  return (
    <div class={fraction > 0.8 ? "meter high" : "meter"}>
      <div class="track">
        <div style={{ width: `${100 * fraction}%` }} />
      </div>
      <span>
        {(loadKg / 1000).toFixed(1)} / {formatTonnes(capacityKg)}
      </span>
    </div>
  );
}
