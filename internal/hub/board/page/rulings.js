// The log of rulings.

import { card, eventLink, isolated, joined, keyed, list, make } from "./dom.js";
import { closeAgainButton, ruleButton, undoButton } from "./rule.js";
import { clock, cloudletName, deed } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

export const closings = ["resolve", "mark-false"];

/**
 * @param {Board} board
 * @returns {Promise<Shown>}
 */
export async function rulingsView(board) {
  const lines = rulingLines(board, await fetchRulings(board));
  const missing = board.latest?.missing.map((m) => cloudletName(m.id)) ?? [];
  return {
    nodes: [card("Rulings",
      missing.length > 0 && make("p", "warning", `The latest ranking lacks ${missing.join(", ")}.`),
      make("p", "hint", "A ruling wins over evidence, from the next ranking on. To rule on an event or mute a sender, open the event."),
      board.mayRuleAll && make("div", "actions", ruleButton(board, { action: "add-place" })),
      list(lines, "No rulings have been made."),
    )],
  };
}

/** @param {Board} board */
export async function fetchRulings(board) {
  /** @type {{rulings: Ruling[]}} */
  const { rulings } = await board.hub.get("/v1/rulings");
  return rulings;
}

/**
 * @param {Board} board
 * @param {Ruling[]} rulings oldest first
 * @param {Ruling[]} [all] that they may undo
 */
export function rulingLines(board, rulings, all = rulings) {
  const bySeq = new Map(all.map((r) => [r.seq, r]));
  /** @param {Ruling} r */
  const takeBack = (r) => {
    const event = reopenedBy(r, bySeq);
    return event ? closeAgainButton(board, r, event) : undoButton(board, r);
  };
  return rulings.toReversed().map((r) =>
    keyed(`ruling ${r.seq}`, make("li", r.undone || r.lapsed ? "ended" : "",
      make("span", "when", clock(Date.parse(r.at), board.now)),
      make("span", "grow", make("strong", "", `${r.seq}. `), isolated(r.by), " ", ...sentence(r), make("span", "hint", ` · ${state(board, r)}`)),
      !r.undone && !r.lapsed && takeBack(r),
    )),
  );
}

/**
 * Gives the event whose closing a ruling takes back, if it does.
 * @param {Ruling} ruling
 * @param {Map<number, Ruling>} bySeq
 */
function reopenedBy(ruling, bySeq) {
  let [first, isUndone] = [ruling, false];
  for (let earlier; (earlier = bySeq.get(first.undoes ?? 0)); ) [first, isUndone] = [earlier, !isUndone];
  return isUndone && closings.includes(first.action) ? first.events?.[0] : undefined;
}

/** @param {Ruling} ruling */
function sentence({ action, events = [], name, aliases = [], reporter, undoes, note }) {
  const words = [reporter, name, ...aliases].flatMap((text) => (text ? [" “", isolated(text), "”"] : []));
  const what = undoes ? [`undid ruling ${undoes}`] : [deed(action) + " ", ...joined(events.map((id) => eventLink(id)), ", "), ...words];
  return note ? [...what, " (", isolated(note), ")"] : what;
}

/**
 * @param {Board} board
 * @param {Ruling} ruling
 */
function state(board, { action, undone, lapsed, from_epoch }) {
  if (undone) return "undone";
  if (lapsed) return "lapsed: it no longer holds, or could not be carried out";
  if (action === "dismiss") return "in force";
  const waiting = from_epoch > (board.latest?.epoch ?? 0);
  return `${waiting ? "takes effect at" : "in force since"} ${clock(board.endOf(from_epoch), board.now)}`;
}
