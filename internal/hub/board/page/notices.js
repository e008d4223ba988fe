// The notices that stand on the cloudlets' forms.

import { author } from "./decisions.js";
import { button, card, isolated, link, list, make, toast } from "./dom.js";
import { ask, decide } from "./rule.js";
import { clock, count, districtName } from "./words.js";

/** @typedef {import("./board.js").Board} Board */
/** @typedef {{text: string, translations?: Record<string, string>, until: string, sites: string[], by: string, at: string}} Notice */

const mostNamed = 20;

/**
 * @param {Board} board
 * @returns {Promise<Shown>}
 */
export async function noticesView(board) {
  /** @type {{notices: Notice[]}} */
  const { notices } = await board.hub.get("/v1/notices");
  return {
    nodes: [card("Notices to citizens",
      make("p", "hint", "Anyone who opens a cloudlet's form reads its notice. A cloudlet that is cut off gets it once its link is back. ", link("#/calls", "Back to the calls")),
      make("div", "actions", Object.assign(button("Post a notice", () => askForNotice(board)), { className: "primary" })),
      list(notices.map((notice) => row(board, notice)), "No notice stands."))],
  };
}

/**
 * @param {Board} board
 * @param {object} notice
 * @returns {Promise<Notice>}
 */
const post = (board, notice) => board.hub.post("/v1/notices", { by: author(board), ...notice }).finally(() => board.show());

/**
 * @param {Board} board
 * @param {Notice} notice
 */
function row(board, { text, translations = {}, until, sites, by, at }) {
  const where = sites.length > mostNamed ? count(sites.length, "cloudlet") : sites.join(", ");
  return make("li", "",
    make("span", "grow", ...[text, ...Object.values(translations)].map((words) => make("p", "", make("q", "", isolated(words)))),
      make("span", "hint", `At ${where}, until ${clock(Date.parse(until), board.now)}, by `, isolated(by))),
    button("Take down", () => decide(board, "Take down", () => post(board, { text: "", sites, replaces: at }).then(() => toast("The notice is taken down.")))));
}

/** @param {Board} board */
function askForNotice(board) {
  const form = { label: "Post", effect: "It replaces the notice that those cloudlets have. A reader whose language has no text gets the first.", fields: ["sites", "notice", "es?", "fr?", "ht?", "vi?", "hours"] };
  ask(board, form, { values: { hours: "24" } }, async ({ sites = "", notice: text, hours, ...translations }) => {
    if (!(Number(hours) > 0)) throw new Error("Give the hours as a number.");
    const posted = await post(board, { text, translations, hours: Number(hours), ...(await addressees(board, sites)) });
    toast(`The notice is recorded for ${count(posted.sites.length, "cloudlet")}.`);
  });
}

/**
 * @param {Board} board
 * @param {string} typed
 */
async function addressees(board, typed) {
  if (typed.toLowerCase() === "all") return { all: true };
  /** @type {{districts: {id: string, name: string}[]}} */
  const { districts } = await board.hub.get("/v1/districts");
  const isTyped = (/** @type {string} */ known) => known.toLowerCase() === typed.toLowerCase();
  const named = districts.filter(({ id, name }) => isTyped(name) || isTyped(districtName(id)));
  const district = districts.find(({ id }) => id === typed) ?? (named.length > 0 ? named[0] : districts.find(({ id }) => isTyped(id)));
  if (named.length > 1 && district?.id !== typed) throw new Error(`${count(named.length, "district")} have that name. Give one of their IDs: ${named.map(({ id }) => id).join(", ")}.`);
  return district ? { district: district.id } : { sites: typed.split(/[\s,]+/).filter(Boolean) };
}
