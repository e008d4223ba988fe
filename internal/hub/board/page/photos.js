// @ts-check
// Photos need the token, so each is fetched once and shown from memory.

import { byId, make } from "./dom.js";

export class Photos {
  #hub;
  /** @type {Map<string, Promise<string>>} blob URLs by the hub's URLs */
  #blobs = new Map();

  /** @param {import("./hub.js").Hub} hub */
  constructor(hub) {
    this.#hub = hub;
  }

  /**
   * The tile stays hidden until its photo has loaded, so it is never a broken one.
   * @param {string} url
   * @param {string} title
   */
  tile(url, title) {
    const image = make("img", "");
    image.alt = "Photo of " + title;
    const tile = make("button", "photo", image);
    tile.hidden = true;
    tile.onclick = () => enlarge(image);
    image.onload = () => (tile.hidden = false);
    this.#load(url).then(
      (blob) => (image.src = blob),
      () => this.#blobs.delete(url), // the next ranking tries again
    );
    return tile;
  }

  /**
   * Frees every other photo: a wall board stays open for weeks.
   * @param {Set<string>} urls
   */
  keepOnly(urls) {
    for (const [url, blob] of this.#blobs) {
      if (urls.has(url)) continue;
      this.#blobs.delete(url);
      blob.then(URL.revokeObjectURL, () => {});
    }
  }

  /** @param {string} url */
  #load(url) {
    const blob = this.#blobs.get(url) ?? this.#hub.get(url).then(async (r) => URL.createObjectURL(await r.blob()));
    this.#blobs.set(url, blob);
    return blob;
  }
}

/** @param {HTMLImageElement} image */
function enlarge({ src, alt }) {
  Object.assign(byId("large"), { src, alt });
  const viewer = /** @type {HTMLDialogElement} */ (byId("viewer"));
  viewer.onclick = () => viewer.close();
  viewer.showModal();
}
