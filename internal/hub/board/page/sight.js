// What of a list that scrolls has been on the screen.

/** @typedef {{top: number, bottom: number}} Frame */

// Lines of text lie on fractions of a pixel.
const slackPx = 1;
// A scroll keeps so much of what was in view.
const overlapPx = 24;
const ends = /** @type {const} */ (["top", "bottom"]);

/**
 * Gives the part of a list that its dialog shows.
 * @param {HTMLElement} list
 * @returns {Frame}
 */
export function frameOf(list) {
  const [own, outer] = [list.getBoundingClientRect(), (list.closest("dialog") ?? list).getBoundingClientRect()];
  return { top: Math.max(own.top, outer.top) - slackPx, bottom: Math.min(own.bottom, outer.bottom) + slackPx };
}

/** It follows both ends of each of a node's parts, since one may be taller than the frame. */
export class Sight {
  /** @type {{part: Element, end: "top" | "bottom"}[]} */
  #unseen;

  /** @param {HTMLElement} node */
  constructor(node) {
    this.#unseen = [...node.children].filter((part) => part.textContent?.trim()).flatMap((part) => ends.map((end) => ({ part, end })));
  }

  get isWhole() {
    return this.#unseen.length === 0;
  }

  /** @param {Frame} frame */
  take({ top, bottom }) {
    this.#unseen = this.#unseen.filter(({ part, end }) => {
      const at = part.getBoundingClientRect()[end];
      return at < top || at > bottom;
    });
  }

  /**
   * Scrolls towards the first end that has not been seen, and passes over nothing on the way down.
   * @param {HTMLElement} list
   */
  scrollToRest(list) {
    list.scrollIntoView({ block: "nearest" });
    const [{ top, bottom }, [next]] = [frameOf(list), this.#unseen];
    if (next) list.scrollBy(0, Math.min(next.part.getBoundingClientRect()[next.end], bottom) - top - Math.min(overlapPx, (bottom - top) / 2));
  }
}
