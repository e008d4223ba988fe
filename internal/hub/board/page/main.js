// Gets the token, and runs the board with it.

import { Board } from "./board.js";
import { setAuthor } from "./decisions.js";
import { byId, inputById } from "./dom.js";

const tokenKey = "crest-token";
const refusedKey = "crest-refused";
/** @type {Board | undefined} */
let board;

// A change of token loads the page anew, so that nothing stays of what the last one could see.
/** @param {string | null} token */
function useToken(token) {
  setAuthor("");
  if (token) sessionStorage.setItem(tokenKey, token);
  else sessionStorage.removeItem(tokenKey);
  if (board) location.reload();
  else begin();
}

function refused() {
  sessionStorage.setItem(refusedKey, "yes");
  useToken(null);
}

function begin() {
  const token = sessionStorage.getItem(tokenKey);
  byId("sign-in").hidden = !!token;
  byId("board").hidden = !token;
  byId("refused").hidden = !sessionStorage.getItem(refusedKey);
  sessionStorage.removeItem(refusedKey);
  if (token) board = new Board(token, refused);
  else byId("token").focus();
}

// A token in the address is taken out of it, so that a wall screen does not show it.
function route() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    history.replaceState(null, "", location.pathname);
    useToken(token);
  } else if (board) board.navigate();
  else begin();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(inputById("token").value.trim());
  inputById("token").value = "";
});
byId("sign-out").onclick = () => useToken(null);
history.scrollRestoration = "manual"; // the board scrolls once it has drawn the page
addEventListener("hashchange", route);
route();
