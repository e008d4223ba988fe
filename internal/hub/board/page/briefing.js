// A briefing of two pages: where lives are at stake, the ranking, and what has changed since the last briefing.

import { addressOf, callsOf, changesOf, fetchDistricts, isSilent, overview, worstFirst } from "./districts.js";
import { button, eventLink, isolated, joined, link, make, present } from "./dom.js";
import { reasonsOf, scenesAddress } from "./gravest.js";
import { fetchIncidents, scopeOf, standing, withOwnRanks } from "./incidents.js";
import { fetchLate } from "./late.js";
import { byLifeline } from "./lifelines.js";
import { byUrgency, changeLines, groupName, idleSites, silence, totalsByWeight, unplaced, worthTelling } from "./panels.js";
import { liveView, movement, waitingMarks } from "./ranking.js";
import { lasting } from "./session.js";
import { fit } from "./sheet.js";
import { lostSinceRanking } from "./tally.js";
import { nearest, publishedEpochs } from "./timeline.js";
import { weightsInWords } from "./weights.js";
import { arrears, clock, cloudletName, count, coverage, disputes, districtName, duration, firstFew, position, reason, whyNot } from "./words.js";

/** @typedef {import("./board.js").Board} Board */
/** @typedef {import("./sheet.js").Section} Section */

// The most epochs that the hub sums up at once, less some that may come out meanwhile.
const mostEpochs = 2000;
// No section but the ranking has more rows, and no paragraph more names.
const mostRows = 15;
const mostScenes = 10;
const mostNames = 6;
const printedKey = "crest-briefed-";

/** @type {Map<string, number>} by district, the epoch of a briefing that went to the print dialog. A browser does not tell whether that was cancelled. */
const maybePrinted = new Map();

/**
 * Gives the epochs of the last two briefings that this browser has printed, the later first.
 * @param {string} district
 */
const printedEpochs = (district) => (lasting[printedKey + district] ?? "").split(",").filter(Boolean).map(Number);

/**
 * @param {Board} board
 * @param {string} argument the epoch to compare with, by default that of the last briefing or else of a shift ago, and after "=" any district
 * @returns {Promise<Shown>}
 */
export async function briefingView(board, argument) {
  const [wanted, given] = argument.split("=");
  const encoded = given || (board.home ?? "");
  const [{ status, latest: live }, district] = [board, decodeURIComponent(encoded)];
  if (!live || !status) return liveView(board);
  const epochs = (await publishedEpochs(board)).slice(-mostEpochs);
  const printed = printedEpochs(district).find((e) => e < live.epoch);
  const epoch = nearest(epochs, wanted ? Number(wanted) : (printed ?? live.epoch - board.shift)) ?? live.epoch;
  const facts = await fetchFacts(board, live, district, epoch);
  const { latest, then, districts } = facts;
  const since = clock(Date.parse(then.ends_at), Date.parse(latest.ends_at));
  const known = [...latest.events, ...then.events, ...facts.left.events, ...facts.late.events];
  // A late announcement names a past epoch, so it is placed by its number.
  const first = facts.changes.findIndex((c) => c.epoch > epoch);
  const recent = first < 0 ? [] : facts.changes.slice(first);
  const changes = worthTelling(district ? changesOf(recent, district) : recent, known);

  const paragraphs = present([
    make("p", "hint", `Changes are since ${epoch === printed ? "the last briefing printed here, of " : ""}${since} (${coverage(then).toLowerCase()}). ${weightsInWords(status)}. `,
      `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}. These are reports from the public, and unverified unless marked.`),
    ...calls(board, facts, district, since),
    ...warnings(board, facts, district, changes),
  ]);
  const sums = totals(latest);
  const sections = fit(present([...paragraphs, sums]), present([
    scenes(board, facts, district),
    leaders(board, facts, district, since),
    lifelines(latest, district ? [] : districts),
    !district && districts.length > 0 && { title: `Districts (${districts.length}), the worst first`, ...overview(board, worstFirst(districts).slice(0, mostRows)), total: districts.length, least: 5, more: "#/districts" },
    late(board, facts.late, district),
    lastKnown(board, latest, district),
    left(board, facts, district),
    inHand(board, facts, district),
    announcements(board, changes, known),
  ]));
  const title = `${status.drill ? "Exercise: b" : "B"}riefing${district && ` for ${districtName(district)}`} as of ${clock(Date.parse(latest.ends_at))}`;
  const suffix = encoded && "=" + encoded;
  return {
    nodes: present([
      askIfPrinted(board, district, suffix),
      make("article", "card briefing", make("h2", "", make("span", "", title), make("span", "stamp", coverage(latest))), ...paragraphs, ...sections, sums),
    ]),
    ranking: district ? latest : undefined,
    timeline: { label: "Changes since", epochs, epoch, suffix },
    onPrint() {
      maybePrinted.set(district, Math.min(latest.epoch, maybePrinted.get(district) ?? Infinity)); // Whoever has the first copy must miss nothing.
      board.show();
    },
  };
}

