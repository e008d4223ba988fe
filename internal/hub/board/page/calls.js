// The life-safety calls: a row for each household.

import { showAlbum } from "./album.js";
import { AreaTool } from "./area.js";
import { fetchCalls, fetchForPaper } from "./callspage.js";
import { author } from "./decisions.js";
import { button, card, eventLink, isolated, joined, keyed, link, list, make, present, toast } from "./dom.js";
import { Refusal } from "./hub.js";
import { isOnAll, sightOf, unplacedMark } from "./households.js";
import { noticesView } from "./notices.js";
import { ask, decide, ruleButton } from "./rule.js";
import { assignScene, decideOnAll, sparedWords, undoOfCalls, unmirroredWords } from "./several.js";
import { showFilters } from "./sift.js";
import { cloudletsAway, pleasWarning, possiblePleas } from "./tally.js";
import { clock, cloudletName, count, districtName, duration, messageOf, navigation, position } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const mostNamed = 12;
// A row has the unread ones among so many of a household's last messages.
const mostUnreadShown = 50;
const filterNames = ["q", "kind", "event", "district", "bbox"];
const labels = { open: "Open", acknowledged: "Acknowledged", closed: "Closed" };
const reports = { arrived: "Arrival reported", rescued: "Rescue reported", "nobody-found": "Nobody found, as reported" };
const words = { "all-clear": "All-clear", "taken-back": "Taken back", corrected: "Corrected", "follow-up": "Added" };

/**
 * @param {Board} board
 * @param {string} argument a call's ID, or a list's states, filters, order and page as a query
 * @returns {Promise<Shown>}
 */
