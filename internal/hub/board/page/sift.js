// The search and the filters of the calls.

import { byId, inputById, offer } from "./dom.js";
import { reportedKinds } from "./find.js";

/** @type {string | undefined} the query that the controls were last set from */
let shown;
/** @type {[string, string][]} each district's ID and name */
let districts = [];
/** How many the hub had when those were read. */
let districtCount = 0;

/** @param {import("./board.js").Board} board */
export async function readDistricts({ hub, status }) {
  if (!status || status.districts === districtCount) return;
  /** @type {{districts: {id: string, name: string}[]} | undefined} */
  const read = await hub.get("/v1/districts").catch(() => undefined); // the calls show without them
  if (read) [districts, districtCount] = [read.districts.map((d) => [d.id, d.name]), status.districts];
}

/**
 * Brings the controls up to date, but leaves what somebody is typing.
 * @param {import("./board.js").Board} board
 * @param {URLSearchParams} asked
 * @param {Call[]} calls
 * @param {(change: Record<string, string>) => string} address
 */
export function showFilters(board, asked, calls, address) {
  const [kind, event, district] = [asked.get("kind") ?? "", asked.get("event") ?? "", asked.get("district")];
  offer("sift-kind", reportedKinds(board, kind, ...calls.map((c) => c.kind ?? "")));
  /** @type {[string, string][]} */
  const ranked = board.latest?.events.map((e) => [e.id, `${e.id}: ${e.title}`]) ?? [];
  offer("sift-event", new Map(event ? [[event, event], ...ranked] : ranked));
  offer("sift-district", new Map(district ? [[district, district], ...districts] : districts));
  byId("sift-districts").hidden = districts.length < 2;
  if (shown !== String(asked)) for (const name of ["q", "kind", "event", "district"]) inputById("sift-" + name).value = asked.get(name) ?? "";
  shown = String(asked);
  const form = /** @type {HTMLFormElement} */ (byId("sift"));
  form.onsubmit = form.onchange = (change) => {
    change.preventDefault();
    location.hash = address(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()])));
  };
}