/**
 * Until it is answered, each further copy covers the same changes, and any new ones.
 * @param {Board} board
 * @param {string} district
 * @param {string} suffix of the page's address
 */
function askIfPrinted(board, district, suffix) {
  const epoch = maybePrinted.get(district);
  if (epoch === undefined) return false;
  const answer = (/** @type {boolean} */ wasPrinted) => {
    maybePrinted.delete(district);
    if (wasPrinted) {
      lasting[printedKey + district] = String([...new Set([epoch, ...printedEpochs(district)])].slice(0, 2));
      location.replace(`#/briefing/${suffix}`);
    }
    board.show();
  };
  return make("div", "card actions if-printed", make("span", "", `Was the briefing of ${clock(board.endOf(epoch), board.now)} printed? If so, the next one goes on from it.`),
    Object.assign(button("Yes, it was printed", () => answer(true)), { className: "primary" }), button("No", () => answer(false)));
}

/**
 * @param {Board} board
 * @param {Ranking} live
 * @param {string} district
 * @param {number} epoch
 */
async function fetchFacts(board, live, district, epoch) {
  const [limit, scope] = [String(mostRows), scopeOf(board, district)];
  /** @param {Record<string, string>} query */
  const ask = (query) => new URLSearchParams({ district, ...query });
  /** @type {[Ranking, Ranking | undefined, District[], ScenesPage, Turnover, Change[], LateEvents, {events: ShiftEvent[], total: number}, Incidents, Incidents, Incidents, Incidents]} */
  const [latest, then = latest, districts, scenes, turnover, changes, late, left, ranked, pinned, taken, open] = await Promise.all([
    district ? board.latestOf(district) : live,
    board.rankingOf(epoch, district),
    board.status?.districts ? fetchDistricts(board, district) : [],
    board.hub.get(`/v1/scenes?${ask({ limit: String(mostScenes) })}`),
    board.hub.get(`/v1/turnover?${ask({ since: new Date(board.endOf(epoch)).toISOString() })}`),
    board.changesOf(epoch, live.epoch),
    district && board.lateTotal > 0 ? fetchLate(board, district) : { events: board.late, total: board.lateTotal },
    board.hub.get(`/v1/events?${ask({ since: String(epoch), left: "", limit })}`),
    fetchIncidents(board, { district, ranked: "top", status: "all" }),
    fetchIncidents(board, { district, pinned: "", limit }),
    fetchIncidents(board, { ...scope, taken: "", pinned: "false", limit }),
    fetchIncidents(board, { ...scope, limit: "1" }),
  ]);
  const inHand = { incidents: await withOwnRanks(board, [...pinned.incidents, ...taken.incidents], district), total: pinned.total + taken.total };
  return { latest, then, districts, scenes, turnover, changes, late, left, ranked: ranked.incidents, inHand, openIncidents: open.total };
}

/** @typedef {Awaited<ReturnType<typeof fetchFacts>>} Facts */

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @param {string} since
 */
function calls(board, { districts, scenes: { counts }, turnover }, district, since) {
  const own = board.districts.length > 1 && districts.find((d) => d.id === district);
  const waited = counts.waiting_since && Date.parse(counts.waiting_since);
  const longest = !district && districts.find((d) => d.scenes?.waiting_since === counts.waiting_since);
  return [
    // The header keeps this count current.
    make("p", "warning", make("strong", "", "Life-safety calls: "), !!own && callsOf(own, ` in ${districtName(district)}`) + ". In all districts: ", Object.assign(make("span", ""), { id: "briefing-calls" }), "."),
    make("p", "warning", make("strong", "", `Since ${since}: `), `${count(turnover.opened, "call")} opened, and ${turnover.closed.toLocaleString()} closed${turnover.partial ? ", as far as the hub has sorted them" : ""}. `,
      !!waited && make("span", "", make("strong", "", "Longest wait without a team: "), `${duration(board.now - waited)}, since ${clock(waited, board.now)}`, !!longest && isolated(`, in ${longest.name}`), ".")),
  ];
}

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @param {Change[]} changes
 */
