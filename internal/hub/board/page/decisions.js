// Sending a commander's decisions, so that each is recorded once or not at all, and the commander learns which.

import { isFinal, onceOnly } from "./hub.js";
import { session } from "./session.js";

/** @typedef {import("./board.js").Board} Board */

const authorKey = "crest-author";
// The holder of the token in the hubs' settings, which is nobody's own.
const sharedToken = "settings";
// A ruling that no hub has taken by then is refused, however long it lay in a frozen hub's queue.
const expiryMs = 6000;
const tryMs = 2500;
const pauseMs = 250;

/** @param {Board} board */
export function tokenIsShared(board) {
  return board.status?.holder.name === sharedToken;
}

/** @param {Board} board */
export function author(board) {
  return (tokenIsShared(board) ? session[authorKey] : board.status?.holder.name) ?? "";
}

/** @param {string} name who uses the shared token, or "" for nobody */
export function setAuthor(name) {
  session[authorKey] = name;
}

/**
 * Sends a ruling until a hub says what became of it. Once it has expired, sending it again only asks that.
 * @param {Board} board
 * @param {RulingRequest} request
 * @param {AbortSignal} [cancelled] after which the ruling is not offered again
 * @returns {Promise<Ruling>}
 */
export async function sendRuling(board, request, cancelled) {
  const expires = board.now + expiryMs;
  const body = JSON.stringify({ ...request, by: author(board), expires: new Date(expires) });
  const headers = onceOnly();
  for (;;) {
    try {
      const response = await board.hub.fetch("/v1/rulings", { method: "POST", body, headers, deadlineMs: tryMs });
      return await response.json();
    } catch (error) {
      if (isFinal(error)) throw error;
    }
    do await new Promise((resolve) => setTimeout(resolve, pauseMs));
    while (cancelled?.aborted && board.now < expires + pauseMs);
  }
}
