// The header, which says how far to trust the board.

import { author, tokenIsShared } from "./decisions.js";
import { byId, setText } from "./dom.js";
import { showLocal } from "./local.js";
import { callsInWords } from "./tally.js";
import { showWeights } from "./weights.js";
import { clock, count, coverage, duration } from "./words.js";

// The hub speaks every second, so this much silence is a missed beat and some slack.
const quietMs = 2500;
// A page that has waited this long for its data says so.
const slowMs = 4000;
// A ranking is overdue this long after the end of its epoch.
const graceMs = 10_000;
const shownTroubles = 3;

/**
 * @param {import("./board.js").Board} board
 * @param {Ranking} [past] the ranking on show, if it is not the live one
 */
export function showHeader(board, past) {
  const { status, now } = board;
  // A ranking on demand or of a district describes itself, and the header stays with the live one.
  const isPast = !!past && !past.query && (!past.district || document.body.dataset.view === "epoch");
  const r = isPast ? past : board.latest;
  const alarm = alarmOf(board);
  showWeights(board, isPast);
  showLocal(board);
  setText("source", status && !["lone", "provisional"].includes(status.role) ? `at hub ${status.hub}` : "");
  byId("age").title = r ? `Epoch ${r.epoch}, revision ${r.revision}` : "";
  setText("age", r ? `As of ${clock(Date.parse(r.ends_at), now)}, ${duration(now - Date.parse(r.ends_at))} ago` : "");
  setText("coverage", r ? coverage(past?.complete === false && r.complete ? past : r) : "");
  const as = tokenIsShared(board) && author(board) ? `, as ${author(board)}` : "";
  setText("holder", status ? `${status.holder.name} (${status.holder.role}${board.home ? ` of ${status.holder.districts?.join(", ")}` : ""})${as}` : "");
  const grave = status?.troubles.filter((t) => t.grave) ?? [];
  showTroubles(grave);
  showCalls(board, grave.length > 0);
  setText("alarm", alarm);
  setText("operation", status?.operation ?? "");
  byId("operation").hidden = !status?.operation;
  byId("drill").hidden = !status?.drill;
  byId("alarm").hidden = !alarm;
  byId("past").hidden = !isPast;
  document.body.classList.toggle("stale", !!alarm);
  document.body.classList.toggle("partial", r?.complete === false || past?.complete === false);
  document.title = [alarm && "STALE", grave.length > 0 && "FAULT", status?.calls.open && count(status.calls.open, "open call"), r && coverage(r), "crest"].filter(Boolean).join(" · ");
}

/** @param {Trouble[]} grave */
function showTroubles(grave) {
  const lines = grave.slice(0, shownTroubles).map((t) => `${t.node}: ${t.text}`);
  if (grave.length > shownTroubles) lines.push(`Status lists ${grave.length - shownTroubles} more.`);
  setText("troubles", grave.length > 0 ? "CALLS MAY BE MISSING. " + lines.join("\n") : "");
  byId("troubles").hidden = grave.length === 0;
  document.body.classList.toggle("troubled", grave.length > 0);
}

/**
 * @param {import("./board.js").Board} board
 * @param {boolean} troubled whether a fault may keep calls from the board
 */
function showCalls(board, troubled) {
  const calls = board.status?.calls;
  byId("calls-count").hidden = !calls;
  if (!calls) return;
  const words = callsInWords(board, calls, troubled);
  setText("calls-count", words);
  if (document.getElementById("briefing-calls")) setText("briefing-calls", words);
  byId("calls-count").classList.toggle("urgent", calls.open + calls.waiting > 0);
  byId("calls-count").classList.toggle("unsure", !words.startsWith("No open calls"));
}

/**
 * Says why the board is stale, if it is.
 * @param {import("./board.js").Board} board
 */
function alarmOf({ status, latest, lost, now, hub, behindMs }) {
  if (!status) return lost ? "Cannot reach the hub. Trying again…" : "";
  const silence = Date.now() - hub.heardAt;
  if (!status.fresh && silence < quietMs) {
    const since = status.behind_ms === null ? "since it started" : `for ${duration(status.behind_ms)}`;
    return `STALE: hub ${status.hub} has been out of touch with the other hubs ${since}. Looking for a better one…`;
  }
  if (lost || silence >= quietMs) {
    const others = Object.keys(status.hubs).length > 1;
    return `STALE: no contact with the hub for ${duration(silence)}. ${others ? "Trying the others" : "Trying again"}…`;
  }
  if (behindMs >= slowMs) return `STALE: this page could not be renewed for ${duration(behindMs)}. Trying again…`;
  const overdue = latest ? now - Date.parse(latest.ends_at) - status.epoch_ms : 0;
  return overdue > graceMs ? `STALE: the hub has stopped publishing. The next ranking is ${duration(overdue)} overdue.` : "";
}
