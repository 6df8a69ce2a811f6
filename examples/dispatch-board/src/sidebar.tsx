import type { Server } from "./cluster.js";
import { getTruckKey, type Shipment } from "./fleet.js";
import type { Activity } from "./moves.js";
import type { PagedView } from "./paged_view.js";
import type { Store } from "./store.js";

export function Sidebar({ store }: { store: Store }) {
  return (
    <aside>
      <Search store={store} />
      <Servers store={store} />
      <Activities store={store} />
    </aside>
  );
}

function Search({ store }: { store: Store }) {
  const shipments = store.search?.listPage() ?? [];
  const isFrozen = store.connection === "frozen";
  const describeLocation = (truckKey: string) => (store.fleet.objects.has(truckKey) ? store.fleet.getCarrier(truckKey).name : "unassigned");
  return (
    <section role="search">
      <header>
        <h2>Find a load</h2>
      </header>
      <input type="search" aria-label="Reference, cargo, destination or truck" placeholder="DF-4112, steel, or truck 102" maxLength={40} onInput={(event) => store.setSearchText(event.currentTarget.value)} />
      {store.search && isFrozen && <p class="urgent">{store.search.isLoaded ? "These results may be out of date." : "The search is waiting for the servers."}</p>}
      {store.search?.isLoaded && shipments.length === 0 && <p class="muted">No load matches.</p>}
      {shipments.map((shipment) => (
        <button key={shipment.key} class="result" title="Select this load" aria-pressed={store.selected?.key === shipment.key} onClick={() => store.select(shipment)}>
          <b>{shipment.json<Shipment>().reference}</b>
          <span>{shipment.json<Shipment>().cargo}</span>
          <span class="muted">{describeLocation(getTruckKey(shipment))}</span>
        </button>
      ))}
      {store.search && <MoreButton store={store} view={store.search} />}
    </section>
  );
}

export function MoreButton({ store, view }: { store: Store; view: PagedView }) {
  if (!view.hasMore) return null;
  return (
    <button class="more" tabIndex={store.selected ? -1 : 0} onClick={() => store.showMore(view)}>
      Show more
    </button>
  );
}

function Servers({ store }: { store: Store }) {
  const { servers, downCount, faultTolerance } = store.cluster;
  return (
    <section id="cluster">
      <header>
        <h2>Cluster</h2>
        <span class="muted">
          {servers.length - downCount} of {servers.length} servers up
        </span>
      </header>
      {servers.map((server) => (
        <ServerRow key={server.id} store={store} server={server} />
      ))}
      <p class="muted">
        Kill any {faultTolerance} servers and keep dragging.
        <br />
        <a href={(servers.find((server) => server.running && store.isSessionServer(server)) ?? servers.find((server) => server.running))?.url} target="_blank">
          Status page
        </a>
      </p>
    </section>
  );
}

function ServerRow({ store, server }: { store: Store; server: Server }) {
  const isSessionServer = server.running && store.isSessionServer(server);
  const toggle = (event: MouseEvent) => {
    if (event.detail < 2) void store.cluster.toggleServer(server); // the second click of a double click would undo the first
  };
  return (
    <div class={server.running ? "server" : "server down"} data-server={server.id}>
      <i class="dot" />
      <b>{server.id}</b>
      <span class={isSessionServer ? "home" : "muted"}>{isSessionServer ? "this window" : server.running ? "" : "killed"}</span>
      <button onClick={toggle}>{server.running ? "Kill" : "Start"}</button>
    </div>
  );
}

function Activities({ store: { moves } }: { store: Store }) {
  return (
    <section aria-live="polite">
      <header>
        <h2>Your moves</h2>
      </header>
      {moves.activities.length === 0 && <p class="muted">Drag a load to another truck, or select it and choose a Move button.</p>}
      {moves.activities.map((activity) => (
        <ActivityRow key={activity.id} activity={activity} />
      ))}
    </section>
  );
}

export function ActivityRow({ activity }: { activity: Activity }) {
  return (
    <div class={`activity ${activity.state}`}>
      <i class="dot" />
      <b>{activity.title}</b>
      <span class="muted">{activity.detail}</span>
    </div>
  );
}
