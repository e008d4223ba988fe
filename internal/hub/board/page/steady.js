// Keeps a click on the row that it was aimed at, although rows come, go and move.

import { addToToast, byId } from "./dom.js";

// How long a hand takes to notice that a row has moved.
const reactionMs = 1000;
// How long rows hold still after a click that was refused, so that the next can succeed.
const secondTryMs = 5000;
// How long a press, a selection or a long list holds still after somebody has used the page.
const readingMs = 30_000;
// How long rows hold still under a pointer that has stopped on a button or a link.
const pointingMs = 10_000;

export class Steadiness {
  /** @type {{at: number, rows: {key?: string, box: DOMRect}[]}[]} where the rows lately were, from the top of the page */
  #layouts = [];
  #usedAt = -Infinity;
  #refusedAt = -Infinity;
  /** @type {PointerEvent | undefined} where the mouse is. :hover would not do: it misses a new row until the next frame, and stays behind a finger */
  #mouse;
  #pressed = false;

  constructor() {
    for (const use of ["pointermove", "pointerdown", "wheel", "touchmove", "keydown"]) addEventListener(use, () => (this.#usedAt = performance.now()), { capture: true, passive: true });
    for (const scroll of ["wheel", "touchmove"]) addEventListener(scroll, () => this.forget(), { passive: true });
    addEventListener("pointermove", (event) => this.#aim(event));
    document.documentElement.addEventListener("pointerleave", () => (this.#mouse = undefined));
    addEventListener("pointerdown", (event) => (this.#pressed = event.button === 0), { capture: true });
    for (const release of ["pointerup", "pointercancel"]) addEventListener(release, () => (this.#pressed = false), { capture: true });
    addEventListener("click", (event) => this.#check(event), { capture: true });
  }

  /** Whether a click has begun. A browser drops it if what was pressed is drawn anew before the release. */
  get pressed() {
    return this.#pressed && this.#usedWithin(readingMs);
  }

  /**
   * Says whether somebody is choosing or reading, so that the rows must not move.
   * @param {boolean} long whether the page is a long list
   */
  holds(long) {
    const selection = getSelection();
    const selected = selection?.type === "Range" && byId("view").contains(selection.anchorNode);
    const reading = (selected || long) && this.#usedWithin(readingMs);
    const tryingAgain = performance.now() - this.#refusedAt < secondTryMs;
    return this.#pointing || reading || tryingAgain;
  }

  /**
   * Lets the page change, and remembers where the rows were until then.
   * @param {() => void} change
   */
  through(change) {
    const rows = [...document.querySelectorAll("[data-key]")].map((row) => {
      const { x, y, width, height } = row.getBoundingClientRect();
      return { key: row.getAttribute("data-key") ?? "", box: new DOMRect(x + scrollX, y + scrollY, width, height) };
    });
    this.#holdHeader();
    change();
    const at = performance.now();
    this.#layouts = [...this.#layouts.filter((l) => at - l.at < reactionMs), { at, rows }];
  }

  /** For when the reader has moved the rows. */
  forget() {
    this.#layouts = [];
  }

  /** @param {number} ms */
  #usedWithin(ms) {
    return performance.now() - this.#usedAt < ms;
  }

  get #pointing() {
    const under = this.#mouse && document.elementFromPoint(this.#mouse.x, this.#mouse.y);
    return !!under?.closest("[data-key] :is(a, button:not(.photo))") && this.#usedWithin(pointingMs);
  }

  /** @param {PointerEvent} event */
  #aim(event) {
    if (event.pointerType) this.#mouse = event.pointerType === "touch" ? undefined : event;
    if (event.buttons === 0) this.#pressed = false; // A menu or a list of options keeps the release for itself.
  }

  /** An alarm cannot wait. While somebody aims at a button, it lies over the page instead of pushing that down. */
  #holdHeader() {
    const header = byId("header");
    header.style.height = this.#pointing || this.pressed ? `${header.getBoundingClientRect().height}px` : "";
  }

  /**
   * Refuses a click on a row's button if another row was there a moment ago. A double click is one click.
   * @param {MouseEvent} event
   */
  #check(event) {
    const { target, pageX: x, pageY: y, detail: clicks, timeStamp } = event;
    const control = target instanceof Element ? target.closest("button") : null;
    // The first click may have put another row, a question or an "Undo" under the pointer.
    if (clicks > 1 && control?.closest("[data-key], dialog, #toast")) {
      event.preventDefault();
      return event.stopPropagation();
    }
    const key = control?.closest("[data-key]")?.getAttribute("data-key");
    if (!key || clicks === 0) return;
    const lately = this.#layouts.filter((l) => timeStamp - l.at < reactionMs).flatMap((l) => l.rows);
    if (!lately.some(({ key: other, box }) => other !== key && box.left <= x && x <= box.right && box.top <= y && y <= box.bottom)) return;
    event.stopPropagation();
    this.#refusedAt = performance.now();
    addToToast("Nothing was done by your last click, because the rows had just moved. Look again before you repeat it.");
  }
}
