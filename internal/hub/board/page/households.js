// The list in a question that says which households a decision covers.

import { isolated, make } from "./dom.js";
import { Sight, frameOf } from "./sight.js";
import { count } from "./words.js";

/**
 * Says what the author of a decision has seen of a call, and where.
 * @param {Call} c
 */
export const sightOf = (c) => ({ seen: c.version, seen_of: c.version_of ?? 0 });

/**
 * Ignores capitals and spaces, as the hubs do.
 * @param {string} a
 * @param {string} b
 */
export const sameTeam = (a, b) => a.replaceAll(" ", "").toLowerCase() === b.replaceAll(" ", "").toLowerCase();

/** @param {number | undefined} metres */
export const away = (metres) => (metres ? `, ${metres < 1000 ? `${metres} m` : `${Math.round(metres / 1000)} km`} away` : "");

/**
 * Says whose household a call without a place may be of.
 * @param {Call} c
 * @param {Call[]} households
 */
export function unplacedMark(c, households) {
  const kin = households.filter((other) => c.same_sender?.includes(other.id) || other.same_sender?.includes(c.id) || c.follows === other.id);
  return make("span", "mark", `It gives no place, and may be elsewhere. The same device ${kin.length > 0 ? "sent " + kin.map(({ id }) => id).join(" and ") : "called about this one"}.`);
}

/**
 * Leaves out of a row the messages that another of its scene shows as its own.
 * @param {Call} c
 * @param {Call[]} households
 */
export function withoutRepeats(c, households) {
  /** @param {CallPast} p */
  const isShownBeside = (p) => households.some((other) => other.history.some((own) => !own.filed_elsewhere && own.producer === p.producer && own.seq === p.seq && own.text === p.text));
  return { ...c, history: c.history.filter((p) => !p.filed_elsewhere || !isShownBeside(p)) };
}

/**
 * Reports whether a note or a crew's report is on each of a scene's households, so that the scene's own card shows it.
 * @param {CallPast} p
 * @param {Call[]} households
 */
export function isOnAll({ decision: d }, households) {
  /** @param {CallPast} other */
  const isSame = ({ decision: other }) => !!d && other?.at === d.at && other.by === d.by && other.note === d.note && other.report === d.report;
  return !!(d?.note || d?.report) && !d.answer && households.length > 1 && households.every((c) => c.history.some(isSame));
}

/**
 * Returns the list, and the calls that are ticked in it. Call recount once it is on the screen, and insistOnReading before a commander's decision is sent.
 * @param {Call[]} calls
 * @param {{closes?: boolean, unplaced?: string[], hasMore?: (c: Call) => boolean}} options hasMore says whether a row leaves out too much of its history to be ticked
 */
export function chooser(calls, { closes = false, unplaced = [], hasMore = () => false }) {
  const choices = calls.map((call) => {
    const box = Object.assign(make("input", ""), { type: "checkbox", checked: !closes && !hasMore(call), disabled: hasMore(call) });
    const words = wordsOf(withoutRepeats(call, calls), unplaced.includes(call.id) && unplacedMark(call, calls), box.disabled);
    return { call, box, words, sight: new Sight(words) };
  });
  const chosen = () => choices.filter(({ box }) => box.checked).map(({ call }) => call);
  const covers = Object.assign(make("p", closes ? "warning" : ""), { role: "status" });
  const households = make("ul", "lines covered", ...choices.map(({ box, words }) => make("li", "", make("label", "", box, words))));
  const details = make("div", "", covers, households);
  // No household is closed unseen: each is ticked once all of it has been in view. One that may be elsewhere is ticked only by hand.
  const unseen = new Set(choices.filter(({ call, box }) => closes && !box.disabled && !unplaced.includes(call.id)));
  const recount = () => {
    const frame = frameOf(households);
    for (const { sight } of choices) sight.take(frame);
    for (const choice of unseen) if (choice.sight.isWhole) choice.box.checked = unseen.delete(choice);
    Object.assign(households.closest("dialog") ?? {}, { onscroll: recount });
    const senders = count(chosen().reduce((sum, c) => sum + c.reporters, 0), "sender");
    covers.textContent = `This covers ${count(chosen().length, "call")}, from ${senders}.${unseen.size > 0 ? ` Scroll to add ${unseen.size} more.` : ""}`;
  };
  // A commander's decision counts an open call's messages as read.
  const insistOnReading = () => {
    recount();
    const unread = choices.filter(({ call, box, sight }) => box.checked && call.state === "open" && !sight.isWhole);
    if (!unread[0]) return;
    unread[0].sight.scrollToRest(households);
    throw new Error(`${count(unread.length, "call")} had not been on the screen. Read on, and then confirm again.`);
  };
  details.onchange = households.onscroll = recount;
  return { details, chosen, recount, insistOnReading };
}

/**
 * @param {Call} c
 * @param {HTMLElement | false} unplaced
 * @param {boolean} hasMore
 */
function wordsOf(c, unplaced, hasMore) {
  const later = c.history.filter((p) => p.text && p.text !== c.text).toReversed();
  const said = c.history.flatMap(({ decision: d }) => [d?.note, d?.answer].flatMap((words) => (words ? [`${d?.by}: ${words}`] : []))).toReversed();
  const decided = [c.owner && `Owner: ${c.owner}`, c.ticket && `Ticket: ${c.ticket}`, c.conflict && "Its decisions conflict", ...said];
  return make("span", "",
    make("strong", "", c.id), c.reporters > 1 && ` (${count(c.reporters, "sender")})`, " ", isolated(c.text), ...later.flatMap((p) => [" ", make("q", "", isolated(p.text))]),
    " ", make("span", "hint", isolated([c.place, c.contact, ...c.reasons].filter(Boolean).join(" · "))), " ",
    ...decided.map((words) => !!words && make("span", "mark ruled", isolated(words))),
    unplaced,
    hasMore && make("span", "mark", "It has more than is shown here. Decide on it by itself."));
}
