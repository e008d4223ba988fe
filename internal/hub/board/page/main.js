// Gets the token, and runs the board with it.

import { Board } from "./board.js";
import { setAuthor } from "./decisions.js";
import { byId, inputById } from "./dom.js";
import { session } from "./session.js";

const tokenKey = "crest-token";
// The window's name outlasts a reload in any browser.
const refusedName = "crest-refused";
/** @type {Board | undefined} */
let board;

// A change of token loads the page anew, so that nothing stays of what the last one could see.
/** @param {string | null} token */
function useToken(token) {
  setAuthor("");
  if (token) session[tokenKey] = token;
  else delete session[tokenKey];
  if (board) location.reload();
  else begin();
}

// A crew's token reads nothing but its scenes, which have a page of their own.
async function refused() {
  const isCrews = await board?.hub.get("/v1/scenes?limit=1").then((page) => !!page.crew, () => false);
  if (isCrews) return location.replace("crew.html");
  window.name = refusedName;
  useToken(null);
}

function begin() {
  const token = session[tokenKey];
  byId("sign-in").hidden = !!token;
  byId("board").hidden = !token;
  byId("refused").hidden = window.name !== refusedName;
  window.name = "";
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
