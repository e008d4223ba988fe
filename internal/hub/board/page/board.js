// The board's state, and which view it shows.

import { briefingView } from "./briefing.js";
import { callsView } from "./calls.js";
import { byId, make, present, refill, toast } from "./dom.js";
import { eventView } from "./event.js";
import { findView } from "./find.js";
import { showHeader } from "./header.js";
import { Hub, Refusal } from "./hub.js";
import { EventMap } from "./map.js";
import { showPanels } from "./panels.js";
import { Photos } from "./photos.js";
import { liveView, pastView } from "./ranking.js";
import { rulingsView } from "./rulings.js";
import { statusView } from "./status.js";
import { showTimeline } from "./timeline.js";
import { messageOf } from "./words.js";

/** @type {Record<string, (board: Board, argument: string) => Shown | Promise<Shown>>} by the first part of the address's hash */
const views = { live: liveView, calls: callsView, find: findView, epoch: pastView, event: eventView, briefing: briefingView, rulings: rulingsView, status: statusView };

// A wall and a single column, as in board.css.
const leadApart = matchMedia("screen and (min-width: 1700px), (max-width: 1000px)");
const tickMs = 250;
// How often the status page, an event's page, the late events, the cloudlets' silences and whatever could not be fetched are renewed.
const againMs = 5000;
// How long a long list of calls holds still after somebody has used it.
const readingMs = 30000;

/** Names the current entry of the browser's history, so that Back and Forward can be told from a link. */
function markEntry() {
  if (!history.state) history.replaceState(Math.random(), "");
  return Number(history.state);
}

export class Board {
  /** @type {Pulse | undefined} */
  status;
  /** @type {Ranking | undefined} */
  latest;
  /** @type {Ranking | undefined} the ranking of the epoch before the latest's */
  previous;
  /** @type {Geography} */
  geography = { cloudlets: [], places: [], basemap: false };
  /** @type {Change[]} */
  changes = [];
  /** @type {Silence[]} */
  silences = [];
  /** @type {Limited[]} */
  limited = [];
  /** @type {Backlog} */
  backlog = { epochs: 0, cloudlets: [] };
  /** @type {LateEvent[]} */
  late = [];
  /** How many rulings this board has learnt of. */
  rulingsSeen = 0;
  lost = false;
  /** The hub's clock less this device's, which may be wrong by any amount. */
  #skewMs = 0;
  /** @type {Shown} */
  #shown = { nodes: [] };
  #showing = 0;
  #failed = false;
  #newCalls = false;
  #showingCalls = false;
  #callsShownAt = 0;
  #usedAt = 0;
  #fetching = 0;
  #fetched = 0;
  /** The entry of the browser's history that is on show, and how far down each was left. */
  #entry = markEntry();
  /** @type {Map<number, number>} */
  #scrolled = new Map();
  /** @type {number | undefined} where the next view to be drawn starts */
  #toScroll;

