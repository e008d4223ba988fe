// @ts-check
// Gets the token, and runs the board with it.

import { Board } from "./board.js";
import { byId } from "./dom.js";
import { Hub } from "./hub.js";

const tokenKey = "crest-token";
let stop = () => {};

/** @param {string} token */
function start(token) {
  stop();
  const hub = new Hub(token);
  const board = new Board(hub);
  const ticker = setInterval(() => board.showHeader(), 1000);
  stop = () => {
    hub.close();
    clearInterval(ticker);
  };
  sessionStorage.setItem(tokenKey, token);
  showSignIn(false);
  hub.follow({
    status: (s) => board.status(s),
    ranking: (r) => board.ranking(r),
    lost: () => board.lost(),
    refused() {
      stop();
      board.clear();
      sessionStorage.removeItem(tokenKey);
      byId("refused").hidden = false;
      showSignIn(true);
    },
  });
}

/** @param {boolean} shown */
function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  byId("board").hidden = shown;
  if (shown) byId("token").focus();
}

// A token in the address is taken out of it, so that a wall screen does not show it.
function begin() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem(tokenKey);
  history.replaceState(null, "", location.pathname);
  if (token) start(token);
  else showSignIn(true);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (byId("token"));
  start(input.value.trim());
  input.value = "";
});
addEventListener("hashchange", begin);
begin();
