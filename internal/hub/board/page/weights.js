// Which weights the ranking has, and the one action that changes them.

import { author } from "./decisions.js";
import { byId, setText, toast } from "./dom.js";
import { ask } from "./rule.js";
import { clock } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @type {Record<string, string>} */
const names = { equal: "all kinds alike", "lives-first": "lives first", custom: "from the rules file" };
const changes = {
  "lives-first": { label: "Put lives first", effect: "On every board, a report of people trapped or hurt counts five times, one of a fire or a like danger three times, and one of a flood twice." },
  equal: { label: "Weigh all kinds alike", effect: "On every board, each reporter counts the same, whatever the trouble." },
};

/** @param {Pulse} status */
export const weightsInWords = ({ weights, next_weights: next }) => `Weights: ${names[weights]}${next ? `, soon ${names[next]}` : ""}`;

/**
 * @param {Board} board
 * @param {boolean} isPast whether the ranking on show may have had other weights
 */
export function showWeights(board, isPast) {
  const { status } = board;
  const control = /** @type {HTMLButtonElement} */ (byId("weights"));
  control.hidden = !status || isPast;
  if (!status) return;
  const newest = status.next_weights ?? status.weights;
  const weights = newest === "equal" ? "lives-first" : "equal";
  setText("weights", weightsInWords(status));
  control.disabled = !board.mayRuleAll || status.role === "provisional" || newest === "custom";
  control.onclick = () => ask(board, changes[weights], {}, async () => {
    /** @type {{from_epoch: number}} */
    const { from_epoch: epoch } = await board.hub.post("/v1/weights", { weights, by: author(board) });
    toast(`The ranking of ${clock(board.endOf(epoch), board.now)} is the first with these weights.`);
  });
}
