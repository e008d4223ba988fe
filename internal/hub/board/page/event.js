// One event's page.

import { addressOf, placedIn } from "./districts.js";
import { button, card, eventLink, isolated, joined, keyed, link, list, make, present, table, toast } from "./dom.js";
import { beforeClosing, fetchIncident, incidentCard } from "./incidents.js";
import { changeLines } from "./panels.js";
import { trendOf, waitingMarks } from "./ranking.js";
import { reportsCard } from "./reports.js";
import { hidePhoto, ruleButton } from "./rule.js";
import { closings, fetchRulings, rulingLines } from "./rulings.js";
import { clock, cloudletName, count, deed, disputes, duration, kindsOf, navigation, position, rankOf, whereabouts, whyNot } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @type {(keyof typeof import("./rule.js").forms)[]} */
const actions = ["resolve", "mark-false", "merge", "split", "keep-apart", "rename", "add-alias"];
// Everyone who used a cloudlet's form past their address's limit shares this name, so it is no one sender.
const crowd = "form-crowd";
const chartedEpochs = 48;
const listedEpochs = 5;

/**
 * @param {Board} board
 * @param {string} id
 * @returns {Promise<Shown>}
 */
export async function eventView(board, id) {
  const path = "/v1/events/" + encodeURIComponent(id);
  const [rulingsBefore, changesBefore] = [board.rulingsSeen, board.status?.changes ?? 0];
  /** @type {[EventDetails, {history: HistoryPoint[]}, Ruling[], Incident | undefined]} */
  const [details, { history: points }, rulings, incident] = await Promise.all([
    board.hub.get(path), board.hub.get(`${path}/history?epochs=${chartedEpochs}`), board.mayRule ? fetchRulings(board) : [], fetchIncident(board, id),
  ]);
  if (details.merged_into) {
    toast(`${id} was merged into ${details.merged_into}, which is shown here.`);
    return { ...(await eventView(board, details.merged_into)), hash: "#/event/" + details.merged_into };
  }
  const district = details.ranked && (details.rank_in ?? (board.home && details.district));
  const ranking = district ? await board.latestOf(district) : board.latest;
  const event = placedIn(details, ranking);
  // The page may stay on show while the board learns more, and a ruling means the event as it is drawn here.
  const known = { seen: Math.max(rulingsBefore, rulings.at(-1)?.seq ?? 0), last_change: Math.max(changesBefore, event.lineage.at(-1)?.seq ?? 0), seen_incident: incident?.version ?? 0 };
  const senders = event.samples.map((s) => s.reporter);
  const ruled = rulings.filter((r) => r.events?.includes(id) || (r.reporter && senders.includes(r.reporter)));
  return {
    focus: event.location ? /** @type {Description & {id: string}} */ (event) : undefined,
    nodes: present([
      heading(board, event, known, incident),
      ruled.length > 0 && card("Rulings", list(rulingLines(board, ruled, rulings), "")),
      photos(board, event),
      card("What people say", list(event.samples.map((s) => sample(board, s)), "No sample texts have arrived.")),
      incidentCard(board, id, incident),
      board.mayRule && reportsCard(board, id, rulings.filter((r) => r.action === "mute" && !r.undone).map((r) => r.reporter ?? "")),
      card(event.ranked ? `Why it is ${rankOf(event)}` : "Why it is not ranked", ...explanation(board, event, ranking).map((line) => make("p", "", ...line))),
      points.length > 0 && card("History", chart(board, points), recent(board, points)),
      moves(board, id),
      event.lineage.length > 0 && card("Lineage", list(changeLines(board, event.lineage), "")),
    ]),
  };
}

/**
 * @param {Board} board
 * @param {EventDetails} e
 * @param {{seen: number, last_change: number, seen_incident: number}} known the newest ruling, announcement and version of the incident that the page follows
 * @param {Incident} [incident]
 */
