import type { GraphObject } from "@dalmoor-freight/qgraph";
import type { ComponentChildren } from "preact";
import { type Carrier, formatTonnes, getTruckKey, type Shipment } from "./fleet.js";
import { MoreButton } from "./sidebar.js";
import type { Store } from "./store.js";

interface ObjectProps {
  store: Store;
  object: GraphObject;
}

const urgentWithinMs = 2 * 3_600_000;

export function Board({ store }: { store: Store }) {
  return (
    <main class={store.connection}>
      {!store.fleet.isLoaded && <p class="muted">Loading the fleet</p>}
      {store.fleet.isLoaded && store.due.isLoaded && <DueList store={store} />}
      {store.fleet.listDepots().map((depot) => (
        <Depot key={depot.key} store={store} object={depot} />
      ))}
    </main>
  );
}

function DueList({ store }: { store: Store }) {
  // Each live query has frames of its own, so both may have a shipment for a moment.
  const shipments = store.due.listPage().filter((shipment) => !store.fleet.objects.has(shipment.key));
  const { totals } = store.backlog;
  const description = totals ? `${totals.count} ${totals.count === 1 ? "load" : "loads"} of ${formatTonnes(totals.sum)} in all, by due time` : "";
  return (
    <DropTarget store={store} truckKey="" title="Unassigned" description={description}>
      <div class="due">
        {shipments.map((shipment) => (
          <ShipmentCard key={shipment.key} store={store} object={shipment} />
        ))}
      </div>
      <MoreButton store={store} view={store.due} />
    </DropTarget>
  );
}

function Depot({ store, object }: ObjectProps) {
  const depot = store.fleet.getCarrier(object.key);
  return (
    <section class="depot" data-key={object.key}>
      <header>
        <h2>{depot.name}</h2>
        <span class="muted">{depot.description}</span>
        <LoadMeter carrier={depot} />
      </header>
      <div class="trucks">
        {store.fleet.listTargets(object.key, "truck").map((truck) => (
          <Truck key={truck.key} store={store} object={truck} />
        ))}
      </div>
    </section>
  );
}

function Truck({ store, object: { key } }: ObjectProps) {
  const truck = store.fleet.getCarrier(key);
  return (
    <DropTarget store={store} truckKey={key} title={truck.name} description={truck.description}>
      <LoadMeter carrier={truck} />
      {store.fleet.listTargets(key, "shipment").map((shipment) => (
        <ShipmentCard key={shipment.key} store={store} object={shipment} />
      ))}
    </DropTarget>
  );
}

interface DropTargetProps {
  store: Store;
  truckKey: string;
  title: string;
  description: string;
  children: ComponentChildren;
}

function DropTarget({ store, truckKey, title, description, children }: DropTargetProps) {
  const isTarget = store.canMoveSelected(truckKey);
  const reference = store.selected?.json<Shipment>().reference;
  const drop = (event: Event) => {
    event.preventDefault();
    store.moveSelected(truckKey);
  };
  return (
    <article class={isTarget ? "panel target" : "panel"} data-key={truckKey} onDragOver={(event) => event.preventDefault()} onDrop={drop}>
      <header>
        <h3>{title}</h3>
        {isTarget ? (
          // It names the load, which a search may have selected although the board does not list it.
          <button aria-label={`Move ${reference} to ${title}`} onClick={drop}>
            Move {reference}
          </button>
        ) : (
          <span class="muted">{description}</span>
        )}
      </header>
      {children}
    </article>
  );
}

function ShipmentCard({ store, object }: ObjectProps) {
  const shipment = object.json<Shipment>();
  const isSelected = store.selected?.key === object.key;
  const unseenTarget = store.moves.findUnseenMove(object);
  const isBusy = store.moves.isMoving(object.key) || unseenTarget !== undefined;
  const toggleSelection = () => store.select(isSelected || isBusy ? undefined : object);
  return (
    <div
      class={`shipment ${shipment.service} ${store.search?.objects.has(object.key) ? "found" : ""}`}
      data-key={object.key}
      role="button"
      tabIndex={store.selected && !isSelected ? -1 : 0} // Tab then visits only the targets
      title={`${shipment.reference}, ${shipment.service}`}
      aria-pressed={isSelected}
      aria-busy={isBusy}
      draggable={!isBusy}
      onDragStart={(event) => {
        event.dataTransfer?.setData("text/plain", object.key);
        store.select(object, { isDragged: true });
      }}
      onDragEnd={() => store.select(undefined)}
      onClick={toggleSelection}
      onKeyDown={(event) => {
        if (event.key !== "Enter" && event.key !== " ") return;
        event.preventDefault(); // the space bar would scroll
        toggleSelection();
      }}
    >
      <b>{shipment.cargo}</b>
      <span class="weight">{formatTonnes(shipment.weightKg)}</span>
      <span class="muted">
        {shipment.reference} {unseenTarget ? `is now ${unseenTarget === "unassigned" ? "" : "on "}${unseenTarget}` : `to ${shipment.destination}`}
      </span>
      {getTruckKey(object) === "" && <DueTime dueAt={shipment.dueAt} />}
    </div>
  );
}

function DueTime({ dueAt }: { dueAt: string }) {
  return (
    <time class={Date.parse(dueAt) - Date.now() < urgentWithinMs ? "urgent" : "muted"} dateTime={dueAt}>
      due {new Date(dueAt).toLocaleTimeString("en-GB", { timeStyle: "short" })}
    </time>
  );
}

function LoadMeter({ carrier: { freeKg, capacityKg } }: { carrier: Carrier & { freeKg: number } }) {
  const loadKg = capacityKg - freeKg;
  return (
    <div class={loadKg > 0.8 * capacityKg ? "meter high" : "meter"}>
      <div class="track">
        <div style={{ width: `${(100 * loadKg) / capacityKg}%` }} />
      </div>
      <span>
        {(loadKg / 1000).toFixed(1)} / {formatTonnes(capacityKg)}
      </span>
    </div>
  );
}
