// A briefing to print: the ranking, the late events, and all that has happened since a chosen time.

import { callsOf, changesOf, fetchDistricts, overview } from "./districts.js";
import { eventLink, isolated, joined, make, present, table } from "./dom.js";
import { chargeOf, fetchIncidents, incidentsBriefing } from "./incidents.js";
import { byUrgency, changeLines, groupName, silence, totalsByWeight, unplaced, worthTelling } from "./panels.js";
import { liveView, movement, waitingMarks } from "./ranking.js";
import { nearest, publishedEpochs } from "./timeline.js";
import { weightsInWords } from "./weights.js";
import { arrears, clock, cloudletName, count, coverage, disputes, districtName, namesItsPlace, position, reason, whyNot } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const shiftMs = 12 * 3600_000;
// The most epochs that the hub sums up at once, less some that may come out meanwhile.
const mostEpochs = 2000;

/**
 * @param {Board} board
 * @param {string} argument the epoch to compare with, by default that of a shift ago, and after "=" any district
 * @returns {Promise<Shown>}
 */
export async function briefingView(board, argument) {
  const [wanted, given] = argument.split("=");
  const encoded = given || (board.home ?? "");
  const [{ status }, district] = [board, decodeURIComponent(encoded)];
  if (!board.latest || !status) return liveView(board);
  const latest = district ? await board.latestOf(district) : board.latest;
  const name = district && ` for ${districtName(district)}`;
  const { districts } = status.districts ? await fetchDistricts(board) : { districts: [] };
  const own = districts.length > 1 && districts.find((d) => d.id === district);
  const lateEvents = board.late.filter((e) => !district || e.district === district);
  const epochs = (await publishedEpochs(board)).slice(-mostEpochs);
  const epoch = nearest(epochs, wanted ? Number(wanted) : latest.epoch - Math.ceil(shiftMs / status.epoch_ms)) ?? latest.epoch;
  /** @type {[Ranking | undefined, Change[], {events: ShiftEvent[]}]} */
  const [then = latest, all, { events }] = await Promise.all([board.rankingOf(epoch, district), board.changesAfter(0), board.hub.get(`/v1/events?since=${epoch}&district=${encoded}`)]);
  const since = clock(Date.parse(then.ends_at), Date.parse(latest.ends_at));
  // A late announcement names a past epoch, so it is placed by its number.
  const first = all.findIndex((c) => c.epoch > epoch);
  const ofShift = [...latest.events, ...events, ...lateEvents];
  const changes = first < 0 ? [] : worthTelling(district ? changesOf(all.slice(first), district) : all.slice(first), ofShift);
  const listed = [...latest.events, ...(latest.last_known ?? []), ...lateEvents.filter((e) => !e.shown_live)];
  const gone = events.filter((e) => !listed.some((other) => other.id === e.id));
  const [incidents, { incidents: closed }] = await Promise.all([incidentsBriefing(board, district), fetchIncidents(board, { district, ranked: "top", status: "closed" })]);
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;

  const sheet = make("article", "card briefing",
    make("h2", "", `${status.drill ? "Exercise: b" : "B"}riefing${name} as of ${clock(Date.parse(latest.ends_at))}`, make("span", "stamp", coverage(latest))),
    make("p", "hint", `${weightsInWords(status)}. Changes are since ${since} (${coverage(then).toLowerCase()}). `,
      `Times are in ${zone}. These are reports from the public, and unverified unless marked.`),
    // The header keeps this count current.
    make("p", "warning", make("strong", "", "Life-safety calls: "), !!own && callsOf(own, ` in ${districtName(district)}`) + ". ",
      !!district && districts.length > 1 && "In all districts: ", Object.assign(make("span", ""), { id: "briefing-calls" }), "."),
    ...warnings(board, latest, changes),
    ...late(board, lateEvents),
    lateEvents.some((e) => !e.shown_live) && make("h3", "", "The ranking"),
    latest.events.length === 0 ? make("p", "", "No events are ranked.")
      : table(["#Rank", "Change", "Event", "Position", "#Reporters", `#Since ${since}`], latest.events.map((e) => row(board, e, then, latest, closed.find((i) => i.id === e.id)))),
    ...lastKnown(board, latest),
    ...(!district && districts.length > 0 ? [make("h3", "", `Districts (${districts.length})`), overview(districts)] : []),
    ...totals(latest),
    make("h3", "", `No longer ranked (${gone.length})`),
    gone.length === 0 ? make("p", "", "None.") : table(["#Best", "Ranked", "Event", "Why not now", "#Most reporters"], gone.map((e) => goneRow(board, e))),
    ...incidents,
    make("h3", "", `Announcements (${changes.length})`),
    changes.length === 0 ? make("p", "", "None.") : make("ul", "lines", ...changeLines(board, changes, [...latest.events, ...events, ...board.late])),
  );
  return { nodes: [sheet], ranking: district ? latest : undefined, timeline: { label: "Changes since", epochs, epoch, suffix: encoded && "=" + encoded } };
}

/**
 * @param {Board} board
 * @param {Ranking} ranking
 * @param {Change[]} changes
 */
