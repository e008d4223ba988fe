// The open calls, a card for each address or building.

import { leftOut, past, row, saveButtons, unheard, whereOf } from "./calls.js";
import { fetchForPaper } from "./callspage.js";
import { button, card, isolated, joined, keyed, link, list, make, present } from "./dom.js";
import { away, isOnAll, withoutRepeats } from "./households.js";
import { Refusal } from "./hub.js";
import { assignScene, decideOnScene } from "./several.js";
import { pleasWarning } from "./tally.js";
import { clock, count, districtName, duration, navigation } from "./words.js";

export { assignScene };

/** @typedef {import("./board.js").Board} Board */

const pageSize = 50;
/** @type {Record<CrewReport, string>} */
const reports = { arrived: "On scene", rescued: "Rescued, says the crew", "nobody-found": "The crew found nobody" };

/**
 * @param {Board} board
 * @param {string} argument the ID of a scene or of one of its calls, or a list's filters and page as a query
 * @returns {Promise<Shown>}
 */
export async function scenesView(board, argument) {
  if (/^[SC]-/.test(argument)) return oneScene(board, argument);
  const asked = new URLSearchParams([...new URLSearchParams(argument)].filter(([name]) => ["show", "district", "owner", "after"].includes(name)));
  const filters = Object.fromEntries([...asked].filter(([name]) => name !== "after"));
  /** @param {Record<string, string>} change */
  const address = (change) => `#/scenes/${new URLSearchParams(Object.entries({ ...Object.fromEntries(asked), after: "", ...change }).filter(([, value]) => value))}`;
  /** @type {ScenesPage} */
  const page = await board.hub.get(`/v1/scenes?${asked}&limit=${pageSize}`);
  const [{ scenes, unowned, news }, district, owner] = [page.counts, asked.get("district"), asked.get("owner")];
  /** @type {[string, string][]} */
  const tabs = [["", `All ${scenes.toLocaleString()}`], ["unowned", `${unowned.toLocaleString()} that nobody has`], ["owned", `${(scenes - unowned).toLocaleString()} with a team`], ["news", `${news.toLocaleString()} with news`]];
  const heading = card(`Scenes${district ? ` in ${districtName(district)}` : ""}`,
    make("p", "tabs", ...tabs.map(([show, label]) => Object.assign(link(address({ show }), label), { ariaCurrent: (asked.get("show") ?? "") === show ? "true" : null })),
      !!district && link(address({ district: "" }), "Every district")),
    !!owner && make("p", "", "Only those of ", isolated(owner), ". ", link(address({ owner: "" }), "Show every team's")),
    !!page.partial && make("p", "warning", "Some open calls are in no scene here, since this node is still sorting them, or they are too many. ", link("#/calls", "The list of calls"), " has all that it knows."),
    pleasWarning(board.status?.calls),
    ...unheard(board, [], district),
  );
  heading.prepend(make("p", "hint corner", link("#/calls", "Search the calls"), saveButtons(board, { order: "urgent", ...filters })));
  return {
    calls: page.scenes.map(asPin),
    long: !!page.next,
    printed: page.next || asked.get("after") ? () => [heading, ...onPaper(board, filters, page)] : undefined,
    nodes: present([
      heading,
      page.scenes.length > 0 ? make("ol", "calls", ...page.scenes.map((s) => sceneCard(board, s))) : make("p", "notice", "There are no such scenes."),
      !!page.next && make("p", "", link(address({ after: page.next }), "More scenes ›")),
    ]),
  };
}

/**
 * Gives the cards of all a list's pages, or else those on show.
 * @param {Board} board
 * @param {Record<string, string>} filters
 * @param {ScenesPage} page
 */
function onPaper(board, filters, page) {
  const { items, isWhole } = fetchForPaper(board, "scenes", filters) ?? { items: page.scenes, isWhole: false };
  return present([
    !isWhole && make("p", "warning", `This print has only ${count(items.length, "scene")} of the list. Its CSV has the calls of all.`),
    make("ol", "calls", ...items.map((s) => sceneCard(board, s))),
  ]);
}

/**
 * Gives the map what it draws of a call.
 * @param {Scene} s
 */