function heading(board, e, known, incident) {
  const facts = present([
    e.id, whereabouts(e), !!e.place && !!e.location && position(e.location), navigation(board, e), !!e.extent_m && `within ${e.extent_m.toLocaleString()} m`,
    !!e.first_seen && `first seen ${clock(Date.parse(e.first_seen), board.now)}`, link("#/calls/event=" + e.id, "its calls"),
    !!e.district && link(addressOf(e.district), "its district"),
  ]);
  const closed = e.why_not?.reason === "closed" && `This event is ${deed(e.why_not.action)}. Merged with a live one, it is live again.`;
  const { late } = e;
  return make("section", "card heading",
    make("h2", "", e.ranked && !e.rank_in && make("span", "badge", String(e.rank)), isolated(e.title ?? e.id)),
    make("p", "", e.ranked ? make("strong", "", count(e.reporters ?? 0, "reporter"), " ", trendOf(e)) : make("strong", "", "Not in the latest ranking")),
    late && make("p", "warning", `Reported late: at ${clock(Date.parse(late.announced_at), board.now)} it entered `,
      link("#/epoch/" + late.epoch, `the ranking of ${clock(Date.parse(late.ends_at), board.now)}`), ". ",
      board.mayRule && ruleButton(board, { action: "dismiss", events: [e.id], last_change: late.change }, { title: e.title })),
    make("p", "facts", ...waitingMarks(board, e.id), e.ranked && disputes(e), ...kindsOf(e), " ", ...joined(facts, " · ")),
    !!e.names?.length && make("p", "facts", "Also called: ", ...joined(e.names.map(isolated), ", ")),
    board.mayRule && keyed(e.id, make("div", "actions", ...actions.filter((action) => action !== "add-alias" || board.mayRuleAll).map((action) => closings.includes(action)
      ? ruleButton(board, { action, events: [e.id], ...known }, { title: e.title, details: beforeClosing(board, incident) })
      : ruleButton(board, { action, events: [e.id], seen: known.seen }, { title: e.title, warning: (action === "merge" && closed) || undefined })))),
  );
}

/**
 * @param {Board} board
 * @param {EventDetails} e
 */
function photos(board, e) {
  const hidden = e.hidden_photos.map(({ url }) => keyed(url, make("div", "photo withheld", "Hidden", button("Show again", () => hidePhoto(board, url, false)))));
  const tiles = [...e.photos.map((p) => board.photos.tile(e, p.url)), ...hidden];
  const advice = board.mayRule && make("p", "hint", "Open a photo to request it in full size, or to hide it.");
  return tiles.length > 0 && card("Photos", make("div", "gallery", ...tiles), advice);
}

/**
 * @param {Board} board
 * @param {string} id
 */
function moves({ latest }, id) {
  const lines = (latest?.moved ?? []).filter((m) => m.from === id || m.to === id).map(({ from, to, reports }) =>
    make("li", "", make("span", "", count(reports, "report"), ` ${to === id ? "came from" : "went to"} `, eventLink(to === id ? from : to))));
  return lines.length > 0 && card("Moved in the latest ranking", list(lines, ""));
}

/**
 * @param {Board} board
 * @param {Sample} sample
 */
function sample(board, { text, cloudlet, reporter, received }) {
  const source = present([!!received && clock(Date.parse(received), board.now), !!reporter && isolated(reporter), !!cloudlet && `at ${cloudletName(cloudlet)}`]);
  return keyed(`sender ${reporter}`, make("li", "",
    make("span", "grow", "“", isolated(text), "” ", make("span", "hint", ...joined(source, " · "))),
    !!reporter && board.mayRuleAll && reporter !== crowd && ruleButton(board, { action: "mute", reporter }, { title: reporter }),
  ));
}

/**
 * @param {Board} board
 * @param {EventDetails} e
 * @param {Ranking} [latest] the one that its rank is of
 * @returns {(Node | string)[][]} a paragraph each
 */
