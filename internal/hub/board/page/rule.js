// A commander's decisions: the question that each asks, and its undo.

import { author, sendRuling, setAuthor, tokenIsShared } from "./decisions.js";
import { button, byId, isolated, make, openDialog, toast } from "./dom.js";
import { beforeClosing, fetchIncident } from "./incidents.js";
import { offerOthers } from "./others.js";
import { pickPosition } from "./pick.js";
import { clock, messageOf } from "./words.js";

/** @typedef {import("./board.js").Board} Board */
/** @typedef {{label: string, effect: string, fields?: string[]}} Form */
/** @typedef {{id?: string, title?: string, event?: string, warning?: string, details?: HTMLElement, values?: Record<string, string>}} Subject id tells it from others of its title, and values are those that fields begin with */
/** @typedef {(answers: Record<string, string>, cancelled?: AbortSignal) => Promise<void>} Act */

/** @satisfies {Record<string, Form>} */
export const forms = {
  resolve: { label: "Resolve", effect: "It is dealt with, and leaves the ranking. It returns if new reporters alone would rank it." },
  "mark-false": { label: "Mark false", effect: "It did not happen, and leaves the ranking. It returns if new reporters outnumber these, and alone would rank it." },
  merge: { label: "Merge", effect: "The two become one event, and the old ID redirects. If only one of them is closed, the merged event stays live.", fields: ["other"] },
  split: { label: "Split", effect: "The reports with this name, or near this position, become an event of their own.", fields: ["name?", "lat?", "lon?"] },
  "keep-apart": { label: "Keep apart", effect: "The two are never merged.", fields: ["other"] },
  rename: { label: "Rename", effect: "It gets this title.", fields: ["name"] },
  "add-alias": { label: "Add a name", effect: "Reports that use this name count for it.", fields: ["alias"] },
  "add-place": { label: "Add a place", effect: "Reports that name it are placed there.", fields: ["name", "lat", "lon"] },
  mute: { label: "Mute sender", effect: "This sender's reports stop counting at every cloudlet, earlier ones too, and their texts and photos go. They stay saved." },
  dismiss: { label: "Dismiss", effect: "It leaves the late events on every board, and stays in its past ranking and in the briefing." },
};

/** @type {Record<string, string>} */
const labels = { text: "What you see, and where", other: "The other event", name: "Name", alias: "Other name", lat: "Latitude", lon: "Longitude", note: "Note", status: "Status", ticket: "Ticket in another system", owner: "Owner, such as a team or a boat", by: "Your name",
  answer: "Answer, in up to 300 characters", notice: "Notice, in up to 300 characters", sites: "Cloudlets, with commas between, or a district, or all", hours: "Hours for which it stands",
  es: "In Spanish", fr: "In French", ht: "In Haitian Creole", vi: "In Vietnamese" };
// The fields that go to citizens, and how many characters each may have.
const forCitizens = ["answer", "notice", "es", "fr", "ht", "vi"];
const longestForCitizens = 300;
const statuses = ["open", "assigned", "on-scene", "closed"];

// An undo moves other buttons under the pointer, so a second click this soon after it is not meant.
const secondClickMs = 1000;
let undoingUntil = 0;
const stepsAside = "for the map";
const draftMs = 10 * 60_000;
/** @type {Map<string, {at: number, typed: {name: string, text: string, was: string}[]}>} what was typed into each question that a conflict has closed, by its label and its subject's ID, and what each field began with */
const drafts = new Map();

/**
 * Returns a button that asks for the rest of a ruling, and then makes it.
 * @param {Board} board
 * @param {RulingRequest & {action: keyof typeof forms}} start
 * @param {Subject} [subject] what it is about, in people's words
 */
export function ruleButton(board, start, subject) {
  /** @type {Form} */
  const form = forms[start.action];
  return button(form.label, () => {
    const seen = Math.max(start.seen ?? board.rulingsSeen, Math.min(board.lastOwnRuling, board.rulingsSeen));
    ask(board, { ...form, fields: [...(form.fields ?? []), "note?"] }, { ...subject, id: String([start.events, start.reporter]), event: start.events?.[0] }, ({ other, alias, lat, lon, ...rest }, cancelled) =>
      rule(board, {
        ...start, ...rest, seen,
        ...(other && { events: [...(start.events ?? []), other] }),
        ...(alias && { aliases: [alias] }),
        ...(lat && { lat: Number(lat) }),
        ...(lon && { lon: Number(lon) }),
      }, cancelled));
  });
}

