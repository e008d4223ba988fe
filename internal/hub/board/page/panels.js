// @ts-check
// The panels beside the ranking: who is missing, what is unresolved, and what changed.

import { byId, clock, duration, isolated, make, plural, setText } from "./dom.js";

// Longer ago than this, a time of day would not say which day.
const clockLimitMs = 12 * 3600_000;

/** @type {Record<string, string>} */
const reasons = {
  late: "answered too late",
  budget: "link budget spent",
  clock: "clock unknown",
  "data-lost": "lost saved reports",
};

/**
 * Lists lost data first, since only an operator can end it, then the longest silent.
 * @param {import("./hub.js").Ranking | null} ranking
 */
export function showMissing(ranking) {
  const missing = [...(ranking?.missing ?? [])].sort(
    (a, b) => Number(b.reason === "data-lost") - Number(a.reason === "data-lost") || Date.parse(a.since) - Date.parse(b.since),
  );
  const end = Date.parse(ranking?.ends_at ?? "");
  byId("missing-panel").hidden = missing.length === 0;
  setText("missing-title", `${missing.length} ${plural(missing.length, "cloudlet")} missing`);
  byId("missing").replaceChildren(
    ...missing.map((m) => {
      const since = Date.parse(m.since);
      return make("li", "",
        make("strong", "", isolated(m.id)),
        make("span", "", reasons[m.reason] ?? m.reason),
        make("span", "when", end - since < clockLimitMs ? `since ${clock(since)}` : `for ${duration(end - since)}`),
      );
    }),
  );
}

/** @param {import("./hub.js").Unresolved[]} groups */
export function showUnresolved(groups) {
  byId("unresolved-panel").hidden = groups.length === 0;
  byId("unresolved").replaceChildren(
    ...groups.map((g) => {
      const where = g.location && `near ${g.location.lat.toFixed(3)}, ${g.location.lon.toFixed(3)}`;
      return make("li", "", isolated(g.name ?? where ?? g.guard), make("span", "when", `score ${g.score.toLocaleString()}`));
    }),
  );
}

/**
 * @param {import("./hub.js").Change[]} changes oldest first
 * @param {number} epochMs
 * @param {import("./hub.js").RankedEvent[]} events for their titles
 */
export function showChanges(changes, epochMs, events) {
  const items = changes.map((c) => {
    const words = make("span", "", sentence(c));
    const title = events.find((e) => e.id === (c.to ?? c.from)?.[0])?.title;
    if (title) words.append(" (", isolated(title), ")");
    if (c.by) words.append(", by ", isolated(c.by));
    if (c.note) words.append(make("span", "hint", ": ", isolated(c.note)));
    return make("li", "", make("span", "when", clock(c.epoch * epochMs)), words);
  });
  byId("changes").replaceChildren(...(items.length > 0 ? items.reverse() : [make("li", "hint", "No merges, splits or rulings yet.")]));
}

/** @param {import("./hub.js").Change} change */
function sentence({ type, from = [], to = [], ruling, action }) {
  /** @param {string[]} ids */
  const list = (ids) => ids.join(", ");
  switch (type) {
    case "merge":
      return `${list(from.filter((id) => !to.includes(id)))} merged into ${list(to)}`;
    case "split":
      return `${list(from)} split into ${list(to)}`;
    case "rules":
      return "The rules or the gazetteer changed";
    default:
      return `Ruling ${ruling}: ${action} ${list(from)}`.trim();
  }
}
