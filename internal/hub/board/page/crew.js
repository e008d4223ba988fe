// A crew's page, for a phone: its own scenes, and three things to report.

import { CrewNews, headOf, shareACall } from "./crewnews.js";
import { button, byId, isolated, joined, keyed, link, make, openDialog, present, refill, setText, toast } from "./dom.js";
import { chooser, sameTeam, sightOf, unplacedMark, withoutRepeats } from "./households.js";
import { Hub, Refusal, isFinal, onceOnly } from "./hub.js";
import { session } from "./session.js";
import { clock, count, messageOf, navigation, position } from "./words.js";

const tokenKey = "crest-token";
const pollMs = 4000;
const tryMs = 8000;
// A report is offered to each hub in turn for this long.
const patienceMs = 40_000;
const pauseMs = 500;

/** @type {Record<CrewReport, {label: string, effect?: string, done: string}>} */
const reports = {
  arrived: { label: "Arrived", done: "The commanders can see that you are there." },
  rescued: { label: "Rescued", effect: "Tick only those who are safe now. Their calls are closed.", done: "Recorded as rescued." },
  "nobody-found": { label: "Nobody found", effect: "The ticked calls stay open, and go back to the commanders.", done: "Handed back to the commanders." },
};

const noBoard = /** @type {import("./board.js").Board} */ ({});
const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) session[tokenKey] = given;
history.replaceState(null, "", location.pathname);
const hub = new Hub(session[tokenKey] ?? "");
/** The hubs' addresses, the one in use first. */
const addresses = ["."];
let [name, drawn, asked, heardAt] = ["", "", 0, 0];
const news = new CrewNews();
/** @type {{scene: Scene, text: string} | undefined} the note of a report that was refused */
let draft;
let redraw = () => {};

const leaveHub = () => addresses.push(...addresses.splice(0, 1));

function signOut() {
  delete session[tokenKey];
  location.replace(".");
}

async function renew() {
  const turn = ++asked;
  /** @type {(() => void) | undefined} shows the answer of a hub that is behind, if no other gives one */
  let showStale;
  for (let left = addresses.length, refusals = 0; left > 0 && turn === asked; left--) {
    try {
      /** @type {ScenesPage} */
      const page = await hub.get("/v1/scenes?households=1000", { hub: addresses[0], deadlineMs: tryMs });
      const { crew } = page;
      if (!crew) return location.replace(".");
      const { hubs, hub: self, provisional, fresh } = crew;
      if (addresses.length === 1 && !provisional) left += addresses.push(...Object.entries(hubs ?? {}).flatMap(([id, url]) => (id === self ? [] : [url]))) - 1;
      if (turn === asked && (fresh || provisional)) return show(page, crew);
      showStale = () => show(page, crew);
    } catch (error) {
      if (error instanceof Refusal && error.status === 401 && ++refusals === addresses.length) return signOut();
    }
    leaveHub();
  }
  if (turn === asked && showStale) showStale();
  else if (turn === asked) warn(`No hub can be reached. ${heardAt ? `This is from ${clock(heardAt, Date.now())}. ` : ""}Use the radio.`);
}

/** @param {string} text */
function warn(text) {
  setText("alarm", text);
  byId("alarm").hidden = !text;
}

/**
 * @param {ScenesPage} page
 * @param {CrewStatus} crew
 */
function show({ scenes, next, partial }, crew) {
  heardAt = Date.now();
  setText("crew", (name = document.title = crew.name));
  byId("drill").hidden = !crew.drill;
  warn(crew.provisional ? `This is only what ${crew.hub} can tell by itself.` : !crew.fresh || partial ? "This hub is behind, so this may be out of date." : "");
  byId("to-local").hidden = crew.fresh || location.pathname.includes("/local/");
  if (news.take(scenes) && navigator.userActivation.hasBeenActive) navigator.vibrate?.([300, 150, 300]);
  redraw = () => refill(byId("view"), present([
    ...news.gone.map(goneCard), ...scenes.map(sceneCard),
    scenes.length === 0 && make("p", "notice", "No scene is given to ", isolated(crew.name), " now."), !!next && make("p", "warning", "You have more scenes than these."),
  ]));
  const now = JSON.stringify(scenes);
  if (now !== drawn) redraw();
  drawn = now;
}