/**
 * @param {Board} board
 * @param {Ruling} ruling
 */
export function undoButton(board, { seq, action }) {
  return takeBack(board, action === "undo" ? "Restore" : "Undo", (_, cancelled) => rule(board, { action: "undo", undoes: seq, seen: board.rulingsSeen }, cancelled));
}

/**
 * Returns the button that undoes an undo, and so has a resolve or a mark-false close its incident again.
 * @param {Board} board
 * @param {Ruling} undo
 * @param {string} event
 */
export function closeAgainButton(board, { seq }, event) {
  const label = "Restore";
  /** @param {Incident} [incident] */
  const askToClose = (incident) => ask(board, { label, effect: "The event leaves the ranking again, and its incident is closed." }, { title: incident?.title ?? event, details: beforeClosing(board, incident) },
    (_, cancelled) => rule(board, { action: "undo", undoes: seq, seen: board.rulingsSeen, seen_incident: incident?.version ?? 0 }, cancelled));
  return button(label, () => fetchIncident(board, event).then(askToClose, (error) => toast(messageOf(error))));
}

/**
 * @param {Board} board
 * @param {string} label
 * @param {Act} act
 */
function takeBack(board, label, act) {
  return button(label, () => {
    if (performance.now() < undoingUntil) return;
    decide(board, label, (answers, cancelled) => {
      undoingUntil = Infinity;
      return act(answers, cancelled).finally(() => (undoingUntil = performance.now() + secondClickMs));
    });
  });
}

/**
 * @param {Board} board
 * @param {string} url
 * @param {boolean} hidden
 */
export function hidePhoto(board, url, hidden) {
  /** @param {boolean} hide */
  const set = (hide) => board.hub.post(`${url}/${hide ? "hide" : "unhide"}`, { by: author(board) });
  decide(board, hidden ? "Hide the photo" : "Show the photo", async () => {
    await set(hidden);
    board.show();
    if (!hidden) return toast("The photo is shown again.");
    toast("The photo is hidden from everyone. ", takeBack(board, "Undo", () => set(false).then(() => toast("The photo is shown again."))));
  });
}

/**
 * @param {Board} board
 * @param {RulingRequest} request
 * @param {AbortSignal} [cancelled]
 */
async function rule(board, request, cancelled) {
  const ruling = await sendRuling(board, request, cancelled);
  const { seq, by, action, undoes } = ruling;
  board.recorded(seq);
  if (by !== author(board)) return toast(isolated(by), ` has already done this, as ruling ${seq}. Nothing more was recorded.`);
  if (undoes) return toast(`Ruling ${undoes} is undone, by ruling ${seq}.`);
  const when = action === "dismiss" ? "" : `, and shows in the ranking of ${clock(board.endOf(ruling.from_epoch), board.now)}`;
  toast(cancelled?.aborted && "It was too late to cancel. ", `Ruling ${seq} is recorded${when}. `, undoButton(board, ruling));
}

/**
 * Acts at once, unless the board must first learn who is acting.
 * @param {Board} board
 * @param {string} label
 * @param {Act} act
 */
export function decide(board, label, act) {
  if (!author(board)) return ask(board, { label, effect: "Each decision is recorded with its author." }, {}, act);
  toast("Waiting for the hub…");
  act({}).catch((error) => toast(messageOf(error)));
}

/**
 * @param {Board} board
 * @param {Form} form a field that ends in "?" may stay empty
 * @param {Subject} subject
 * @param {Act} act gets the fields that were filled in
 */
