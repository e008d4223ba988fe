// Beyond the live ranking: a search of the known events, and a ranking on demand for a kind, an area or more events.

import { AreaTool } from "./area.js";
import { button, byId, card, eventLink, inputById, isolated, joined, link, list, make, offer, present } from "./dom.js";
import { Refusal, longDeadlineMs } from "./hub.js";
import { events } from "./ranking.js";
import { pleasWarning } from "./tally.js";
import { clock, count, coverage, deed, kindsOf, messageOf, namesItsPlace, whereabouts } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @type {{asked: string, ranking?: Ranking, error?: unknown} | undefined} what was last asked. A new epoch does not ask for a ranking again */
let last;
/** @type {AreaTool | undefined} */
let area;

/**
 * @param {Board} board
 * @param {string} asked the parameters of a search or of a ranking on demand
 * @returns {Promise<Shown>}
 */
export async function findView(board, asked) {
  const parameters = new URLSearchParams(asked);
  area ??= setUp(board);
  byId("find-ranking").hidden = !board.mayRuleAll;
  offer("find-kind", reportedKinds(board, parameters.get("kind") ?? "", inputById("find-kind").value));
  if (last?.asked !== asked || document.body.dataset.view !== "find") {
    for (const name of ["q", "kind", "bbox"]) inputById("find-" + name).value = parameters.get(name) ?? "";
    inputById("find-k").value = parameters.get("k") ?? inputById("find-k").value;
    area.show(inputById("find-bbox").value);
  }
  const isNew = last?.asked !== asked;
  if (isNew) last = { asked };
  if (!asked) return notice("status", board.mayRuleAll ? "Search the known events, or ask for the top events of a kind or an area." : "Search the known events by name or place.");
  if (parameters.has("q")) return found(board, await board.hub.get("/v1/search?" + parameters), parameters.get("q") ?? "");
  if (isNew && last) ask(board, last);
  if (last?.error) return notice("alert", `The last request failed: ${messageOf(last.error)} Press Rank to try again.`);
  return last?.ranking ? answer(board, last.ranking) : notice("status", "Asking the cloudlets…");
}

/**
 * @param {string} role
 * @param {string} words
 */
function notice(role, words) {
  return { nodes: [Object.assign(make("p", "notice", words), { role })] };
}

/**
 * @param {Board} board
 * @param {NonNullable<typeof last>} request
 */
async function ask(board, request) {
  try {
    request.ranking = await board.hub.get("/v1/rankings/latest?" + request.asked, { deadlineMs: longDeadlineMs });
  } catch (error) {
    // Without an answer from a hub, it is asked again when the board next draws, as it does once it has a hub.
    if (!(error instanceof Refusal) && last === request) {
      last = undefined;
      return;
    }
    request.error = error;
  }
  board.show();
}

/**
 * @param {Board} board
 * @param {Ranking} ranking
 * @returns {Shown}
 */
function answer(board, ranking) {
  const { kind, bbox, k } = ranking.query ?? { k: ranking.events.length };
  const title = present([`Top ${k}`, kind && `of kind ${kind}`, bbox && "in this area"]).join(" ");
  const fleeting = ranking.events.some((e) => e.id.startsWith("Q-"));
  const heading = card(title, make("p", "hint",
    `As of ${clock(Date.parse(ranking.ends_at), board.now)}. ${coverage(ranking)}. It does not renew itself: press Rank again.`,
    !bbox && " An event that is spread thinly over a district may show only when that area is ranked.",
    fleeting && " An event whose ID starts with Q is too small for the live ranking to know, and has no page.",
  ));
  if (ranking.epoch < (board.latest?.epoch ?? 0)) heading.append(make("p", "warning", "This list is older than the live ranking."));
  const bound = ranking.unresolved?.find((group) => group.guard === "unexamined");
  if (bound) {
    heading.append(make("p", "warning", `An event with a score under ${bound.score.toLocaleString()} may be missing from this list. To look closer, rank a smaller area.`));
  }
  return { nodes: [heading, events(board, ranking)], ranking, changes: [] };
}

/**
 * @param {Board} board
 * @param {{events: Found[], total: number}} reply
 * @param {string} words what was sought
 * @returns {Shown}
 */
function found(board, { events: some, total }, words) {
  const lines = some.map((e) => {
    const unranked = deed(e.closed) || (e.live ? "not ranked" : "faded");
    const standing = e.rank ? `number ${e.rank}` : unranked;
    const details = present([e.id, standing, !namesItsPlace(e) && whereabouts(e), e.by === "place" && "nearby"]);
    return make("li", "", make("div", "grow", make("h3", "", eventLink(e.id, isolated(e.title))), make("p", "facts", ...kindsOf(e), " ", ...joined(details, " · "))));
  });
  const asOf = board.latest && make("p", "hint", `As of ${clock(Date.parse(board.latest.ends_at), board.now)}.`);
  const title = total > some.length ? `The first ${some.length} of ${count(total, "known event")}` : count(total, "known event");
  const maySearchCalls = board.status?.holder.role !== "viewer";
  return { nodes: [card(title, asOf, list(lines, "The hubs know only the larger events. A ranking of the area also finds small ones."),
    maySearchCalls && make("p", "", "These are only events. ", link("#/calls/" + new URLSearchParams({ q: words }), "Search the calls for these words")), pleasWarning(board.status?.calls))] };
}

/**
 * Gives the kinds that people have reported, as the choices of a list.
 * @param {Board} board
 * @param {...string} more
 */
export function reportedKinds({ latest }, ...more) {
  const kinds = present([...more, ...Object.keys(latest?.totals ?? {}), ...(latest?.events ?? []).flatMap((e) => e.kinds ?? [])]);
  return new Map(kinds.sort().map((kind) => [kind, kind]));
}

/** @param {Board} board */
function setUp(board) {
  const tool = new AreaTool(board.map.leaflet);
  const [form, box] = [/** @type {HTMLFormElement} */ (byId("find-ranking")), inputById("find-bbox")];
  /** @param {string} chosen */
  const choose = (chosen) => {
    tool.show((box.value = chosen || box.value));
    draw.textContent = "Draw on the map";
    if (chosen) form.requestSubmit();
  };
  const draw = button("Draw on the map", () => {
    if (draw.textContent !== "Draw on the map") return tool.stop();
    tool.draw(choose);
    draw.textContent = "Drag across the map, or cancel";
  });
  byId("find-area").append(draw, button("Use the map's view", () => choose(tool.inView())), button("Anywhere", () => tool.show((box.value = ""))));
  box.oninput = () => tool.show(box.value);
  for (const each of byId("find").querySelectorAll("form")) each.onsubmit = (event) => submit(board, each, event);
  addEventListener("hashchange", () => {
    tool.stop();
    if (!location.hash.startsWith("#/find")) tool.show("");
  });
  return tool;
}

/**
 * @param {Board} board
 * @param {HTMLFormElement} form
 * @param {Event} event
 */
function submit(board, form, event) {
  event.preventDefault();
  const given = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value);
  const hash = "#/find/" + new URLSearchParams(given);
  last = undefined;
  if (location.hash === hash) board.show();
  else location.hash = hash;
}
