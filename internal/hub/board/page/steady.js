// Keeps a click on the row that it was aimed at, although rows come, go and move.

import { byId, toast } from "./dom.js";

// How long a hand takes to notice that a row has moved.
const reactionMs = 1000;
// How long rows hold still after a click that was refused, so that the next can succeed.
const secondTryMs = 5000;
// How long a selection or a long list holds still after somebody has used the page.
const readingMs = 30_000;
// How long rows hold still under a pointer that has stopped on a button.
const pointingMs = 10_000;

export class Steadiness {
  /** @type {{at: number, rows: {key?: string, box: DOMRect}[]}[]} where the rows lately were, from the top of the page */
  #layouts = [];
  #usedAt = -Infinity;
  #refusedAt = -Infinity;
  /** A finger leaves :hover behind where it last touched. */
  #touched = false;

  constructor() {
    for (const use of ["pointermove", "wheel", "touchmove", "keydown"]) addEventListener(use, () => (this.#usedAt = performance.now()), { passive: true });
    for (const scroll of ["wheel", "touchmove"]) addEventListener(scroll, () => this.forget(), { passive: true });
    addEventListener("pointerover", (event) => (this.#touched = event.pointerType === "touch"));
    addEventListener("click", (event) => this.#check(event), { capture: true });
  }

  /**
   * Says whether somebody is choosing or reading, so that the rows must not move.
   * @param {boolean} long whether the page is a long list
   */
  holds(long) {
    const selection = getSelection();
    const selected = selection?.type === "Range" && byId("view").contains(selection.anchorNode);
    const pointing = !this.#touched && !!document.querySelector("[data-key] button:not(.photo):hover") && performance.now() - this.#usedAt < pointingMs;
    const reading = (selected || long) && performance.now() - this.#usedAt < readingMs;
    return pointing || reading || performance.now() - this.#refusedAt < secondTryMs;
  }

  /** Notes where the rows are. Call it often, and before they are drawn anew. */
  note() {
    const at = performance.now();
    const rows = [...document.querySelectorAll("[data-key]")].map((row) => {
      const { x, y, width, height } = row.getBoundingClientRect();
      return { key: row.getAttribute("data-key") ?? "", box: new DOMRect(x + scrollX, y + scrollY, width, height) };
    });
    this.#layouts = [...this.#layouts.filter((l) => at - l.at < reactionMs), { at, rows }];
  }

  /** For when the reader has moved the rows. */
  forget() {
    this.#layouts = [];
  }

  /**
   * Refuses a click on a row's button if another row was there a moment ago.
   * @param {MouseEvent} event
   */
  #check(event) {
    const { target, pageX: x, pageY: y, detail: clicks, timeStamp } = event;
    const key = target instanceof Element && target.closest("button")?.closest("[data-key]")?.getAttribute("data-key");
    if (!key || clicks === 0) return;
    const lately = this.#layouts.filter((l) => timeStamp - l.at < reactionMs).flatMap((l) => l.rows);
    if (!lately.some(({ key: other, box }) => other !== key && box.left <= x && x <= box.right && box.top <= y && y <= box.bottom)) return;
    event.stopPropagation();
    this.#refusedAt = performance.now();
    toast("The rows have just moved. Nothing was done: look again, and click once more.");
  }
}
