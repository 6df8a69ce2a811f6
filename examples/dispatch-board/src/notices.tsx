import { ActivityRow } from "./sidebar.js";
import type { Store } from "./store.js";

export function OutageBanner({ store }: { store: Store }) {
  if (store.connection !== "frozen") return null;
  return (
    <div class="banner" role="alert">
      <b>{store.fleet.isLoaded ? "The board is frozen and may be out of date." : "The board cannot be loaded."}</b> <OutageCause store={store} />
    </div>
  );
}

function OutageCause({ store: { cluster, failure } }: { store: Store }) {
  if (cluster.hasEnded) return <>The demo has ended, or cannot be reached. If you start it again, reload this page.</>;
  if (failure) return <>Reload to try again. ({failure.message})</>;
  if (cluster.downCount === 0) return <>It is waiting for the servers, and will resume by itself.</>;
  const names = new Intl.ListFormat("en-GB").format(cluster.servers.filter((server) => !server.running).map((server) => server.id));
  // A server that was killed votes again only after a leader has updated it, and a shard without a leader waits for all its servers.
  const cause = cluster.isBeyondTolerance ? `and the cluster tolerates ${cluster.faultTolerance}` : "and after a larger outage the cluster needs all of them";
  return (
    <>
      {cluster.downCount} of {cluster.servers.length} servers {cluster.downCount === 1 ? "is" : "are"} down, {cause}. No confirmed move is lost.{" "}
      <a href="#cluster">Start {names}</a> to resume.
    </>
  );
}

/** Stays in view at every width and scroll position. */
export function MoveNotice({ store: { moves } }: { store: Store }) {
  if (!moves.notice) return null;
  return (
    <div class="notice" role="alert">
      <ActivityRow activity={moves.notice} />
      <button onClick={() => moves.dismissNotice()}>Dismiss</button>
    </div>
  );
}
