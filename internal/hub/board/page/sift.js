// The search and the filters of the calls.

import { byId, inputById, offer } from "./dom.js";
import { reportedKinds } from "./find.js";
import { districtName } from "./words.js";

/** @type {string | undefined} the query that the controls were last set from */
let shown;

/**
 * Brings the controls up to date, but leaves what somebody is typing.
 * @param {import("./board.js").Board} board
 * @param {URLSearchParams} asked
 * @param {Call[]} calls
 * @param {(change: Record<string, string>) => string} address
 */
export function showFilters(board, asked, calls, address) {
  const [kind, event, district] = [asked.get("kind") ?? "", asked.get("event") ?? "", asked.get("district")];
  offer("sift-kind", reportedKinds(board, kind, "doubtful", "unread", ...(board.geography.kinds ?? []), ...calls.map((c) => c.kind ?? "")));
  /** @type {[string, string][]} */
  const ranked = board.latest?.events.map((e) => [e.id, `${e.id}: ${e.title}`]) ?? [];
  offer("sift-event", new Map(event ? [[event, event], ...ranked] : ranked));
  /** @type {[string, string][]} */
  const districts = board.districts.map((d) => [d.id, districtName(d.id)]);
  offer("sift-district", new Map(district ? [[district, district], ...districts] : districts));
  // Guessed words would reveal what is hidden from a viewer.
  byId("sift-words").hidden = inputById("sift-q").disabled = board.status?.holder.role === "viewer";
  byId("sift-districts").hidden = districts.length < 2;
  if (shown !== String(asked)) for (const name of ["q", "kind", "event", "district"]) inputById("sift-" + name).value = asked.get(name) ?? "";
  shown = String(asked);
  const form = /** @type {HTMLFormElement} */ (byId("sift"));
  form.onsubmit = form.onchange = (change) => {
    change.preventDefault();
    location.hash = address(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()])));
  };
}