function warnings(board, ranking, changes) {
  /**
   * @param {string} lead
   * @param {(Node | string)[]} items
   */
  const warning = (lead, items) => items.length > 0 && make("p", "warning", make("strong", "", lead + ": "), ...joined(items, "; "), ".");
  return [
    warning("The hubs went back to an older record", changes.filter((c) => c.type === "restore").map((c) => c.note ?? "")),
    warning(`${count(ranking.missing.length, "cloudlet")} missing, so events near them may rank too low or not at all`,
      (ranking.district ? ranking.missing : byUrgency(ranking.missing)).map((m) => `${cloudletName(m.id)} (${m.reason === "unreachable" ? "" : reason(m.reason) + ", "}${silence(board, m, ranking)})`)),
    warning("Still catching up, so more events may be reported late", present([arrears(board.backlog)])),
    warning("Many senders count as one, so events near these cloudlets may rank too low", board.limited.map((l) => `${cloudletName(l.id)} (${count(l.reports, "report")})`)),
    warning("As heavy as a ranked event, but not told apart", (ranking.unresolved ?? []).map((g) => make("span", "", groupName(g), ` (score ${g.score.toLocaleString()})`))),
  ];
}

/**
 * @param {Board} board
 * @param {LateEvent[]} all
 */
function late(board, all) {
  const unseen = all.filter((e) => !e.shown_live);
  if (unseen.length === 0) return [];
  const rows = unseen.map((e) => [
    clock(Date.parse(e.ends_at), board.now),
    make("div", "", name(board, e), ...e.samples.slice(0, 2).map((s) => make("p", "quote", "“", isolated(s.text), "”")),
      make("div", "photos", ...e.photos.map((p) => board.photos.tile(e, p.url)))),
    e.location ? position(e.location) : "unknown", e.score.toLocaleString(), e.reporters.toLocaleString(),
  ]);
  return [make("h3", "", `Reported late, and not dismissed (${rows.length})`), table(["As of", "Event", "Position", "#Score", "#Reporters"], rows)];
}

/**
 * @param {Board} board
 * @param {Ranking} ranking
 */
function lastKnown(board, { last_known: events = [] }) {
  const rows = events.map((e) => [
    clock(Date.parse(e.ends_at), board.now), String(e.rank), name(board, e), e.location ? position(e.location) : "unknown", e.reporters.toLocaleString(), e.missing.map(cloudletName).join(", "),
  ]);
  if (rows.length === 0) return [];
  return [make("h3", "", `Last known at missing cloudlets (${rows.length})`), table(["As of", "#Rank then", "Event", "Position", "#Reporters", "Missing"], rows)];
}

/** @param {Ranking} ranking */
function totals(ranking) {
  const kinds = totalsByWeight(ranking).map(([kind, t]) => make("span", "", isolated(kind), ` ${t.reports.toLocaleString()} (${unplaced(t).toLocaleString()})`, !!t.closed && `, ${t.closed.toLocaleString()} closed`));
  return kinds.length === 0 ? [] : [make("h3", "", "Reports by kind (and those in no ranked or closed event)"), make("p", "", ...joined(kinds, "; "), ".")];
}

/**
 * @param {Board} board
 * @param {Description & {id: string, disputed?: number, reporters?: number}} e
 */
function name(board, e) {
  const others = e.kinds?.slice(1) ?? [];
  return make("span", "", `${e.id} `, make("strong", "", eventLink(e.id, isolated(e.title))),
    ...present([!!e.place && !namesItsPlace(e) && make("span", "", ", near ", isolated(e.place)), others.length > 0 && isolated(`; also ${others.join(", ")}`)]),
    " ", disputes(e), ...waitingMarks(board, e.id));
}

/**
 * @param {Board} board
 * @param {RankedEvent} e
 * @param {Ranking} then
 * @param {Ranking} now
 * @param {Incident} [closed] its incident, if that is closed
 */
function row(board, e, then, now, closed) {
  const before = then.events.find((old) => old.id === e.id);
  // Counts from different cloudlets say nothing of growth.
  const alike = then.producers.map((p) => p.id).join() === now.producers.map((p) => p.id).join();
  return [
    String(e.rank), alike ? movement(e, then) : before?.rank !== e.rank && make("span", "moved", before ? `was ${before.rank}` : "was unranked"),
    make("span", "", name(board, e), chargeOf(closed)), e.location ? position(e.location) : "unknown", e.reporters.toLocaleString(),
    before && (alike ? (e.reporters - before.reporters).toLocaleString([], { signDisplay: "exceptZero" }) : `was ${before.reporters.toLocaleString()}`),
  ];
}

/**
 * @param {Board} board
 * @param {ShiftEvent} e
 */
function goneRow(board, e) {
  const span = [...new Set([e.first_epoch, e.last_epoch])].map((epoch) => clock(board.endOf(epoch), board.now)).join(" to ");
  return [String(e.best_rank), span, name(board, e), make("span", "", ...(e.why_not ? whyNot(e.why_not) : ["It is back."])), e.most_reporters.toLocaleString()];
}