function warnings(board, { latest, districts }, district, changes) {
  /**
   * @template T
   * @param {string} lead
   * @param {T[]} items
   * @param {(item: T) => Node | string} name
   */
  const warning = (lead, items, name) => items.length > 0 && make("p", "warning", make("strong", "", lead + ": "), ...firstFew(items, mostNames, name, "; "), ".");
  const missing = latest.district ? latest.missing : byUrgency(latest.missing);
  const lost = lostSinceRanking(board, district);
  const unheard = [...missing, ...board.silentSince(latest).toSorted((a, b) => Date.parse(a.since) - Date.parse(b.since))];
  const places = new Map(unheard.map((m, i) => [m.id, i]));
  const lastLost = (/** @type {District} */ d) => Math.max(-1, ...d.missing.map((id) => places.get(id) ?? unheard.length));
  const dark = districts.filter(isSilent).sort((a, b) => lastLost(a) - lastLost(b));
  const idle = idleSites(board, district);
  return [
    warning("The hubs went back to an older record", changes.filter((c) => c.type === "restore").toReversed(), (c) => c.note ?? ""),
    warning(`${count(dark.length, "district")} silent, from which no call can come`, dark, (d) => {
      const last = unheard[lastLost(d)];
      return make("span", "", link(addressOf(d.id), isolated(d.name)), ` (${last ? silence(board, last, latest) : d.cloudlets > 0 ? "just lost" : "no cloudlet"})`);
    }),
    warning(`${count(missing.length, "cloudlet")} missing, so events near them may rank too low`, missing,
      (m) => `${cloudletName(m.id)} (${m.reason === "unreachable" ? "" : reason(m.reason) + ", "}${silence(board, m, latest)})`),
    warning(`${count(lost.length, "cloudlet")} fell silent since this ranking`, lost, (s) => cloudletName(s.id)),
    warning(`${count(idle.length, "site")} linked, but without reports`, idle, (s) => `${cloudletName(s.id)} (${duration(board.now - Date.parse(s.since))})`),
    warning("Still catching up, so more events may be reported late", present([arrears(board.backlog)]), String),
    warning("Many senders count as one at", board.limited, (l) => `${cloudletName(l.id)} (${count(l.reports, "report")})`),
    warning("As heavy as a ranked event, but not told apart", latest.unresolved ?? [], (g) => make("span", "", groupName(g), ` (score ${g.score.toLocaleString()})`)),
  ];
}

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @returns {Section}
 */
function scenes(board, { scenes: { scenes: gravest, counts, partial }, districts }, district) {
  const withDistrict = !district && board.districts.length > 1;
  return {
    title: counts.scenes === 0 && !partial ? "Scenes" : `The gravest of ${count(counts.scenes, "scene")}, of which ${counts.unowned.toLocaleString()} ${counts.unowned === 1 ? "has" : "have"} no team${counts.news > 0 ? `, and ${counts.news.toLocaleString()} ${counts.news === 1 ? "has" : "have"} news` : ""}${partial ? "; the hub may lack some" : ""}`,
    headings: present(["Scene", "What", withDistrict && "District", "#Waited", "Who has it"]),
    rows: gravest.map((s) => [
      link("#/scenes/" + s.id, isolated(s.title)), make("span", "", s.said?.text ? make("strong", "", "News: “", isolated(s.said.text), "” ") : "", reasonsOf(s, s.text !== s.title), s.text !== s.title && s.text !== s.said?.text && make("span", "hint", " “", isolated(s.text), "”")),
      ...(withDistrict ? [isolated(districtName(s.district ?? ""))] : []), duration(board.now - Date.parse(s.received)),
      s.owner ? make("span", s.teams ? "teams" : "", isolated(present([(s.teams ?? [s.owner]).join(" + "), s.report === "arrived" && "on scene", s.news && !s.said?.text && "has news"]).join(", "))) : make("strong", "", "Nobody"),
    ]),
    total: counts.scenes, least: 8, more: scenesAddress({ district }), ifNone: districts.some(isSilent) ? "No call is known, but none can come from a silent district." : "No call is open in any scene.",
  };
}

