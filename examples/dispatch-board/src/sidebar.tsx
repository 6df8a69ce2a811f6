import type { Store } from "./store.js";

export function Sidebar({ store }: { store: Store }) {
  return (
    <aside>
      <Servers store={store} />
      <Activities store={store} />
    </aside>
  );
}

function Servers({ store }: { store: Store }) {
  const runningServers = store.servers.filter((server) => server.running);
  return (
    <section>
      <header>
        <h2>Cluster</h2>
        <span class="muted">
          {runningServers.length} of {store.servers.length} servers up
        </span>
      </header>
      {store.servers.map((server) => (
        <div key={server.id} class={server.running ? "server" : "server down"} data-server={server.id}>
          <i class="dot" />
          <b>{server.id}</b>
          <span class={server.url === store.homeUrl ? "home" : "muted"}>{server.url === store.homeUrl ? "this window" : server.running ? "" : "killed"}</span>
          <button onClick={() => store.toggleServer(server)}>{server.running ? "Kill" : "Start"}</button>
        </div>
      ))}
      <p class="muted">
        Kill any two servers and keep dragging.{" "}
        <a href={store.homeUrl ?? runningServers[0]?.url} target="_blank">
          Status page
        </a>
      </p>
    </section>
  );
}

function Activities({ store }: { store: Store }) {
  return (
    <section aria-live="polite">
      <header>
        <h2>Moves from this window</h2>
      </header>
      {store.activities.length === 0 && <p class="muted">Drag a load to another truck.</p>}
      {store.activities.map((activity) => (
        <div key={activity.id} class={`activity ${activity.state}`}>
          <i class="dot" />
          <b>{activity.title}</b>
          <span class="muted">{activity.detail}</span>
        </div>
      ))}
    </section>
  );
}