  /**
   * @param {string} token
   * @param {() => void} refused
   */
  constructor(token, refused) {
    this.hub = new Hub(token);
    this.photos = new Photos(this);
    this.map = new EventMap(this.hub);
    setInterval(() => showHeader(this, this.#shown.ranking), tickMs);
    for (const use of ["pointermove", "wheel", "touchmove", "keydown"]) addEventListener(use, () => (this.#usedAt = Date.now()), { passive: true });
    leadApart.onchange = () => this.show();
    setInterval(() => this.#again(), againMs);
    for (const button of byId("downloads").querySelectorAll("button")) button.onclick = () => this.#download(button.value);
    this.hub.follow({ status: (s) => this.#heard(s), ranking: (r) => this.#ranked(r), lost: () => (this.lost = true), refused });
  }

  /** The time by the hub's clock. */
  get now() {
    return Date.now() + this.#skewMs;
  }

  get mayRule() {
    return !!this.status && this.status.holder.role !== "viewer";
  }

  /** The address of the hub that holds the links, unless it is the one in use. */
  get leader() {
    return this.status?.role === "follower" ? this.status.hubs[this.status.leader] : undefined;
  }

  /**
   * Gives the cloudlets that the live ranking counts, but that have fallen silent since.
   * @param {Ranking} [ranking]
   */
  silentSince(ranking) {
    if (ranking !== this.latest) return [];
    const missing = new Set(ranking?.missing.map((m) => m.id));
    return this.silences.filter((s) => !missing.has(s.id));
  }

  /** @param {number} epoch */
  endOf(epoch) {
    return (epoch + 1) * (this.status?.epoch_ms ?? 0);
  }

  /**
   * @param {number} epoch
   * @returns {Promise<Ranking | undefined>} nothing if the epoch was never published
   */
  async rankingOf(epoch) {
    try {
      return await this.hub.get(`/v1/rankings/${epoch}`);
    } catch (error) {
      if (error instanceof Refusal && error.status === 404) return;
      throw error;
    }
  }

  /** @param {number} seq */
  async changesAfter(seq) {
    /** @type {{changes: Change[]}} */
    const { changes } = await this.hub.get(`/v1/changes?after=${seq}`);
    return changes;
  }

  async navigate() {
    this.#scrolled.set(this.#entry, scrollY);
    this.#entry = markEntry();
    this.#toScroll = this.#scrolled.get(this.#entry) ?? 0;
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
    await this.show();
  }

  /** @param {string} event */
  waitingOn(event) {
    return this.status?.waiting.filter((r) => r.events.includes(event)) ?? [];
  }

  /** @param {number} seq a ruling that is in the ledger, whether or not this board's hub has it yet */
  recorded(seq) {
    this.rulingsSeen = Math.max(this.rulingsSeen, seq);
  }

  /** Draws the view that the address names, from the newest data. */
  async show() {
    if (!this.status) return;
    const address = location.hash;
    const [, wanted = "", argument = ""] = address.split("/");
    const name = Object.hasOwn(views, wanted) ? wanted : "live";
    const turn = ++this.#showing;
    /** @type {Shown} */
    let shown;
    try {
      shown = await (views[name] ?? liveView)(this, argument);
    } catch (error) {
      this.#failed = true;
      // What is on show is all there is while the hub is away.
      if (byId("view").dataset.hash === location.hash) return;
      shown = { nodes: [make("p", "notice", messageOf(error))] };
    }
    // The address changes before its event comes, and must not be put back meanwhile.
    if (turn !== this.#showing || address !== location.hash) return;
    this.#shown = shown;
    if (shown.hash) history.replaceState(history.state, "", shown.hash);
    document.body.dataset.view = name;
    byId("view").dataset.hash = location.hash;
    for (const a of document.querySelectorAll("nav a")) a.ariaCurrent = a.getAttribute("href") === "#/" + wanted ? "page" : null;
    refill(byId("view"), present([!leadApart.matches && shown.lead, ...shown.nodes]));
    refill(byId("beside"), present([leadApart.matches && shown.lead]));
    this.photos.sweep();
    showTimeline(this, name, shown.timeline);
    showHeader(this, shown.ranking);
    this.#showBeside();
    if (this.#toScroll !== undefined) scrollTo(0, this.#toScroll);
    this.#toScroll = undefined;
  }

  /** @param {Pulse} status */
  #heard(status) {
    const before = this.status;
    this.status = status;
    this.#skewMs = Date.parse(status.now) - Date.now();
    this.lost = false;
    this.rulingsSeen = status.rulings;
    byId("rulings-link").hidden = !this.mayRule;
    if (!before) this.#fetchContext().then(() => this.#showSilences());
    else if (status.rulings !== before.rulings || status.hidings !== before.hidings || status.changes !== before.changes) this.#fetchContext();
    if (JSON.stringify(status.calls) !== JSON.stringify(before?.calls)) this.#newCalls = true;
    this.#showNewCalls();
  }

  /** Draws them one page at a time, however fast they come, and never moves a row from under a pointer that is choosing, or a long list from under its reader. */
  async #showNewCalls() {
    const choosing = document.querySelector(".call button:hover") && Date.now() - this.#callsShownAt < againMs || this.#shown.long && Date.now() - this.#usedAt < readingMs;
    if (!this.#newCalls || this.#showingCalls || document.body.dataset.view !== "calls" || choosing || getSelection()?.type === "Range") return;
    [this.#newCalls, this.#showingCalls] = [false, true];
    await this.show();
    [this.#showingCalls, this.#callsShownAt] = [false, Date.now()];
  }

  /** @param {Ranking} ranking */
  #ranked(ranking) {
    const before = this.latest;
    const ahead = before ? ranking.epoch - before.epoch || ranking.revision - before.revision : 1;
    if (ahead < 0 && !this.status?.fresh) return;
    if (ranking.epoch !== before?.epoch) this.previous = before?.epoch === ranking.epoch - 1 ? before : undefined;
    this.latest = ranking;
    this.show();
    if (ahead !== 0) this.#fetchContext();
  }

  /** Fetches what stands around the latest ranking, which never waits for it. */
  async #fetchContext() {
    const { latest, changes: known } = this;
    const turn = ++this.#fetching;
    try {
      /** @type {[Geography, Change[], {events: LateEvent[]}, Ranking | undefined]} */
      const [geography, changes, { events: late }, previous] = await Promise.all([
        this.hub.get("/v1/map"),
        this.changesAfter(known.at(-1)?.seq ?? 0),
        this.hub.get("/v1/late"),
        this.previous ?? (latest && this.rankingOf(latest.epoch - 1)),
      ]);
      // A restore may have taken back announcements that this board knows.
      const all = changes.some((c) => c.type === "restore") ? await this.changesAfter(0) : [...known, ...changes];
      if (turn < this.#fetched) return;
      this.#fetched = turn;
      Object.assign(this, { geography, late, changes: all }, latest?.epoch === this.latest?.epoch && { previous });
    } catch {
      this.#failed = true;
    }
    this.show();
  }

  #again() {
    // Drawing again would take away what somebody is about to copy.
    const view = getSelection()?.type === "Range" ? undefined : document.body.dataset.view;
    // Texts and photos of late events come in between rankings.
    if (this.#failed || (view === "live" && this.late.length > 0)) {
      this.#failed = false;
      this.#fetchContext();
    } else if (view === "status" || view === "event") this.show();
    this.#showSilences();
  }

  async #showSilences() {
    const summary = () => JSON.stringify([this.silences.map((s) => s.id), this.limited, this.backlog]);
    const before = summary();
    Object.assign(this, await this.hub.get("/v1/silences", this.leader).catch(() => ({})));
    if (summary() !== before) this.#showBeside();
    else if (this.silences.length > 0 || this.latest?.complete === false) {
      showPanels(this, this.#shown);
      this.map.drawBackdrop();
    }
  }

  #showBeside() {
    showPanels(this, this.#shown);
    this.map.show(this, this.#shown.ranking ?? this.latest, this.#shown.focus, this.#shown.calls);
  }

  /** @param {string} ending */
  async #download(ending) {
    const ranking = this.#shown.ranking ?? this.latest;
    if (!ranking) return toast("There is no ranking to save yet.");
    try {
      const { query } = ranking;
      const asked = query && new URLSearchParams({ kind: query.kind ?? "", bbox: String(query.bbox ?? ""), k: String(query.k) });
      const path = `/v1/rankings/${asked ? `latest.${ending}?${asked}` : `${ranking.epoch}.${ending}?revision=${ranking.revision}`}&download`;
      const name = query ? `crest-top-${query.k}-${query.kind ?? "events"}` : `crest-${ranking.epoch}-r${ranking.revision}`;
      await this.save(path, `${name}.${ending}`);
    } catch (error) {
      toast(messageOf(error));
    }
  }

  /**
   * @param {string} path
   * @param {string} download the file's name
   */
  async save(path, download) {
    const href = URL.createObjectURL(await (await this.hub.fetch(path)).blob());
    Object.assign(make("a", ""), { href, download }).click();
    URL.revokeObjectURL(href);
  }
}