/** @param {string} district */
const pageOf = (district) => (district ? addressOf(district) : "#/");

/**
 * @param {Board} board
 * @param {{id: string, title: string, disputed?: number, reporters?: number}} e
 */
const name = (board, e) => make("span", "", `${e.id} `, ...waitingMarks(board, e.id), disputes(e), make("strong", "", eventLink(e.id, isolated(e.title))));

/**
 * Names the team first, since paper cuts a long line short. Several take all the room.
 * @param {Incident} [i]
 */
function whoHas(i) {
  if (i?.charges) return make("span", "mark ruled teams", isolated(i.owner));
  const parts = present([i?.owner, i?.status !== "open" && i?.status, i?.verified && "verified", i?.ticket && `ticket ${i.ticket}`]);
  return parts.length > 0 && make("span", "mark ruled", ...joined(parts.map(isolated), " · "));
}

/** @param {{location: Position | null}} e */
const where = ({ location }) => (location ? position(location) : "unknown");

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @param {string} since
 * @returns {Section}
 */
function leaders(board, { latest, then, ranked }, district, since) {
  // Counts from different cloudlets say nothing of growth.
  const alike = then.producers.map((p) => p.id).join() === latest.producers.map((p) => p.id).join();
  const rows = latest.events.map((e) => {
    const before = then.events.find((old) => old.id === e.id);
    return [
      String(e.rank), alike ? movement(e, then) : before?.rank !== e.rank && make("span", "moved", before ? `was ${before.rank}` : "new"),
      name(board, e), whoHas(ranked.find((i) => i.id === e.id)), where(e), e.reporters.toLocaleString(),
      before && (alike ? (e.reporters - before.reporters).toLocaleString([], { signDisplay: "exceptZero" }) : `was ${before.reporters.toLocaleString()}`),
    ];
  });
  return { title: "The ranking", headings: ["#Rank", "Change", "Event", "Who has it", "Position", "#Reporters", `#Since ${since}`], rows, least: 10, more: pageOf(district), ifNone: "No events are ranked." };
}

/**
 * Goes by the districts' rankings, or else by the events of one.
 * @param {Ranking} ranking
 * @param {District[]} districts
 * @returns {Section}
 */
function lifelines(ranking, districts) {
  const ofDistricts = districts.length > 0;
  const things = ofDistricts
    ? districts.map((d) => ({ kinds: d.kinds ?? {}, name: () => link(addressOf(d.id), isolated(d.name)) }))
    : ranking.events.map((e) => ({ kinds: { [e.kind]: e.reporters }, name: () => eventLink(e.id, isolated(e.title)) }));
  const silent = districts.filter(isSilent).length;
  const caveat = silent > 0 ? `; unknown for ${count(silent, "silent district")}` : ranking.missing.length > 0 ? `, without ${count(ranking.missing.length, "missing cloudlet")}` : "";
  const rows = byLifeline(things, (thing) => thing.kinds).map(({ name, hit }) => [
    make("strong", "", name), hit.length.toLocaleString(), hit.reduce((sum, h) => sum + h.reporters, 0).toLocaleString(),
    make("span", "", ...(hit.length > 0 ? firstFew(hit, ofDistricts ? 3 : 1, (h) => make("span", "", h.thing.name(), ` (${h.reporters.toLocaleString()})`)) : [caveat ? "none known" : "no ranked event"])),
  ]);
  return { title: `Lifelines, by ${ofDistricts ? "each district's" : "the"} ranked events${caveat}`, headings: ["Lifeline", ofDistricts ? "#Districts" : "#Events", "#Reporters", "Worst"], rows, least: rows.length, more: "#/districts" };
}

/**
 * @param {Board} board
 * @param {LateEvents} late
 * @param {string} district
 * @returns {Section}
 */