export function ask(board, { label, effect, fields = [] }, { id, title, event, warning, details, values = {} }, act) {
  const problem = Object.assign(make("p", "error"), { role: "alert" });
  const confirm = make("button", "primary", label);
  const key = String([label, id]);
  // A draft serves only the next try, and never takes the place of what a colleague has put in a field since.
  const last = drafts.get(key);
  const draft = last && performance.now() - last.at < draftMs ? last.typed : [];
  const overtaken = draft.filter(({ name, was }) => was !== (values[name] ?? ""));
  const kept = draft.filter((typed) => !overtaken.includes(typed));
  drafts.delete(key);
  const shown = { by: author(board), ...values, ...Object.fromEntries(kept.map(({ name, text }) => [name, text])) };
  const form = make("form", "",
    Object.assign(make("h2", "", label, !!title && ": ", !!title && isolated(title)), { id: "question-title" }),
    make("p", "hint", effect),
    !!warning && make("p", "warning", warning),
    ...overtaken.map(({ name, text }) => make("p", "warning", `“${labels[name]?.split(",")[0]}” has changed since you tried `, make("q", "", isolated(text)), ".")),
    !!details && details,
    ...[...fields, ...(tokenIsShared(board) ? ["by"] : [])].map((name) => field(board, name, event, shown)),
    problem,
    make("div", "actions", confirm, button("Cancel", () => dialog.close())),
  );
  const dialog = openDialog("question", form);
  if (details) dialog.scrollTop = 0; // The first field may lie beyond what must be read.
  const closed = new AbortController();
  const hasMap = byId("map").clientWidth > 0;
  if (hasMap) form.querySelector("[name=lon]")?.parentElement?.after(button("Pick on the map", () => confirm.disabled || fillFromMap(board, dialog, form)));
  dialog.onclose = () => {
    if (dialog.open || dialog.returnValue === stepsAside) return;
    closed.abort();
    if (confirm.disabled) toast("It had been sent already. Asking the hubs whether it was recorded…");
  };
  form.onsubmit = async (submit) => {
    submit.preventDefault();
    if (confirm.disabled) return;
    const filled = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value);
    const { by, ...answers } = Object.fromEntries(filled);
    if ((problem.textContent = mistakeIn(form))) return;
    if (tokenIsShared(board)) setAuthor(by ?? "");
    [confirm.disabled, confirm.textContent, problem.textContent] = [true, "Waiting for the hub…", ""];
    const error = await act(answers, closed.signal).catch((error) => error);
    [confirm.disabled, confirm.textContent] = [false, label];
    if (closed.signal.aborted) return error && toast(messageOf(error));
    // After a conflict the commander must see the other ruling first, so the question closes too.
    if (error && error.status !== 409) return (problem.textContent = messageOf(error));
    if (error) {
      const typed = [...form.querySelectorAll("input")].filter(({ name }) => id && answers[name] && answers[name] !== values[name])
        .map(({ name }) => ({ name, text: answers[name], was: values[name] ?? "" }));
      drafts.set(key, { at: performance.now(), typed });
      toast(messageOf(error), ...typed.flatMap(({ text }, i) => [i === 0 ? ". Kept for your next try: " : ", ", make("q", "", isolated(text))]));
    }
    dialog.close();
  };
}

/**
 * Says what is wrong with the answers to a question, or gives "".
 * @param {HTMLFormElement} form
 */
function mistakeIn(form) {
  for (const { name, value, required } of form.querySelectorAll("input")) {
    const [{ length }, label] = [[...value.trim()], labels[name]?.split(",")[0]];
    if (required && length === 0) return `“${label}” has only spaces. Fill it in.`;
    if (forCitizens.includes(name) && length > longestForCitizens) return `“${label}” has ${length} characters. Shorten it to ${longestForCitizens}.`;
  }
  return "";
}

/**
 * Puts a question aside until its position has been picked.
 * @param {Board} board
 * @param {HTMLDialogElement} dialog
 * @param {HTMLFormElement} form
 */
async function fillFromMap(board, dialog, form) {
  const page = location.hash;
  dialog.close(stepsAside);
  const at = await pickPosition(board.map.leaflet);
  if (page !== location.hash || !dialog.isConnected) return;
  if (at) [form.lat.value, form.lon.value] = [at.lat.toFixed(5), at.lng.toFixed(5)];
  dialog.returnValue = "";
  dialog.showModal();
}

/**
 * @param {Board} board
 * @param {string} spec
 * @param {string | undefined} event
 * @param {Record<string, string>} values
 */
function field(board, spec, event, values) {
  const name = spec.replace("?", "");
  const choices = (name === "other" && []) || (name === "status" && statuses.map((status) => new Option(status)));
  const control = choices
    ? make("select", "", ...choices)
    : Object.assign(make("input", ""), name === "lat" || name === "lon" ? { type: "number", step: "any" } : { dir: "auto" });
  if (name === "other") offerOthers(board, /** @type {HTMLSelectElement} */ (control), event);
  Object.assign(control, { name, required: name === spec, value: values[name] ?? "" });
  return make("label", "", labels[name], name !== spec && " (optional)", control);
}