export async function callsView(board, argument) {
  if (argument.startsWith("C-")) return oneCall(board, argument);
  if (argument.startsWith("S-")) { // A pin on the map leads here.
    location.replace("#/scenes/" + argument);
    return { nodes: [] };
  }
  if (argument === "notices") return noticesView(board);
  const asked = new URLSearchParams(argument);
  const filters = Object.fromEntries([...asked].filter(([name]) => filterNames.includes(name)));
  const [{ bbox }, isNarrowed] = [filters, Object.keys(filters).length > 0];
  const ofDoubts = filters.kind === "doubtful";
  const query = { state: asked.get("state") || (ofDoubts ? "open" : "open,acknowledged"), ...filters, order: asked.get("order") || "urgent" };
  /** @param {Record<string, string>} change */
  const address = (change) => `#/calls/${new URLSearchParams(Object.entries({ ...Object.fromEntries(asked), after: "", ...change }).filter(([, value]) => value))}`;
  /**
   * @param {string} label
   * @param {string} name
   * @param {string} value
   */
  const tab = (label, name, value) => Object.assign(link(address({ [name]: value }), label), { ariaCurrent: (asked.get(name) ?? "") === value ? "true" : null });
  /** @type {CallsPage} */
  const page = await fetchCalls(board, new URLSearchParams({ ...query, after: asked.get("after") ?? "" }), isNarrowed).catch((error) => {
    if (error instanceof Refusal && error.status === 400 && asked.get("after")) location.replace(address({})); // that page is too old to find
    showFilters(board, asked, [], address);
    throw error;
  });
  showFilters(board, asked, page.calls, address);
  const { open, flood, acknowledged, closed, unfetched = 0 } = page.counts;
  /** @type {[string, string][]} */
  const tabs = [["", "All not closed"], ["open", `${open.toLocaleString()} open`], ["acknowledged", `${acknowledged.toLocaleString()} acknowledged`], ["closed", closed === undefined ? "Closed" : `${closed.toLocaleString()} closed`]];
  const heading = card(ofDoubts ? "Possible pleas" : "Life-safety calls",
    ofDoubts && make("p", "hint", "These messages made no call, and their senders have not said whether a life is in danger. The likeliest pleas are first. One that you acknowledge, assign or answer moves to the calls."),
    !ofDoubts && make("p", "tabs", ...tabs.map(([to, label]) => tab(label, "state", to))),
    !ofDoubts && make("p", "tabs", tab("Most urgent first", "order", ""), tab("Newest first", "order", "newest"), tab("Longest waiting first", "order", "oldest"),
      board.mayRule && make("span", "hint", !!bbox && "Only one area is listed. The counts are of all. ", !!bbox && link(address({ bbox: "" }), "Anywhere"),
        Object.assign(button("Only the map's view", () => (location.hash = address({ bbox: new AreaTool(board.map.leaflet).inView() }))), { className: "plain" }))),
    isNarrowed && make("p", "", `${count(page.calls.length, ofDoubts ? "message" : "call")} found${filters.district ? ` in ${districtName(filters.district)}` : ""}${page.next ? " so far" : ""}. `, link("#/calls", "Show all calls")),
    isNarrowed && board.mayRule && decideOnAll(board, page.calls),
    !!page.next && make("p", "hint", "This long list holds still while you use it. ", Object.assign(button("Renew it now", () => board.show()), { className: "plain" })),
    !!page.counts.partial && make("p", "notice", board.provisional ? "Some calls are not here yet, since this node is still reading them." : "Only recent calls are here while this hub sorts the earlier ones. Until then, none can be acknowledged or closed."),
    flood > 0 && make("p", "hint", `${flood.toLocaleString()} of the open ones come from a device that is muted or calls far more often than one person would. They are listed last.`),
    pleasWarning(page.counts, filters.kind),
    unfetched > 0 && ofDoubts && make("p", "hint", `Still at the cloudlets: ${possiblePleas(unfetched)}. The texts come as you work through this list, once their cloudlets can be reached.`),
    unfetched > 0 && !ofDoubts && !!filters.q && make("p", "warning", `This search leaves out the texts that are still at the cloudlets: ${possiblePleas(unfetched)}. `, link(address({ kind: "doubtful" }), "Fetch and search them")),
    ...unheard(board, page.waiting, filters.district),
  );
  heading.prepend(make("p", "hint corner", board.mayRule && !board.provisional && link("#/calls/notices", "Notices to citizens"), saveButtons(board, query)));
  return {
    calls: page.calls,
    long: !!page.next,
    printed: page.next || asked.get("after") ? () => [heading, ...onPaper(board, query, page)] : undefined,
    nodes: present([
      heading,
      page.calls.length > 0 ? make("ol", "calls", ...page.calls.map((c) => row(board, c, leftOut(c)))) : make("p", "notice", page.next ? "There are none among these. Look further on." : "There are no such calls."),
      !!page.next && make("p", "", link(address({ after: page.next }), "More calls ›")),
    ]),
  };
}

/**
 * Gives the rows of all a list's pages, or else those on show.
 * @param {Board} board
 * @param {Record<string, string>} query
 * @param {CallsPage} page
 */
function onPaper(board, query, page) {
  const { items: calls, isWhole } = fetchForPaper(board, "calls", query) ?? { items: page.calls, isWhole: false };
  return present([
    !isWhole && make("p", "warning", `This print has only ${count(calls.length, "call")} of the list. Its CSV has them all.`),
    make("ol", "calls", ...calls.map((c) => row(board, c, leftOut(c)))),
  ]);
}

/**
 * @param {Board} board
 * @param {string} argument an ID, and after "=" the version that its history starts from
 * @returns {Promise<Shown>}
 */
async function oneCall(board, argument) {
  const [id = "", through = "0"] = argument.split("=");
  /** @type {Call} */
  const c = await board.hub.get(`/v1/calls/${encodeURIComponent(id)}?through=${Number(through)}`);
  const older = Math.min(Number(through) || c.version, c.version) - c.history.length;
  const [hasOlder, hasNewer] = [older > (c.moved ?? 0), older + c.history.length < c.version];
  const head = row(board, { ...c, history: [] }, 0);
  if (hasNewer) head.querySelector(".actions")?.remove(); // A decision would count those as read.
  const pages = present([hasNewer && link("#/calls/" + id, "‹ Newest"), hasOlder && link(`#/calls/${id}=${older}`, "Older ›")]);
  return {
    calls: [c],
    nodes: [
      make("ol", "calls", head),
      card("Messages and decisions", list(c.history.map((p) => past(board, p)), ""), pages.length > 0 && make("p", "", ...joined(pages, " · "))),
    ],
  };
}