function late(board, { events, total }, district) {
  const unseen = events.filter((e) => !e.shown_live);
  const rows = unseen.slice(0, mostRows).map((e) => [
    clock(Date.parse(e.ends_at), board.now), make("span", "", name(board, e), ...e.samples.slice(0, 1).map((s) => make("span", "hint", " “", isolated(s.text), "”"))), where(e), e.reporters.toLocaleString(),
  ]);
  // The hub leaves out first those that the live ranking has shown.
  const all = unseen.length < events.length ? unseen.length : total;
  return { title: `Reported late, and not dismissed (${all.toLocaleString()})`, headings: ["As of", "Event", "Position", "#Reporters"], rows, total: all, least: 3, more: pageOf(district) };
}

/**
 * @param {Board} board
 * @param {Ranking} ranking
 * @param {string} district
 * @returns {Section}
 */
function lastKnown(board, { last_known: events = [] }, district) {
  const rows = events.slice(0, mostRows).map((e) => [clock(Date.parse(e.ends_at), board.now), String(e.rank), name(board, e), where(e), e.reporters.toLocaleString()]);
  return { title: `Last known at missing cloudlets (${events.length})`, headings: ["As of", "#Rank then", "Event", "Position", "#Reporters"], rows, total: events.length, least: 3, more: pageOf(district) };
}

/** @param {string} district */
const incidentsAddress = (district) => `#/incidents/${new URLSearchParams(district ? { district } : {})}`;

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @returns {Section}
 */
function left(board, { left: { events, total }, latest, late }, district) {
  const elsewhere = [...(latest.last_known ?? []), ...late.events.filter((e) => !e.shown_live)];
  const rows = events.filter((e) => !elsewhere.some((other) => other.id === e.id)).map((e) => [
    String(e.best_rank), clock(board.endOf(e.last_epoch), board.now), name(board, e), make("span", "", ...(e.why_not ? whyNot(e.why_not) : ["It is back."])), e.most_reporters.toLocaleString(),
  ]);
  const all = total - events.length + rows.length;
  return { title: `No longer ranked (${all.toLocaleString()})`, headings: ["#Best", "Until", "Event", "Why not now", "#Reporters"], rows, total: all, least: 4, more: incidentsAddress(district), ifNone: all > 0 ? "The first are listed above." : "None." };
}

/**
 * @param {Board} board
 * @param {Facts} facts
 * @param {string} district
 * @returns {Section}
 */
function inHand(board, { inHand: { incidents, total }, openIncidents }, district) {
  const rows = incidents.map((i) => [
    eventLink(i.id, isolated(i.text ?? i.title)), standing(board, i)[0], present([i.status, i.pinned && "pinned", i.verified && "verified"]).join(", "),
    make("span", i.charges ? "teams" : "", isolated(present([i.owner, i.ticket && `ticket ${i.ticket}`]).join(", "))),
  ]);
  return { title: `Open incidents: ${openIncidents.toLocaleString()}, of which ${total.toLocaleString()} pinned or taken up`, headings: ["What", "Ranking", "Status", "Who has it"], rows, total, least: 4, more: incidentsAddress(district), ifNone: "None is pinned or taken up." };
}

/**
 * Lists what people have ruled before what crest has done by itself, and in each the newest first.
 * @param {Board} board
 * @param {Change[]} changes
 * @param {{id: string, title: string}[]} events
 * @returns {Section}
 */
function announcements(board, changes, events) {
  const [ruled, others] = [changes.filter((c) => c.ruling), changes.filter((c) => !c.ruling)];
  const unread = Math.max(others.length - mostRows, 0);
  const lines = [...changeLines(board, ruled, events), ...changeLines(board, others.slice(unread), events)];
  const total = lines.length + unread;
  return { title: `Announcements (${total.toLocaleString()}), rulings first`, headings: ["At", "What"], rows: lines.map((line) => [...line.children]), total, least: 4, more: board.mayRule ? "#/rulings" : "#/epoch", ifNone: "None." };
}

/** @param {Ranking} ranking */
function totals(ranking) {
  const kinds = totalsByWeight(ranking);
  return kinds.length > 0 && make("p", "", make("strong", "", "Reports by kind (and those in no ranked or closed event): "),
    ...firstFew(kinds, mostNames, ([kind, t]) => make("span", "", isolated(kind), ` ${t.reports.toLocaleString()} (${unplaced(t).toLocaleString()})`), "; "), ".");
}