function explanation(board, e, latest) {
  const { status } = board;
  const { rank = 0, score = 0, reporters = 0, cloudlets = 0, weight = 1 } = e;
  const missing = latest?.missing.length ? [[`${count(latest.missing.length, "cloudlet")} did not count, so it may rank too low.`]] : [];
  if (!e.ranked) {
    const last = e.epoch ? `It was last ${rankOf(e)}, with ${count(reporters, "reporter")} and a score of ${score.toLocaleString()}, at ${clock(board.endOf(e.epoch), board.now)}.` : "It has never been ranked.";
    const decided = ["closed", "reopening", "missing"].includes(e.why_not?.reason ?? "");
    return [[make("strong", "", ...(e.why_not ? whyNot(e.why_not) : []))], [last], ...(decided ? [] : missing)];
  }
  const window = status?.window ?? 0;
  const span = window ? ` in the last ${duration(window * (status?.epoch_ms ?? 0))}` : "";
  const worth = window ? `${window} for a report in the newest epoch, down to 1 for the oldest` : "1";
  const average = (score / weight / Math.max(reporters, 1)).toLocaleString([], { maximumFractionDigits: 1 });
  const gaps = latest?.events[rank - 1]?.id !== e.id ? [] : [latest?.events[rank - 2], latest?.events[rank]].flatMap((other) => (other ? [gap(score, rank, other)] : []));
  return [
    [`${count(reporters, "reporter")} told of it through ${count(cloudlets, "cloudlet")}${span}. A reporter is one device at one cloudlet, and counts once however often it writes: ${worth}.`],
    [make("strong", "", `Score ${score.toLocaleString()}`), ` = ${reporters.toLocaleString()} × ${average} on average${weight === 1 ? "" : ` × ${weight} for its kind`}.`],
    ...(e.disputed ? [[`The newest report of ${count(e.disputed, "other sender")} denies it, or says that it is over.`]] : []),
    ...gaps, ...missing,
  ];
}

/**
 * @param {number} score
 * @param {number} rank
 * @param {RankedEvent} other
 */
function gap(score, rank, other) {
  const by = Math.abs(score - other.score);
  const relation = by === 0 ? "Level with" : `${by.toLocaleString()} ${other.rank < rank ? "behind" : "ahead of"}`;
  return [`${relation} number ${other.rank}, `, eventLink(other.id, isolated(other.title)), by === 0 ? "; the older event goes first." : "."];
}

/**
 * A bar for each epoch's score, which leads to that epoch's ranking.
 * @param {Board} board
 * @param {HistoryPoint[]} points
 */
function chart(board, points) {
  const top = Math.max(1, ...points.map((p) => p.score ?? 0));
  /** @param {HistoryPoint} [p] */
  const time = (p) => clock(board.endOf(p?.epoch ?? 0), board.now);
  const bars = points.map((p) => {
    const title = `${time(p)}: ${p.rank ? `${rankOf(p)}, score ${p.score}` : "not ranked"}${p.complete ? "" : " (partial)"}`;
    const bar = Object.assign(link("#/epoch/" + p.epoch), { title, tabIndex: -1, className: p.complete ? "" : "gap" });
    bar.style.setProperty("--share", String((p.score ?? 0) / top));
    return bar;
  });
  const legend = `Score, up to ${top.toLocaleString()}${points.some((p) => !p.complete) ? "; amber where the ranking was partial" : ""}`;
  return make("figure", "", make("div", "chart", ...bars),
    make("figcaption", "hint", ...[time(points[0]), legend, time(points.at(-1))].map((text) => make("span", "", text))));
}

/**
 * @param {Board} board
 * @param {HistoryPoint[]} points
 */
function recent(board, points) {
  return table(["Time", "#Rank", "#Reporters", "#Score", "Ranking"], points.slice(-listedEpochs).reverse().map((p) => [
    link("#/epoch/" + p.epoch, clock(board.endOf(p.epoch), board.now)),
    p.rank ? rankOf(p).replace("number ", "") : "–",
    ...[p.reporters, p.score].map((n) => n?.toLocaleString() ?? "–"),
    p.complete ? "complete" : "partial",
  ]));
}