/**
 * Says where calls may be that the board lacks.
 * @param {Board} board
 * @param {CallsPage["waiting"]} waiting
 * @param {string | null} [district] that the list is of. Its cloudlets are named first, or else the reader's own.
 */
export function unheard(board, waiting, district) {
  const districts = district ? [district] : board.status?.holder.districts;
  /** @param {string[]} names */
  const some = (names) => names.slice(0, mostNamed).join(", ") + (names.length > mostNamed ? `, and ${names.length - mostNamed} more` : "");
  const own = new Set(board.geography.cloudlets.filter((c) => districts?.includes(c.district ?? "")).map((c) => c.name));
  const away = cloudletsAway(board).sort((a, b) => Number(own.has(b)) - Number(own.has(a)));
  return [
    waiting.length > 0 && make("p", "warning", make("strong", "", `${count(waiting.reduce((sum, w) => sum + w.count, 0), "call")} waiting for a full link: `),
      some(waiting.map((w) => `${w.count.toLocaleString()} at ${cloudletName(w.producer)}`)), ". Each sender's first call goes first."),
    away.length > 0 && make("p", "warning", `Calls cannot arrive from ${some(away.map(cloudletName))}. They will once the link is back.`,
      !board.unlinked && " This may be out of date: the leading hub has not said how the links stand."),
  ];
}

/**
 * Counts the messages and decisions that a list leaves out. The call that heads the row is shown either way, and need not be the oldest.
 * @param {Call} c
 */
export const leftOut = (c) => Math.max(c.version - (c.moved ?? 0) - c.history.length - (c.history.some((p) => isHead(p, c)) ? 0 : 1), 0);

/**
 * Reports whether a row may leave out messages that no commander has read.
 * @param {Call} c
 */
export const mayHideUnread = (c) => c.state === "open" && leftOut(c) > 0 && (c.crowd || c.flood || c.reporters > 1 || c.history.length >= mostUnreadShown);

/**
 * Adds one more page of its history to a row.
 * @param {Board} board
 * @param {Call} c
 */
export async function withEarlier(board, c) {
  /** @type {Call} */
  const { history } = await board.hub.get(`/v1/calls/${c.id}?through=${c.version - c.history.length}`);
  return { ...c, history: [...c.history, ...history] };
}

/**
 * @param {Board} board
 * @param {Call} c
 * @param {number} earlier how much of its history the page does not show
 * @param {Scene} [scene] that the page is about
 */
