// One decision on several calls: those of a scene, or of a list. Its question shows each household that it covers.

import { leftOut, mayHideUnread, withEarlier } from "./calls.js";
import { author } from "./decisions.js";
import { button, isolated, make, toast } from "./dom.js";
import { away, chooser, sameTeam, sightOf } from "./households.js";
import { Refusal } from "./hub.js";
import { ask, decide } from "./rule.js";
import { count, messageOf } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const onlyTicked = "It covers only the ticked calls, and leaves any that has news before you confirm.";

/**
 * @param {Board} board
 * @param {Call[]} listed
 */
export function decideOnAll(board, listed) {
  const waiting = listed.filter((call) => call.state !== "closed");
  return waiting.length > 1 && make("div", "actions",
    button(`Acknowledge these ${waiting.length}`, () => askAbout(board, waiting, "acknowledged")), button(`Close these ${waiting.length}`, () => askAbout(board, waiting, "closed")));
}

/**
 * Returns the buttons that decide on all the households of a scene.
 * @param {Board} board
 * @param {Scene} scene
 * @param {Call[]} households
 */
export function decideOnScene(board, scene, households) {
  return households.length < 2 ? [] : [
    scene.state === "open" && button("Acknowledge all", () => askAbout(board, households, "acknowledged", scene)),
    button("Close all", () => askAbout(board, households, "closed", scene)),
  ];
}

/**
 * @param {Board} board
 * @param {Call[]} calls
 * @param {"acknowledged" | "closed"} state
 * @param {Scene} [scene]
 */
function askAbout(board, calls, state, scene) {
  const closes = state === "closed";
  const { details, chosen, recount, insistOnReading } = chooser(calls, { closes, unplaced: scene?.unplaced, hasMore: (c) => (closes ? leftOut(c) > 0 : mayHideUnread(c)) });
  const form = closes ? { label: "Close the calls", fields: ["note?"] } : { label: "Acknowledge", fields: scene ? ["note?"] : ["owner?", "note?"] };
  // An owner is checked against the teams at each call's scene, but for those that the question has shown.
  ask(board, { ...form, effect: onlyTicked }, { id: scene?.id ?? location.hash, title: scene?.title, details }, async (answers) => {
    insistOnReading();
    return send(board, chosen(), { state, ...answers, ...(answers.owner && { despite: calls.map((c) => c.owner) }) }, [` ${state}. `], scene?.id);
  });
  recount();
}

/**
 * Asks who is to have a scene, and says first which teams are at its place already.
 * @param {Board} board
 * @param {string} id of the scene
 * @param {Call} [from] the row whose button was pressed. A possible plea is in no scene until then.
 */
export async function assignScene(board, id, from) {
  /** @type {Scene | undefined} */
  let scene;
  try {
    scene = await board.hub.get("/v1/scenes/" + encodeURIComponent(id));
  } catch (error) {
    if (!from || !(error instanceof Refusal && error.status === 404)) return toast(messageOf(error));
  }
  const listed = [...(from && !scene?.calls.includes(from.id) ? [from] : []), ...(scene?.households ?? [])];
  const calls = await Promise.all(listed.map((c) => (mayHideUnread(c) ? withEarlier(board, c) : c))).catch((error) => toast(messageOf(error)));
  if (!calls) return;
  const [owner = "", teams, nearby] = [scene?.owner, scene?.teams ?? (scene?.owner ? [scene.owner] : []), scene?.nearby?.filter((n) => n.owner) ?? []];
  const warning = [
    teams.length > 0 && `${teams.join(" and ")} ${teams.length > 1 ? "have" : "has"} this scene already. Another name takes it from them: tell them so.`,
    ...calls.filter(mayHideUnread).map((c) => `${c.id} has ${count(leftOut(c), "older message")}, which only its own page shows.`),
    ...nearby.map((n) => `${n.owner} has ${n.title ? `“${n.title}”` : "a scene in another district"}${away(n.distance_m)}, which may be the same place.`),
  ].filter(Boolean).join(" ");
  const { details, chosen, recount, insistOnReading } = chooser(calls, { unplaced: scene?.unplaced });
  const effect = "The owner stays with the scene, even if its callers write again. A crew's token of that name sees it. Leave it empty for nobody.";
  const [ticket, crews] = [calls.find((c) => c.ticket)?.ticket ?? "", scene?.crews ?? []];
  ask(board, { label: "Assign", effect, fields: ["owner?", "ticket?", "note?"] }, { id, title: scene?.title ?? id, warning, details, values: { owner, ticket } }, async (answers) => {
    insistOnReading();
    const decision = { ...answers, owner: answers.owner ?? "", ticket: (answers.ticket ?? "") === ticket ? undefined : (answers.ticket ?? ""), despite: [...teams, ...nearby.map((n) => n.owner)] };
    const isUnknown = !!answers.owner && crews.length > 0 && !crews.some((name) => sameTeam(name, answers.owner ?? ""));
    const deed = [" given to ", isolated(answers.owner ?? "nobody"), isUnknown ? ". No crew's token has that name, so tell them by radio. " : ". "];
    return send(board, chosen(), { ...decision, ...(answers.owner && { state: "acknowledged" }) }, deed, id);
  });
  const field = /** @type {HTMLInputElement} */ (document.querySelector("#question [name=owner]"));
  field.after(Object.assign(make("datalist", "", ...crews.map((name) => new Option(name))), { id: "crews" }));
  field.setAttribute("list", "crews");
  field.focus();
  recount();
}

/**
 * @param {Board} board
 * @param {Call[]} calls
 * @param {object} decision
 * @param {(Node | string)[]} deed what the message then says of them
 * @param {string} [scene]
 */
async function send(board, calls, decision, deed, scene) {
  if (calls.length === 0) throw new Error("Tick at least one call.");
  /** @type {Coverage} */
  const { covered, spared, undo, mirrored } = await board.hub
    .post(scene ? "/v1/scenes/" + encodeURIComponent(scene) : "/v1/calls", { by: author(board), ...decision, calls: calls.map((c) => ({ id: c.id, ...sightOf(c) })) }).finally(() => board.show());
  toast(calls.length === 1 ? `${covered[0]} is` : count(covered.length, "call"), ...deed, spared.length > 0 && `Left as before, because of news: ${spared.join(", ")}. `,
    unmirroredWords(mirrored), undoOfCalls(board, covered[0] ?? "", undo));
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
    toast(outcome?.changed ? `Undone for ${count(outcome.changed, "call")}. ` : "Undone. ", sparedWords(outcome?.left));
  }));
}

export const sparedWords = (left = 0) => (left > 0 ? `${count(left, "call")} had news, and stayed as before. ` : "");

/** @param {boolean | undefined} mirrored */
export const unmirroredWords = (mirrored) => mirrored === false && "The mirror lacks this decision, so it is on one disk only. ";
