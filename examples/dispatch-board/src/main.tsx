import { render } from "preact";
import { Board } from "./board.js";
import { Sidebar } from "./sidebar.js";
import { Store } from "./store.js";

function Page({ store }: { store: Store }) {
  return (
    <>
      <nav>
        <h1>
          Dalmoor Freight <span>Dispatch</span>
        </h1>
        <span class={store.isLive ? "connection" : "connection down"}>
          <i class="dot" />
          {store.isLive ? "Live" : "Connecting"}
        </span>
        <label>
          <input type="checkbox" checked={store.isSimulating} onChange={(event) => store.setSimulating(event.currentTarget.checked)} />
          Simulate a dispatcher
        </label>
        <a href="?simulate=off" target="_blank">
          Open a second window
        </a>
      </nav>
      <Board store={store} />
      <Sidebar store={store} />
    </>
  );
}

function listCards(): HTMLElement[] {
  return [...document.querySelectorAll<HTMLElement>(".shipment")];
}

/** Renders the page, and animates each card that is now on another truck from where it was. */
function renderPage(): void {
  const before = new Map(listCards().map((card) => [card.dataset.key, { card, bounds: card.getBoundingClientRect() }]));
  render(<Page store={store} />, document.body);
  if (matchMedia("(prefers-reduced-motion)").matches) return;
  for (const card of listCards()) {
    const previous = before.get(card.dataset.key);
    if (!previous || previous.card === card) continue;
    const bounds = card.getBoundingClientRect();
    const offset = `${previous.bounds.x - bounds.x}px ${previous.bounds.y - bounds.y}px`;
    card.animate({ translate: [offset, "0 0"], zIndex: [1, 1] }, { duration: 400, easing: "cubic-bezier(.2, .8, .2, 1)" });
    card.animate({ background: ["#fef3c7", "#fef3c7", "#f8fafc"] }, 2000);
  }
}

const store = new Store(renderPage);
store.run().catch((error: Error) => {
  document.body.replaceWith(Object.assign(document.createElement("body"), { className: "failed", textContent: `${error.message}. Reload to try again.` }));
});