export function row(board, c, earlier, scene) {
  const head = c.history.findLast((p) => headsRow(p, c));
  const above = c.conflict ? [] : c.history.filter((p) => isOnAll(p, scene?.households ?? []));
  const others = c.history.filter((p) => (p.says && p !== head) || (p.decision && (c.conflict || saysMore(p.decision)) && !above.includes(p)));
  const notesAbove = above.filter((p) => p.decision?.note).length;
  const sameDevice = [...new Set([c.follows ?? [], c.same_sender ?? []].flat())].filter((id) => !scene?.calls.includes(id));
  const facts = present([
    link("#/calls/" + c.id, c.id), whereOf(c), !c.at_cloudlet && navigation(board, c), `${clock(Date.parse(c.received), board.now)}, ${duration(board.now - Date.parse(c.received))} ago`,
    c.calls > 1 && link("#/calls/" + c.id, `${count(c.calls, "call")} from ${count(c.reporters, "sender")}`),
    !scene && c.state !== "closed" && !c.plea_chance && c.kind !== "unread" && link("#/scenes/" + c.id, "its scene"),
    !!c.event && eventLink(c.event, `${c.crowd ? "about" : "near"} ${c.event}`),
    c.decision?.state === c.state && c.decision.owner === undefined && !c.decision.undo && !c.decision.only_note && !c.decision.report && make("span", "", `${c.state === "open" ? "opened" : c.state} by `, isolated(c.decision.by), !!c.decision.site && ` at ${c.decision.site}`),
  ]);
  const node = make("li", `card call ${c.state}`,
    make("h3", "", make("span", "state", labels[c.state]), isolated(c.text || "No text: the sender ticked that a life is in danger.")),
    c.state !== "closed" && !!c.plea_chance && make("p", "why", `Chance of a plea: ${c.plea_chance} of 9`),
    c.state !== "closed" && c.reasons.length > 0 && make("p", "why", `Urgency ${c.urgency}: ${c.reasons.join(" · ")}`),
    make("p", "facts",
      !!scene?.unread?.includes(c.id) && make("span", "mark", "News since its team was sent"),
      !!c.owner && make("span", "mark ruled", "Owner: ", isolated(c.owner)),
      notesAbove > 0 && make("span", "mark ruled", `${count(notesAbove, "note")} on the whole scene, above`),
      !!c.conflict && make("span", "mark silent", "Decisions made across a cut link conflict, or date from before a restore. Read them, and decide again."),
      !!c.decided_elsewhere && make("span", "mark ruled", "A commander has acted on this. Help may be on its way."),
      !!c.ticket && make("span", "mark ruled", "Ticket: ", isolated(c.ticket)),
      c.cleared > 0 && make("span", "mark", c.all_clear ? "The sender says that the danger is over" : `${c.cleared} of ${c.reporters} say that it is over`),
      c.state === "open" && !!c.decision && !c.decision.undo && ["doubtful", "unread"].includes(c.kind ?? "") && make("span", "mark", "Counted among the calls since its first decision"),
      c.flood && make("span", "mark", "Repeated caller"),
      !!c.decision && c.decision.state !== c.state && make("span", "mark", `Called again since it was ${c.decision.state}`),
      !!c.kind && make("span", "kind", c.kind), " ", ...joined(facts, " · ")),
    !!c.contact && make("p", "", make("strong", "", "Contact: "), isolated(c.contact)),
    !!scene?.unplaced?.includes(c.id) && make("p", "", unplacedMark(c, scene.households ?? [])),
    sameDevice.length > 0 && make("p", "hint", "The same device also sent ", ...joined(sameDevice.map((id) => link("#/calls/" + id, id)), ", "), ". It may be the same household, or another."),
    others.length > 0 && list(others.map((p) => past(board, p)), ""),
    earlier > 0 && make("p", "", link("#/calls/" + c.id, `${count(earlier, "earlier message")} or ${earlier === 1 ? "decision" : "decisions"} ›`)),
    board.mayRule && make("div", "actions", ...actions(board, c, earlier, scene)),
  );
  node.onpointerenter = () => board.map.highlight(c.id);
  node.onpointerleave = () => board.map.highlight("");
  return keyed(c.id, node);
}

/**
 * Reports whether a message heads a row. A seq cannot tell alone: held messages have none, and a lost log's are used again.
 * @param {CallPast} p
 * @param {Call} c
 */
const isHead = (p, c) => !!p.says && p.producer === c.producer && p.seq === c.seq && p.text === c.text;

/**
 * Reports whether a row's heading says all that a message does.
 * @param {CallPast} p
 * @param {Call} c
 */
const headsRow = (p, c) => isHead(p, c) && (!p.contact || p.contact === c.contact) && (!p.place || p.place === c.place || (!!c.place && p.text.includes(c.place)));

/** @param {CallDecision} d */
const saysMore = (d) => !!(d.answer || d.note || d.report || d.undo);

