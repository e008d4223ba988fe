// @ts-check
// The ranked events.

import { byId, isolated, joined, make, plural, setText } from "./dom.js";

/** @type {Record<string, string>} */
const trendMarks = { new: "●", rising: "▲", steady: "–", falling: "▼" };

/**
 * @param {import("./hub.js").Ranking | null} ranking
 * @param {import("./photos.js").Photos} photos
 */
export function showEvents(ranking, photos) {
  const events = ranking?.events ?? [];
  const top = events[0]?.score ?? 0;
  byId("events").replaceChildren(...events.map((e) => row(e, top, photos)));
  byId("events").style.setProperty("--half", String(Math.max(1, Math.ceil(events.length / 2))));
  photos.sweep();
  byId("empty").hidden = events.length > 0;
  if (!ranking) setText("empty", "Waiting for the first ranking. It comes at the end of an epoch.");
  else if (ranking.complete) setText("empty", "No events are ranked in this epoch.");
  else setText("empty", "No events are ranked, but cloudlets are missing. This does not mean that all is quiet.");
}

/**
 * @param {import("./hub.js").RankedEvent} e
 * @param {number} topScore
 * @param {import("./photos.js").Photos} photos
 */
function row(e, topScore, photos) {
  const where = e.place ?? (e.location ? `${e.location.lat.toFixed(4)}, ${e.location.lon.toFixed(4)}` : "no location");
  const facts = make("p", "facts", make("span", "kind", isolated(e.kind)), " ", ...joined([e.id, isolated(where)], " · "));
  facts.append(` · ${e.cloudlets} ${plural(e.cloudlets, "cloudlet")}`);
  const lines = [make("h3", "", isolated(e.title)), facts];
  if (e.names?.length) lines.push(make("p", "facts", "Also: ", ...joined(e.names.map(isolated), ", ")));
  for (const line of lines) line.title = line.textContent ?? ""; // a wall cuts long lines short

  const item = make("li", "event",
    make("span", "rank", String(e.rank)),
    make("div", "what", ...lines),
    make("div", "photos", ...e.photos.map((p) => photos.tile(e, p.url))),
    make("div", "count",
      make("p", "", make("strong", "", e.reporters.toLocaleString()), " ", plural(e.reporters, "reporter")),
      make("p", "trend " + e.trend, `${trendMarks[e.trend] ?? ""} ${e.trend}`),
      make("p", "", `score ${e.score.toLocaleString()}`),
    ),
  );
  item.style.setProperty("--share", String(e.score / Math.max(topScore, 1)));
  return item;
}