const asPin = (s) => /** @type {Call} */ (/** @type {unknown} */ ({ ...s, text: s.title, calls: s.calls.length, flood: false }));

/**
 * @param {Board} board
 * @param {string} id
 * @returns {Promise<Shown>}
 */
async function oneScene(board, id) {
  /** @type {Scene | undefined} */
  const s = await board.hub.get("/v1/scenes/" + encodeURIComponent(id)).catch((error) => {
    if (!(error instanceof Refusal && error.status === 404)) throw error;
  });
  const call = "C-" + id.slice(2);
  if (!s) return { nodes: [make("p", "notice", "No call of this scene is open. ", link("#/calls/" + call, `Read ${call}`), ", or go to ", link("#/scenes", "the other scenes"), ".")] };
  const households = (s.households ?? []).toSorted((a, b) => Number(!!s.unread?.includes(b.id)) - Number(!!s.unread?.includes(a.id)));
  const nearby = (s.nearby ?? []).map(({ id, title = "", owner, distance_m: metres }) =>
    make("li", "", make("span", "grow", id ? link("#/scenes/" + id, isolated(title)) : "A scene in another district", away(metres)), owner ? make("span", "mark ruled", isolated(owner)) : make("span", "hint", "nobody has it")));
  return {
    hash: "#/scenes/" + s.id,
    calls: [asPin(s)],
    nodes: present([
      make("ol", "calls", sceneCard(board, s, households)),
      nearby.length > 0 && card("May be the same place", list(nearby, "")),
      make("h2", "", count(s.calls.length, "call"), households.length < s.calls.length && `, of which the ${households.length} gravest are here`),
      make("ol", "calls households", ...households.map((c) => row(board, withoutRepeats(c, households), leftOut(c), s))),
    ]),
  };
}

/**
 * @param {Board} board
 * @param {Scene} s
 * @param {Call[]} [households] on the scene's own page
 */
function sceneCard(board, s, households) {
  const [since, page] = [Date.parse(s.received), "#/scenes/" + s.id];
  const teamsNearby = [...new Set(s.nearby?.map((n) => n.owner).filter((team) => team && team !== s.owner))];
  const facts = present([
    link(page, count(s.calls.length, "call")), whereOf({ ...s, place: "" }), !s.at_cloudlet && navigation(board, s),
    !!s.district && link(`#/scenes/district=${encodeURIComponent(s.district)}`, districtName(s.district)), `since ${clock(since, board.now)}, ${duration(board.now - since)}`,
  ]);
  const onAll = households?.[0]?.history.filter((p) => isOnAll(p, households)) ?? [];
  const node = make("li", `card call scene ${s.owner && !s.news ? "acknowledged" : "open"}`,
    make("div", "grow",
      make("h3", "", make("span", "state", s.owner ? isolated(s.owner) : "Nobody has it"), link(page, isolated(s.title))),
      !households && !!s.text && !s.text.startsWith(s.title.replace(/…$/, "")) && s.text !== s.said?.text && make("p", "words", make("q", "", isolated(s.text))),
      !!s.said?.text && make("p", "words", make("span", "mark", "News"), make("strong", "", make("q", "", isolated(s.said.text)))),
      make("p", "why", `Urgency ${[s.urgency, s.reasons.join(" · ")].filter((part) => part !== "").join(": ")}`),
      make("p", "facts",
        !!s.teams && make("span", "mark silent", "Several teams: ", isolated(s.teams.join(", "))),
        !!s.report && make("span", s.report === "arrived" ? "mark ruled" : "mark", reports[s.report]),
        !!s.unread && make("span", "mark", `News in ${count(s.unread.length, "call")}`),
        teamsNearby.length > 0 && make("span", "mark", isolated(teamsNearby.join(", ")), " may be at this place"),
        ...joined(facts, " · ")),
      onAll.length > 0 && list(onAll.map((p) => past(board, p)), "")),
    board.mayRule && make("div", "actions",
      Object.assign(button("Assign", () => assignScene(board, s.id)), { className: s.owner ? "" : "primary" }),
      ...(households ? decideOnScene(board, s, households) : [])),
  );
  node.onpointerenter = () => board.map.highlight(s.id);
  node.onpointerleave = () => board.map.highlight("");
  return keyed(s.id, node);
}