/** @param {Pick<CallMessage, "location" | "at_cloudlet" | "sender_at" | "precision_m" | "carried_from" | "producer" | "place">} m */
export function whereOf(m) {
  const pin = m.location && !m.at_cloudlet ? `${position(m.location)} ± ${(m.precision_m ?? 0).toLocaleString()} m` : `no position, sent from ${cloudletName(m.carried_from ?? m.producer)}`;
  const sender = !!m.sender_at && make("strong", "", ` by its words, but sent from ${position(m.sender_at)}`);
  return make("span", "", !!m.place && isolated(m.place), !!m.place && ", ", pin, sender);
}

/**
 * @param {Board} board
 * @param {CallPast} p
 */
export function past(board, p) {
  if (p.decision) {
    const { by, note, at, answer, site } = p.decision;
    if (answer) return make("li", "", make("span", "grow", "Answered by ", isolated(by), ": ", make("q", "", isolated(answer)), !!note && " Note: ", !!note && isolated(note)), make("span", "when", clock(Date.parse(at), board.now)));
    return make("li", "", make("span", "grow", ...deedOf(p.decision), " by ", isolated(by), !!site && ` at ${site}`, !!note && ": ", !!note && isolated(note)), make("span", "when", clock(Date.parse(at), board.now)));
  }
  const source = present([whereOf(p), !!p.contact && isolated(p.contact), !!p.reporter && isolated(p.reporter), !!p.more && `and ${count(p.more, "similar call")}`]);
  return make("li", "",
    make("span", "grow", p.says && p.says !== "danger" && make("span", "mark", p.corrects ? "Replaces an earlier message" : words[p.says]),
      !!p.filed_elsewhere && make("span", "mark", "From another row of this device"),
      !!p.replaced && make("span", "mark", "Since corrected or taken back"), !!p.text && make("q", "", isolated(p.text)), " ", make("span", "hint", ...joined(source, " · "))),
    make("span", "when", clock(Date.parse(p.received), board.now)));
}

/** @param {CallDecision} d */
function deedOf({ state, owner, report, undo, only_note: isNote }) {
  if (report) return [reports[report]];
  if (undo) return [`Undone, and so ${state} again,`];
  if (isNote) return ["Note"];
  return owner === undefined ? [labels[state]] : [`${labels[state]}, and given to `, isolated(owner || "nobody")];
}

/**
 * @param {Board} board
 * @param {Call} c
 * @param {number} earlier
 * @param {Scene} [scene] whose own card assigns it
 */
