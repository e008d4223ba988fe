// Photos need the token, so each is fetched once and shown from memory.

import { button, make, openDialog, toast } from "./dom.js";
import { Refusal, isFinal, longDeadlineMs } from "./hub.js";
import { hidePhoto } from "./rule.js";
import { bytes, messageOf } from "./words.js";

const pollMs = 1000;

export class Photos {
  #board;
  /** @type {Map<string, {tile: HTMLButtonElement, image: HTMLImageElement}>} by event and URL */
  #tiles = new Map();

  /** @param {import("./board.js").Board} board */
  constructor(board) {
    this.#board = board;
  }

  /**
   * Keeps a place for a photo. Its tile stays the same from ranking to ranking, so that it does not flicker, and moves there once the place is on the page.
   * @param {{id: string, title?: string}} event
   * @param {string} url
   */
  tile(event, url) {
    const slot = make("span", "slot");
    Object.assign(slot.dataset, { tile: `${event.id} ${url}`, url, alt: "Photo of " + (event.title ?? event.id) });
    return slot;
  }

  /** Puts the tiles in their places, and frees the photos that have left the page: a wall board stays open for weeks. */
  sweep() {
    for (const slot of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".slot"))) {
      const { tile: key = "", url = "", alt = "" } = slot.dataset;
      const entry = this.#tiles.get(key) ?? this.#load(key, url);
      this.#tiles.set(key, entry);
      entry.image.alt = alt;
      slot.replaceWith(entry.tile);
    }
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
    tile.onclick = () => this.#enlarge(image, url);
    image.onload = () => (tile.hidden = false);
    const wanted = () => this.#tiles.get(key)?.tile === tile;
    const fetchPhoto = () => this.#board.hub
      .fetch(url, { priority: "low", deadlineMs: longDeadlineMs }) // Dozens wait for a few connections, and a page must not wait behind them.
      .then((response) => response.blob())
      .then((blob) => wanted() && (image.src = URL.createObjectURL(blob)))
      .catch((error) => {
        if (!wanted()) return;
        if (isFinal(error)) this.#tiles.delete(key); // the next ranking tries again
        else setTimeout(fetchPhoto, pollMs);
      });
    void fetchPhoto();
    return { tile, image };
  }

  /**
   * @param {HTMLImageElement} preview
   * @param {string} url
   */
  #enlarge({ src, alt }, url) {
    const board = this.#board;
    const image = Object.assign(make("img", ""), { src, alt });
    const progress = Object.assign(make("p", "hint"), { role: "status" });
    const request = button("Request full size", async () => {
      request.disabled = true;
      await this.#fetchFull(url, image, progress, dialog).catch((error) => {
        progress.textContent = messageOf(error);
        request.disabled = false;
      });
    });
    const hide = button("Hide from everyone", () => {
      dialog.close();
      hidePhoto(board, url, true);
    });
    const dialog = openDialog("viewer", image, progress,
      make("div", "actions", button("Close", () => dialog.close()), board.mayRule && request, board.mayRule && hide));
    // The photo may be hidden, or its sender muted, whatever page lies behind it.
    const watch = setInterval(() => board.hub.fetch(url, { method: "HEAD" }).catch((error) => {
      if (!(error instanceof Refusal && error.status === 404 && dialog.open)) return;
      dialog.close();
      toast("This photo is off the board: it was hidden, or its report no longer counts.");
    }), pollMs);
    dialog.onclose = () => {
      clearInterval(watch);
      if (image.src !== src) URL.revokeObjectURL(image.src);
      dialog.replaceChildren();
    };
  }

  /**
   * Asks for the full-size photo, and shows it if it comes while the dialog is open.
   * @param {string} url
   * @param {HTMLImageElement} image
   * @param {HTMLElement} progress
   * @param {HTMLDialogElement} dialog
   */
  async #fetchFull(url, image, progress, dialog) {
    const { hub } = this.#board;
    await hub.post(url + "/full", {});
    while (dialog.open) {
      const response = await hub.fetch(url + "/full", { deadlineMs: longDeadlineMs });
      if (response.status === 200) {
        const photo = await response.blob();
        Object.assign(image, { src: URL.createObjectURL(photo), className: "full" });
        progress.textContent = `Full size, ${bytes(photo.size)}.`;
        return;
      }
      /** @type {FullPhoto} */
      const { received, size } = await response.json();
      const amount = size > 0 ? `${bytes(received)} of ${bytes(size)}` : "waiting for the cloudlet";
      progress.textContent = `Fetching: ${amount}. It goes on if you close this.`;
      await new Promise((resolve) => setTimeout(resolve, pollMs));
    }
  }
}
