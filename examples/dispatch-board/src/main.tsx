import { render } from "preact";
import { Board } from "./board.js";
import { animateMovedCards, focusAdjacentTarget, FocusKeeper } from "./cards.js";
import { MoveNotice, OutageBanner } from "./notices.js";
import { Sidebar } from "./sidebar.js";
import { signedInDepot, SignIn } from "./sign_in.js";
import { isSimulating, setSimulating } from "./simulator.js";
import { Store } from "./store.js";

const connectionLabels = { connecting: "Connecting", live: "Live", frozen: "Frozen" };

function Page({ store }: { store: Store }) {
  return (
    <>
      <nav>
        <h1>
          Dalmoor Freight <span>Dispatch</span>
        </h1>
        <span class={`connection ${store.connection}`}>
          <i class="dot" />
          {connectionLabels[store.connection]}
        </span>
        <SignIn />
        <label>
          <input type="checkbox" checked={isSimulating()} onChange={(event) => setSimulating(event.currentTarget.checked)} />
          Simulate a dispatcher
        </label>
        <a href={`?${new URLSearchParams({ depot: signedInDepot, simulate: "off" })}`} target="_blank">
          Second window
        </a>
      </nav>
      <OutageBanner store={store} />
      <div class="content">
        <Board store={store} />
        <Sidebar store={store} />
      </div>
      <MoveNotice store={store} />
    </>
  );
}

function renderPage(): void {
  animateMovedCards(() => render(<Page store={store} />, document.body));
  focusKeeper.restoreFocus(store.selected?.key);
}

const focusKeeper = new FocusKeeper();
const store = new Store(renderPage);
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape") store.select(undefined);
  if (store.selected && event.key.startsWith("Arrow") && !(event.target instanceof HTMLInputElement)) {
    event.preventDefault(); // the page would scroll
    focusAdjacentTarget(event.key === "ArrowRight" || event.key === "ArrowDown" ? 1 : -1);
  }
});
// Browsers send no pointerup once a drag, a scroll or a context menu has begun.
document.addEventListener("pointerdown", (event) => store.setPressed(event.button === 0));
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"]) window.addEventListener(type, () => store.setPressed(false));
renderPage();
store.start().catch(store.fail);