function actions(board, c, earlier, scene) {
  /**
   * @param {object} decision
   * @returns {Promise<Call>}
   */
  const post = (decision) => board.hub.post("/v1/calls/" + c.id, { by: author(board), ...decision }).finally(() => board.show());
  /**
   * @param {Call["state"]} state
   * @param {{note?: string, sender?: boolean, seen_all?: number}} [more]
   */
  const set = async (state, more) => {
    const { changed = 0, left = 0, undo = 0, mirrored } = (await post({ state, ...sightOf(c), ...more })).outcome ?? {};
    toast(more?.sender ? `${count(changed, "call")} ${state}. ${sparedWords(left)}` : `${c.id} is ${state}. `, unmirroredWords(mirrored), changed > 0 && undoOfCalls(board, c.id, undo));
  };
  /**
   * @param {string} label
   * @param {import("./rule.js").Subject} subject
   * @param {{sender: boolean, seen_all?: number}} [more]
   */
  const askToClose = (label, subject, more) =>
    ask(board, { label, effect: "It leaves the list until somebody calls again, or it is reopened.", fields: ["note?"] }, { ...subject, id: c.id }, ({ note }) => set("closed", { note, ...more }));
  const warning = c.reporters > 1 ? `This closes the calls of all ${count(c.reporters, "sender")}. If one is another household, help them first.` : undefined;
  const hidesUnread = earlier > 0 && mayHideUnread(c);
  /**
   * A decision says that its author has seen the whole history, so its question shows what the row does not.
   * @param {string} label
   * @param {boolean} needsEarlier
   * @param {(details?: HTMLElement) => void} question
   */
  const informed = (label, needsEarlier, question) => button(label, () => (!needsEarlier ? question() : withEarlier(board, c).then(({ history }) => {
    const older = c.version - (c.moved ?? 0) - history.length;
    question(make("div", "", make("p", "", make("strong", "", "Earlier in this call:")), list(history.slice(c.history.length).map((p) => past(board, p)), ""),
      older > 0 && make("p", "warning", `${count(older, "older message")} can be read on the call's own page.`)));
  }, (error) => toast(messageOf(error)))));
  /** @param {HTMLElement} [details] */
  const acknowledge = (details) => (details
    ? ask(board, { label: "Acknowledge", effect: "These messages then count as read." }, { title: c.id, details }, () => set("acknowledged"))
    : decide(board, "Acknowledge", () => set("acknowledged")));
  const askToCloseAll = async () => {
    /** @type {Call} */
    const { sender_calls: all } = await board.hub.get("/v1/calls/" + c.id);
    const covered = `This closes ${count(all?.not_closed ?? 1, "call")}. Each may be another household, for whom one person has called.`;
    askToClose("Close all of this sender's", { title: c.reporter, warning: covered }, { sender: true, seen_all: all?.seen_all });
  };
  /** @param {HTMLElement} [details] */
  const note = (details) =>
    ask(board, { label: "Add a note", effect: "Colleagues and the call's crew can read it. The call stays as it is.", fields: ["note"] }, { id: c.id, title: c.id, details }, async ({ note }) => {
      const { outcome } = await post({ note, ...sightOf(c) });
      toast(`The note on ${c.id} is recorded. `, unmirroredWords(outcome?.mirrored));
    });
  /** @param {HTMLElement} [details] */
  const answer = (details) =>
    ask(board, { label: "Answer", effect: "Only this caller can read it, on their receipt, once it has reached their cloudlet. It cannot be taken back. Write in the caller's language.", fields: ["answer"] },
      { id: c.id, title: c.id, details }, async ({ answer }) => {
      const { outcome } = await post({ answer, ...sightOf(c), ...(c.state === "open" && { state: "acknowledged" }) });
      toast(`The answer to ${c.id} is recorded. `, unmirroredWords(outcome?.mirrored));
    });
  // The form adds photos to a call without a word to the hub.
  const mayHavePhotos = c.has_photos || !!c.reporter;
  return [
    c.state === "open" && Object.assign(informed("Acknowledge", hidesUnread, acknowledge), { className: "primary" }),
    c.state !== "closed" && informed("Close", earlier > 0, (details) => askToClose("Close the call", { title: c.id, warning, details })),
    c.state !== "open" && button("Reopen", () => decide(board, "Reopen", () => set("open"))),
    c.state !== "closed" && !scene && button("Assign", () => assignScene(board, c.id, c)),
    !c.crowd && (c.reporters === 1 || c.calls <= 1) && informed("Answer", hidesUnread, answer),
    informed("Note", hidesUnread, note),
    mayHavePhotos && button(c.has_photos ? "Photos" : "Look for photos", () => showAlbum(board, c.id)),
    board.mayRuleAll && c.flood && c.state !== "closed" && c.reporters === 1 && button("Close all of this sender's", () => askToCloseAll().catch((error) => toast(messageOf(error)))),
    board.mayRuleAll && c.flood && !!c.reporter && ruleButton(board, { action: "mute", reporter: c.reporter }, { title: c.reporter }),
  ];
}

/**
 * @param {Board} board
 * @param {Record<string, string>} query chooses the calls
 */
export function saveButtons(board, query) {
  /** @param {string} ending */
  const save = (ending) => board.save(`/v1/calls.${ending}?${new URLSearchParams(query)}&download`, `crest-calls.${ending}`).catch((error) => toast(messageOf(error)));
  return make("span", "saving", "Save as ", ...joined(["CSV", "GeoJSON"].map((format) => Object.assign(button(format, () => save(format.toLowerCase())), { className: "plain" })), " "));
}
