// @ts-check
// Photos need the token, so each is fetched once and shown from memory.

import { byId, make } from "./dom.js";

export class Photos {
  #hub;
  /** @type {Map<string, {tile: HTMLButtonElement, image: HTMLImageElement}>} by event and URL */
  #tiles = new Map();

  /** @param {import("./hub.js").Hub} hub */
  constructor(hub) {
    this.#hub = hub;
  }

  /**
   * Returns the same tile from ranking to ranking, so that it does not flicker.
   * @param {import("./hub.js").RankedEvent} event
   * @param {string} url
   */
  tile(event, url) {
    const key = `${event.id} ${url}`;
    const entry = this.#tiles.get(key) ?? this.#load(key, url);
    this.#tiles.set(key, entry);
    entry.image.alt = "Photo of " + event.title;
    return entry.tile;
  }

  /** Frees the photos that have left the page: a wall board stays open for weeks. */
  sweep() {
    for (const [key, { tile, image }] of this.#tiles) {
      if (tile.isConnected) continue;
      URL.revokeObjectURL(image.src);
      this.#tiles.delete(key);
    }
  }

  /**
   * A tile stays hidden until its photo has loaded, so it is never a broken one.
   * @param {string} key
   * @param {string} url
   */
  #load(key, url) {
    const image = make("img", "");
    const tile = make("button", "photo", image);
    tile.hidden = true;
    tile.onclick = () => enlarge(image);
    image.onload = () => (tile.hidden = false);
    this.#hub
      .get(url)
      .then((response) => response.blob())
      .then((blob) => tile.isConnected && (image.src = URL.createObjectURL(blob)))
      .catch(() => this.#tiles.delete(key)); // the next ranking tries again
    return { tile, image };
  }
}

/** @param {HTMLImageElement} image */
function enlarge({ src, alt }) {
  Object.assign(byId("large"), { src, alt });
  const viewer = /** @type {HTMLDialogElement} */ (byId("viewer"));
  viewer.onclick = () => viewer.close();
  viewer.showModal();
}
