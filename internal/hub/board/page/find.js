// Beyond the live ranking: a search of the known events, and a ranking on demand for a kind, an area or more events.

import { AreaTool } from "./area.js";
import { button, byId, card, eventLink, inputById, isolated, joined, list, make, present } from "./dom.js";
import { events } from "./ranking.js";
import { clock, count, kindsOf, messageOf, namesItsPlace, whereabouts } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @type {{asked: string, shown?: Shown} | undefined} what was last asked, which a new epoch does not ask again */
let last;
/** @type {AreaTool | undefined} */
let area;

/**
 * @param {Board} board
 * @param {string} asked the parameters of a search or of a ranking on demand
 * @returns {Shown}
 */
export function findView(board, asked) {
  const parameters = new URLSearchParams(asked);
  area ??= setUp(board);
  byId("find-ranking").hidden = !board.mayRule;
  offerKinds(board, parameters.get("kind") ?? "");
  if (last?.asked !== asked || document.body.dataset.view !== "find") {
    for (const name of ["q", "kind", "bbox"]) inputById("find-" + name).value = parameters.get(name) ?? "";
    inputById("find-k").value = parameters.get("k") ?? inputById("find-k").value;
    area.show(inputById("find-bbox").value);
  }
  if (last?.asked !== asked) ask(board, asked, parameters);
  return last?.shown ?? { nodes: [Object.assign(make("p", "notice", parameters.has("q") ? "Searching…" : "Asking the cloudlets…"), { role: "status" })] };
}

/**
 * @param {Board} board
 * @param {string} asked
 * @param {URLSearchParams} parameters
 */
async function ask(board, asked, parameters) {
  const idle = board.mayRule ? "Search the known events, or ask for the top events of a kind or an area." : "Search the known events by name or place.";
  /** @type {NonNullable<typeof last>} */
  const mine = { asked, shown: asked ? undefined : { nodes: [make("p", "notice", idle)] } };
  last = mine;
  if (!asked) return;
  try {
    mine.shown = parameters.has("q") ? found(await board.hub.get("/v1/search?" + parameters)) : answer(board, await board.hub.get("/v1/rankings/latest?" + parameters));
  } catch (error) {
    mine.shown = { nodes: [Object.assign(make("p", "notice", messageOf(error)), { role: "alert" })] };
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
    `As of ${clock(Date.parse(ranking.ends_at), board.now)}. It does not renew itself: press Rank again.`,
    !bbox && " An event that is spread thinly over a district may show only when that area is ranked.",
    fleeting && " An event whose ID starts with Q is too small for the live ranking to know, and has no page.",
  ));
  const bound = ranking.unresolved?.find((group) => group.guard === "unexamined");
  if (bound) {
    heading.append(make("p", "warning", `An event with a score under ${bound.score.toLocaleString()} may be missing from this list. To look closer, rank a smaller area.`));
  }
  return { nodes: [heading, events(board, ranking)], ranking, changes: [] };
}

/**
 * @param {{events: Found[], total: number}} reply
 * @returns {Shown}
 */
function found({ events: some, total }) {
  const lines = some.map((e) => {
    const standing = e.rank ? `number ${e.rank}` : e.live ? "not ranked" : "faded";
    const details = present([e.id, standing, !namesItsPlace(e) && whereabouts(e), e.by === "place" && "nearby"]);
    return make("li", "", make("div", "grow", make("h3", "", eventLink(e.id, isolated(e.title))), make("p", "facts", ...kindsOf(e), " ", ...joined(details, " · "))));
  });
  const title = total > some.length ? `The first ${some.length} of ${count(total, "known event")}` : count(total, "known event");
  return { nodes: [card(title, list(lines, "The hubs know only the larger events. A ranking of the area also finds small ones."))] };
}

/**
 * Lists the kinds that people have reported. It leaves an unchanged list alone, since it may be open.
 * @param {Board} board
 * @param {string} asked
 */
function offerKinds({ latest }, asked) {
  const picker = inputById("find-kind");
  const chosen = picker.value;
  const kinds = [...new Set(present([asked, chosen, ...Object.keys(latest?.totals ?? {}), ...(latest?.events ?? []).flatMap((e) => e.kinds ?? [])]))].sort();
  if (picker.dataset.kinds === String(kinds)) return;
  picker.dataset.kinds = String(kinds);
  picker.replaceChildren(new Option("any", ""), ...kinds.map((kind) => new Option(kind)));
  picker.value = chosen;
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