/** @param {Scene} s */
function readButton(s) {
  return button("I have read this", () => {
    news.read(s);
    redraw();
  });
}

/** @param {Scene} s */
function goneCard(s) {
  return keyed("gone " + s.id, make("section", "card call closed",
    make("h2", "", make("span", "mark", "No longer listed"), isolated(s.title)),
    make("p", "", "A commander may have closed it, or given it to another team. If people there still need help, say so by radio."),
    make("div", "actions", readButton(s))));
}

/** @param {Scene} s */
function sceneCard(s) {
  const others = [...new Set([...(s.teams ?? []), ...(s.nearby ?? []).map((n) => n.owner)])].filter((team) => !isOwn(team));
  const at = s.at_cloudlet ? null : s.location;
  return keyed(s.id, make("section", `card call ${s.report === "arrived" ? "acknowledged" : "open"}`,
    make("h2", "", isolated(s.title)),
    !!s.said?.text && make("p", "", make("span", "mark", "New"), make("strong", "", make("q", "", isolated(s.said.text)))),
    s.reasons.length > 0 && make("p", "why", s.reasons.join(" · ")),
    at ? make("p", "", `${position(at)} ± ${(s.precision_m ?? 0).toLocaleString()} m · `, navigation(noBoard, s)) : make("p", "", "No position is known."),
    !!s.sender_at && make("p", "", make("span", "mark", "Placed by its words"), `The sender was at ${position(s.sender_at)} · `, navigation(noBoard, { id: s.id, location: s.sender_at })),
    make("p", "facts",
      s.report === "arrived" && make("span", "mark ruled", "You have arrived"),
      s.report === "rescued" && make("span", "mark", "You reported a rescue. What is left here waits for a commander."),
      others.length > 0 && make("span", "mark", isolated(others.join(", ")), " may be here too")),
    make("ul", "lines", ...(s.households ?? []).map((c) => household(c, s))),
    news.hasNews(s) && make("div", "actions", readButton(s)),
    make("div", "actions", ...Object.entries(reports).map(([report, { label }]) => button(label, () => ask(s, /** @type {CrewReport} */ (report)))))));
}

/** @param {string} team */
const isOwn = (team) => !team || sameTeam(team, name);

/**
 * @param {Call} c
 * @param {Scene} s
 */
function household(c, s) {
  /** @param {string} at */
  const when = (at) => make("span", "when", clock(Date.parse(at), Date.now()));
  /** @param {CallPast} p */
  const ifNew = (p) => news.isNew(c, p) && make("span", "mark", "New");
  const later = withoutRepeats(c, s.households ?? []).history.toReversed().flatMap((p) => {
    const d = p.decision;
    if (d) return present([d.note, d.answer && `to the caller: ${d.answer}`]).map((words) => make("p", "", when(d.at), ifNew(p), make("strong", "", isolated(d.by), ": "), isolated(words)));
    return p.text && p.text !== c.text ? [make("p", "", when(p.received), ifNew(p), !!p.replaced && make("span", "mark", "Since corrected"), make("q", "", isolated(p.text)))] : [];
  });
  const dialled = c.contact?.match(/\+?\d[\d ().-]{5,}\d/)?.[0].replace(/[^+\d]/g, "");
  const facts = present([c.id, c.reporters > 1 && count(c.reporters, "sender"), !!c.contact && (dialled ? link("tel:" + dialled, isolated(c.contact)) : isolated(c.contact))]);
  return make("li", "",
    make("p", "", when(c.received), ifNew(headOf(c)), make("q", "", isolated(c.text || "The sender ticked that a life is in danger."))), ...later,
    make("p", "facts", !!s.unplaced?.includes(c.id) && unplacedMark(c, s.households ?? []), !isOwn(c.owner) && make("span", "mark ruled", isolated(c.owner), " has this call"), ...joined(facts, " · ")));
}

