// A call's photos, which stay at its cloudlets until a commander asks.

import { button, make, openDialog } from "./dom.js";
import { longDeadlineMs } from "./hub.js";
import { count, messageOf } from "./words.js";

/**
 * @param {import("./board.js").Board} board
 * @param {string} id
 */
export async function showAlbum(board, id) {
  const [photos, progress] = [make("div", "album"), Object.assign(make("p", "hint", "Asking the cloudlet…"), { role: "status" })];
  const dialog = openDialog("viewer", make("h2", "", "Photos of " + id), photos, progress, make("div", "actions", button("Close", () => dialog.close())));
  const missing = new Set();
  try {
    for (let /** @type {string | undefined} */ after = "0"; after && dialog.open; ) {
      /** @type {CallPhotos} */
      const page = await board.hub.get(`/v1/calls/${id}/photos?after=${after}`, { deadlineMs: longDeadlineMs });
      photos.append(...page.photos.map(({ jpeg }) => imageOf(jpeg, id)));
      for (const cloudlet of page.missing) missing.add(cloudlet);
      after = page.next;
    }
    const lacking = missing.size > 0 ? ` Any at ${[...missing].join(", ")} could not be fetched. Try again later.` : "";
    progress.textContent = `${count(photos.children.length, "photo")}.${lacking}`;
  } catch (error) {
    progress.textContent = messageOf(error);
  }
}

/**
 * @param {string} jpeg in base64
 * @param {string} id
 */
function imageOf(jpeg, id) {
  const src = URL.createObjectURL(new Blob([Uint8Array.from(atob(jpeg), (c) => c.charCodeAt(0))], { type: "image/jpeg" }));
  return Object.assign(make("img", ""), { src, alt: "Photo of " + id, onload: () => URL.revokeObjectURL(src) });
}
