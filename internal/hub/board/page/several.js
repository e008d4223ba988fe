// One decision on the listed calls. Its question shows each household that it covers.

import { author } from "./decisions.js";
import { button, isolated, make, toast } from "./dom.js";
import { ask, decide } from "./rule.js";
import { count } from "./words.js";

/** @typedef {import("./board.js").Board} Board */
/** @typedef {{call: Call, unseen: number}} Listed unseen counts the messages and decisions that the list leaves out */

/**
 * @param {Board} board
 * @param {Listed[]} listed
 */
export function decideOnAll(board, listed) {
  const waiting = listed.filter(({ call }) => call.state !== "closed");
  return waiting.length > 1 && make("div", "actions",
    button(`Acknowledge these ${waiting.length}`, () => askAbout(board, waiting, "acknowledged")), button(`Close these ${waiting.length}`, () => askAbout(board, waiting, "closed")));
}

/**
 * @param {Board} board
 * @param {Listed[]} listed
 * @param {"acknowledged" | "closed"} state
 */
function askAbout(board, listed, state) {
  const choices = listed.map(({ call, unseen }) => {
    const isRead = unseen === 0 || state !== "closed";
    return { call, box: Object.assign(make("input", ""), { type: "checkbox", checked: state !== "closed", disabled: !isRead }) };
  });
  const chosen = () => choices.filter(({ box }) => box.checked).map(({ call }) => call);
  const covers = Object.assign(make("p", "warning"), { role: "status" });
  const households = make("ul", "lines covered", ...choices.map(({ call, box }) => household(call, box)));
  const details = make("div", "", covers, households);
  // No household is closed unseen: each is ticked as it first comes into view.
  const unseen = new Set(choices.map(({ box }) => box).filter((box) => !box.checked && !box.disabled));
  const recount = () => {
    const frame = households.getBoundingClientRect();
    for (const box of unseen) {
      const { top, bottom } = box.getBoundingClientRect();
      if (top >= frame.top && bottom <= frame.bottom) box.checked = unseen.delete(box);
    }
    const senders = count(chosen().reduce((sum, c) => sum + c.reporters, 0), "sender");
    covers.textContent = `This covers ${count(chosen().length, "call")}, from ${senders}.${unseen.size > 0 ? ` Scroll to add ${unseen.size} more.` : ""}`;
  };
  details.onchange = households.onscroll = recount;
  const effect = "It covers only the ticked calls, and leaves any that has news before you confirm.";
  const form = state === "closed" ? { label: "Close the calls", effect, fields: ["note?"] } : { label: "Acknowledge", effect, fields: ["owner?", "note?"] };
  ask(board, form, { details }, async ({ owner, note }) => {
    if (chosen().length === 0) throw new Error("Tick at least one call.");
    /** @type {{covered: string[], spared: string[], undo: number, mirrored?: boolean}} */
    const { covered, spared, undo, mirrored } = await board.hub
      .post("/v1/calls", { by: author(board), state, owner, note, calls: chosen().map((c) => ({ id: c.id, ...sightOf(c) })) }).finally(() => board.show());
    toast(`${count(covered.length, "call")} ${state}. `, spared.length > 0 && `Left as before, because of news: ${spared.join(", ")}. `, unmirroredWords(mirrored), undoOfCalls(board, covered[0] ?? "", undo));
  });
  recount();
}

/**
 * @param {Call} c
 * @param {HTMLInputElement} box
 */
function household(c, box) {
  const later = c.history.filter((p) => p.text && p.text !== c.text).toReversed();
  const said = c.history.flatMap(({ decision: d }) => [d?.note, d?.answer].flatMap((words) => (words ? [`${d?.by}: ${words}`] : []))).toReversed();
  const decided = [c.owner && `Owner: ${c.owner}`, c.ticket && `Ticket: ${c.ticket}`, c.conflict && "Its decisions conflict", ...said];
  return make("li", "", make("label", "", box, make("span", "",
    make("strong", "", c.id), c.reporters > 1 && ` (${count(c.reporters, "sender")})`, " ", isolated(c.text), ...later.flatMap((p) => [" ", make("q", "", isolated(p.text))]),
    " ", make("span", "hint", isolated([c.place, c.contact, ...c.reasons].filter(Boolean).join(" · "))),
    ...decided.map((words) => !!words && make("span", "mark ruled", isolated(words))),
    box.disabled && make("span", "mark", "It has more than is shown here. Close it by itself."))));
}

/**
 * @param {Board} board
 * @param {string} id of the call that the decision was made on
 * @param {number} undo
 */
export function undoOfCalls(board, id, undo) {
  return button("Undo", () => decide(board, "Undo", async () => {
    /** @type {Call} */
    const { outcome } = await board.hub.post("/v1/calls/" + id, { by: author(board), undo }).finally(() => board.show());
    toast(`Undone for ${count(outcome?.changed ?? 0, "call")}. ${sparedWords(outcome?.left)}`);
  }));
}

export const sparedWords = (left = 0) => (left > 0 ? `${count(left, "call")} had news, and stayed as before. ` : "");

/**
 * Says what the author of a decision has seen of a call, and where.
 * @param {Call} c
 */
export const sightOf = (c) => ({ seen: c.version, seen_of: c.version_of ?? 0 });

/** @param {boolean | undefined} mirrored */
export const unmirroredWords = (mirrored) => mirrored === false && "The mirror lacks this decision, so it is on one disk only. ";