/**
 * @param {Scene} s
 * @param {CrewReport} report
 */
function ask(s, report) {
  const { label, effect } = reports[report];
  const { details, chosen, recount } = chooser((s.households ?? []).filter((c) => isOwn(c.owner)), { closes: report === "rescued", unplaced: s.unplaced });
  const [note, problem, confirm] = [make("input", ""), Object.assign(make("p", "error"), { role: "alert" }), make("button", "primary", label)];
  const form = make("form", "",
    Object.assign(make("h2", "", label, ": ", isolated(s.title)), { id: "question-title" }), !!effect && make("p", "hint", effect), !!effect && details,
    make("label", "", "Note (optional)", Object.assign(note, { name: "note", maxLength: 500, value: draft && shareACall(draft.scene, s) ? draft.text : "" })), problem, make("div", "actions", confirm, button("Cancel", () => dialog.close())));
  const dialog = openDialog("question", form);
  /** @type {Record<string, string>} by the request, so that a second try counts once */
  const keys = {};
  recount();
  form.onsubmit = async (submit) => {
    submit.preventDefault();
    if (confirm.disabled || (problem.textContent = chosen().length === 0 ? "Tick at least one call." : "")) return;
    const body = JSON.stringify({ report, note: note.value.trim(), calls: chosen().map((c) => ({ id: c.id, ...sightOf(c) })) });
    [confirm.disabled, confirm.textContent, draft] = [true, "Sending…", { scene: s, text: note.value }];
    // The page may be renewed before the answer comes.
    const givenUp = report === "arrived" ? [] : chosen().map((c) => c.id);
    for (const id of givenUp) news.givenUp.add(id);
    try {
      const { covered, spared, changed } = await send(s.id, body, (keys[body] ??= onceOnly()["Idempotency-Key"]));
      if (spared.length === 0) draft = undefined;
      for (const id of spared) news.givenUp.delete(id);
      toast(spared.length > 0 ? `${count(spared.length, "call")} had news, and stayed as before. Read the scene again. ` : reports[report].done + " ",
        report === "rescued" && changed < covered.length && "A caller has written something that no commander has read yet, so a commander will close that call.");
    } catch (error) {
      [confirm.disabled, confirm.textContent] = [false, label];
      for (const id of givenUp) news.givenUp.delete(id);
      redraw();
      if (!isFinal(error) && dialog.open) return (problem.textContent = "No hub answered, so it may not be recorded. Try again, or use the radio.");
      toast(error instanceof Refusal && error.status === 409 ? "Not recorded: this scene has news. Read it, and report again." : `Not recorded: ${messageOf(error)}`,
        !!note.value.trim() && " Your note is kept for your next try.");
    }
    dialog.close();
    renew();
  };
}

/**
 * @param {string} scene
 * @param {string} body
 * @param {string} key
 * @returns {Promise<Coverage>}
 */
async function send(scene, body, key) {
  for (const began = Date.now(); ; leaveHub()) {
    try {
      return await hub.get("/v1/scenes/" + encodeURIComponent(scene), { method: "POST", body, headers: { "Idempotency-Key": key }, hub: addresses[0], deadlineMs: tryMs });
    } catch (error) {
      if (isFinal(error) || Date.now() - began > patienceMs) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

byId("sign-out").onclick = signOut;
addEventListener("hashchange", () => location.reload());
if (!session[tokenKey]) signOut();
else for (; ; await new Promise((resolve) => setTimeout(resolve, pollMs))) await renew();
