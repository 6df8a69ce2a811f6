// A shipment's card is a new element after each move. This file makes it seem to be the same.

function listCards(): HTMLElement[] {
  return [...document.querySelectorAll<HTMLElement>(".shipment")];
}

/** Calls render, and animates each card that is now on another truck from where it was. */
export function animateMovedCards(render: () => void): void {
  const before = new Map(listCards().map((card) => [card.dataset.key, { card, bounds: card.getBoundingClientRect() }]));
  render();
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

/** Moves the focus to the next or the previous "Move" button, cyclically. */
export function focusAdjacentTarget(step: 1 | -1): void {
  const panels = [...document.querySelectorAll<HTMLElement>(".panel")];
  let index = panels.findIndex((panel) => panel.contains(document.activeElement));
  if (!panels.some((panel) => panel.matches(".target"))) return;
  do index = (index + step + panels.length) % panels.length;
  while (!panels[index]!.matches(".target"));
  panels[index]!.querySelector("button")!.focus();
}

/** Gives the focus to the last focused or selected shipment's card whenever a render has removed the focused element. */
export class FocusKeeper {
  #shipmentKey: string | undefined;

  constructor() {
    document.addEventListener("focusin", ({ target }) => {
      if (target instanceof HTMLElement && target.matches(".shipment")) this.#shipmentKey = target.dataset.key;
    });
    document.addEventListener("pointerdown", () => (this.#shipmentKey = undefined));
  }

  /** Must follow each render. */
  restoreFocus(selectedKey: string | undefined): void {
    this.#shipmentKey = selectedKey ?? this.#shipmentKey;
    if (document.activeElement !== document.body) return;
    listCards()
      .find((card) => card.dataset.key === this.#shipmentKey)
      ?.focus({ preventScroll: true });
  }
}
