// The board's state, and which view it shows.

import { Alarm } from "./alarm.js";
import { briefingView } from "./briefing.js";
import { callsView } from "./calls.js";
import { districtView, districtsView } from "./districts.js";
import { byId, make, present, refill, toast } from "./dom.js";
import { eventView } from "./event.js";
import { findView } from "./find.js";
import { showGravest } from "./gravest.js";
import { showHeader } from "./header.js";
import { Hub, Refusal, isFinal, longDeadlineMs } from "./hub.js";
import { fetchNewest, incidentsView } from "./incidents.js";
import { fetchLate } from "./late.js";
import { EventMap } from "./map.js";
import { showPanels } from "./panels.js";
import { Photos } from "./photos.js";
import { fileReport, reportView } from "./pinned.js";
import { keepLeadersInSight, liveView, pastView } from "./ranking.js";
import { rulingsView } from "./rulings.js";
import { scenesView } from "./scenes.js";
import { statusView } from "./status.js";
import { Steadiness } from "./steady.js";
import { lostSinceRanking } from "./tally.js";
import { showTimeline } from "./timeline.js";
import { learnNames, messageOf, nameTheRegion } from "./words.js";

/** @type {Record<string, (board: Board, argument: string) => Shown | Promise<Shown>>} by the first part of the address's hash */
const views = { live: liveView, scenes: scenesView, calls: callsView, incidents: incidentsView, districts: districtsView, district: districtView, find: findView, epoch: pastView, event: eventView, report: reportView, briefing: briefingView, rulings: rulingsView, status: statusView };

// A wall and a single column, as in board.css.
const leadApart = matchMedia("screen and (min-width: 1700px), (max-width: 1000px)");
const tickMs = 250;
// How often the late events, the lengths of silences, whatever could not be fetched and these views are renewed.
const againMs = 5000;
const changeBetweenRankings = ["status", "event", "scenes", "calls", "find", "districts", "district"];
const lateFillsMs = 10 * 60_000;
const shiftMs = 12 * 3600_000;

/** Names the current entry of the browser's history, so that Back and Forward can be told from a link. */
function markEntry() {
  if (!history.state) history.replaceState(Math.random(), "");
  return Number(history.state);
}

/** @param {Shown} shown */
function wordsOf({ lead, before = [], nodes }) {
  return [lead, ...before, ...nodes].map((node) => node?.textContent).join();
}

/** @param {string} [district] */
const rankingsOf = (district) => (district ? `/v1/districts/${encodeURIComponent(district)}/rankings` : "/v1/rankings");

export class Board {
  /** @type {Pulse | undefined} */
  status;
  /** @type {Ranking | undefined} */
  latest;
  /** @type {Ranking | undefined} the ranking of the epoch before the latest's */
  previous;
  /** @type {Geography} */
  geography = { cloudlets: [], places: [], names: {}, basemap: false };
  /** @type {District[]} for their names and borders, as of the last change of rules */
  districts = [];
  /** @type {Change[]} those from the epoch #changesFrom on */
  changes = [];
  #changesFrom = Infinity;
  /** @type {Silence[]} */
  silences = [];
  /** @type {string[] | undefined} the cloudlets without a link, if the leading hub can be asked */
  unlinked;
  /** @type {Limited[]} */
  limited = [];
  /** @type {Backlog} */
  backlog = { epochs: 0, cloudlets: [] };
  /** @type {LateEvent[]} the first of lateTotal */
  late = [];
  lateTotal = 0;
  /** @type {Incidents} the open ones that were last ranked */
  incidents = { incidents: [], total: 0 };
  /** How many rulings this board has learnt of. */
  rulingsSeen = 0;
  /** The last that was made here. */
  lastOwnRuling = 0;
  /** How often its reader has asked for the newest data. */
  asks = 0;
  lost = false;
  /** The hub's clock less this device's, which may be wrong by any amount. */
  #skewMs = 0;
  /** @type {Shown} */
  #shown = { nodes: [] };
  #showing = 0;
  #drawn = 0;
  /** @type {number | undefined} since when the view waits for newer data, by this device's clock */
  #dueSince;
  /** The first turn that has what the reader asked for, and is drawn even if the view is in use. */
  #askedFrom = Infinity;
  /** Whether a newer view waits for its reader to finish. */
  #held = false;
  #steadiness = new Steadiness();
  /** The ruling made here that the view has yet to show. */
  #ownRuling = 0;
  #failed = false;
  #linksShown = "";
  /** The reader's cloudlets that had been lost since the ranking, when the view was last asked for. */
  #lostShown = "";
  #gravestPinned = "";
  #newCalls = false;
  #showingCalls = false;
  #fetching = 0;
  #fetched = 0;
  /** @type {Map<string, boolean>} the jobs that are under way, and whether each is due again */
  #jobsDue = new Map();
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
    this.alarm = new Alarm(() => this.#showGravest(true));
    setInterval(() => this.#tick(), tickMs);
    byId("renew").onclick = () => this.show();
    byId("file-report").onclick = () => fileReport(this);
    leadApart.onchange = () => this.#renew();
    onbeforeprint = () => this.#shown.printed && refill(byId("view"), this.#shown.printed());
    onafterprint = () => (this.#shown.printed ? refill(byId("view"), this.#shown.nodes) : this.#shown.onPrint?.());
    setInterval(() => this.#again(), againMs);
    for (const button of byId("downloads").querySelectorAll("button")) button.onclick = () => this.#download(button.value);
    this.hub.follow({ status: (s) => this.#heard(s), ranking: (r) => this.#ranked(r), lost: () => (this.lost = true), refused });
  }

  /** The time by the hub's clock. */
  get now() {
    return Date.now() + this.#skewMs;
  }

  /** For how long the view has waited for newer data. */
  get behindMs() {
    return Date.now() - (this.#dueSince ?? Infinity);
  }

  /** The gravest scenes that nobody has, if the page on show lists any. */
  get gravest() {
    const { gravest, unowned = 0 } = this.status ?? {};
    return this.#shown.gravest ?? (document.body.dataset.view === "live" && gravest ? { ...gravest, unowned } : undefined);
  }

  get mayRule() {
    return ["commander", "admin"].includes(this.status?.holder.role ?? "");
  }

  /** Whether this node works by itself. The cloudlets that it lacks may then be perfectly well. */
  get provisional() {
    return this.status?.role === "provisional";
  }

  /** Whether the token may also decide what holds in every district. */
  get mayRuleAll() {
    return this.mayRule && !this.home;
  }

  /** The district whose ranking is the live one, if the token is limited to some. */
  get home() {
    return this.status?.holder.districts?.[0];
  }

  /** The address of the hub that holds the links, unless it is the one in use. */
  get leader() {
    return this.status?.role === "follower" ? this.status.hubs[this.status.leader] : undefined;
  }

  /** @param {Ranking} [ranking] */
  isLive(ranking) {
    return ranking === this.latest || (!!ranking?.district && ranking.epoch >= (this.latest?.epoch ?? 0));
  }

  /**
   * Gives the cloudlets that the live ranking counts, but that have fallen silent since.
   * @param {Ranking} [ranking]
   */
  silentSince(ranking) {
    if (!this.isLive(ranking)) return [];
    const missing = new Set(ranking?.missing.map((m) => m.id));
    return this.silences.filter((s) => !missing.has(s.id));
  }

  /** @param {number} epoch */
  endOf(epoch) {
    return (epoch + 1) * (this.status?.epoch_ms ?? 0);
  }

  /**
   * @param {number} epoch
   * @param {string} [district]
   * @returns {Promise<Ranking | undefined>} nothing if the epoch was never published
   */
  async rankingOf(epoch, district = this.home) {
    try {
      return await this.hub.get(`${rankingsOf(district)}/${epoch}`);
    } catch (error) {
      if (error instanceof Refusal && error.status === 404) return;
      throw error;
    }
  }

  /**
   * @param {string} district
   * @returns {Promise<Ranking>}
   */
  latestOf(district) {
    return this.hub.get(`${rankingsOf(district)}/latest`);
  }

  /**
   * Gives at least the announcements that were made from one epoch to another.
   * @param {number} since
   * @param {number} until
   */
  async changesOf(since, until) {
    return since >= this.#changesFrom ? this.changes : this.#fetchChanges(`since=${Math.max(since, 0)}&until=${until}`);
  }

  /** @param {string} query */
  async #fetchChanges(query) {
    /** @type {{changes: Change[]}} */
    const { changes } = await this.hub.get("/v1/changes?" + query);
    return changes;
  }

  /** The epochs of a shift. */
  get shift() {
    return Math.ceil(shiftMs / (this.status?.epoch_ms ?? 1));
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
    this.lastOwnRuling = this.#ownRuling = seq;
    this.#fetchContext();
  }

  /** Draws the view that the address names, from the newest data, because its reader wants that. */
  show() {
    this.asks++;
    this.#askedFrom = this.#showing + 1;
    return this.#renew();
  }

  /** Draws it unless it is in use. */
  async #renew() {
    if (!this.status) return;
    const address = location.hash;
    const [, wanted = "", argument = ""] = address.split("/");
    const name = Object.hasOwn(views, wanted) ? wanted : "live";
    const turn = ++this.#showing;
    const isOnShow = () => byId("view").dataset.hash === address;
    this.#dueSince ??= Date.now();
    this.#lostShown = JSON.stringify(lostSinceRanking(this));
    /** @type {Shown} */
    let shown;
    try {
      shown = await (views[name] ?? liveView)(this, argument);
    } catch (error) {
      this.#failed = true;
      // What is on show is all there is while the hub is away.
      if (isOnShow() && !isFinal(error)) return;
      shown = { nodes: [make("p", "notice", messageOf(error))] };
    }
    // The address changes before its event comes, and must not be put back meanwhile.
    if (turn < this.#drawn || address !== location.hash) return;
    [this.#drawn, this.#dueSince] = [turn, turn === this.#showing ? undefined : Date.now()];
    if (shown.gravest?.district) this.alarm.take(shown.gravest.district, shown.gravest, this.now);
    const inUse = isOnShow() && this.#mustWait(turn);
    this.#held = inUse;
    byId("held").hidden = !inUse || wordsOf(shown) === wordsOf(this.#shown);
    if (inUse) return this.#showBeside();
    const isNewPage = !isOnShow();
    // A turn that began before the address's event may be the one that brings the page. The event's own must not then draw over its reader.
    if (turn >= this.#askedFrom || isNewPage) this.#askedFrom = Infinity;
    this.#steadiness.through(() => this.#draw(name, wanted, shown));
    if (isNewPage) this.#steadiness.forget();
  }

  /**
   * Says whether the view on show must stay. What its reader asked for waits only for the end of a click.
   * @param {number} turn
   */
  #mustWait(turn) {
    return this.#steadiness.pressed || (turn < this.#askedFrom && this.#steadiness.holds(!!this.#shown.long));
  }

  /**
   * @param {string} name of the view
   * @param {string} wanted its name in the address
   * @param {Shown} shown
   */
  #draw(name, wanted, shown) {
    this.#shown = shown;
    if (shown.hash) history.replaceState(history.state, "", shown.hash);
    document.body.dataset.view = name;
    byId("view").dataset.hash = location.hash;
    for (const a of document.querySelectorAll("nav a")) a.ariaCurrent = a.getAttribute("href") === "#/" + wanted ? "page" : null;
    const before = present([...(shown.before ?? []), !leadApart.matches && shown.lead]);
    refill(byId("heading"), present([shown.heading]));
    refill(byId("view"), present([before.length > 0 && make("div", "before", ...before), ...shown.nodes]));
    this.alarm.leave(shown.gravest?.district);
    this.#showGravest(true);
    refill(byId("beside"), present([leadApart.matches && shown.lead]));
    this.photos.sweep();
    showTimeline(this, name, shown.timeline);
    showHeader(this, shown.ranking);
    keepLeadersInSight();
    this.#showBeside();
    if (this.#toScroll !== undefined) scrollTo(0, this.#toScroll);
    this.#toScroll = undefined;
  }

  #tick() {
    this.#steadiness.through(() => {
      showHeader(this, this.#shown.ranking);
      this.#showGravest();
      keepLeadersInSight();
    });
    this.alarm.tick();
    if (!this.#held || this.#mustWait(this.#showing + 1)) return;
    this.#held = false;
    this.#renew();
  }

  /** Its rows hold still under a pointer, as a view's do, but the alarm does not wait. */
  #showGravest(atOnce = false) {
    if (!atOnce && (this.#steadiness.pressed || this.#steadiness.holds(false))) return;
    showGravest(this, this.gravest);
    const pinned = this.#gravestPinned;
    this.#gravestPinned = String(this.gravest?.scenes.map((s) => s.id));
    if (!atOnce && pinned !== this.#gravestPinned) this.map.show(this, this.#shown);
  }

  /** @param {Pulse} status */
  #heard(status) {
    const { status: before, lost: wasLost } = this;
    // A new operation has none of the last one's rankings, calls or rulings, which the address may name.
    if (before && (before.operation ?? "") !== (status.operation ?? "")) {
      if (!location.hash.startsWith("#/district")) history.replaceState(null, "", "#/");
      return location.reload();
    }
    this.status = status;
    this.#skewMs = Date.parse(status.now) - Date.now();
    this.lost = false;
    this.rulingsSeen = status.rulings;
    nameTheRegion(!!this.home);
    byId("districts-link").hidden = !status.districts;
    byId("rulings-link").hidden = !this.mayRule;
    byId("file-report").hidden = status.holder.role !== "responder" && !this.mayRule;
    this.#takeLinks(status);
    if (status.gravest) this.alarm.take("", status.gravest, this.now);
    if (!before) this.#fetchContext();
    else if (wasLost || status.rulings !== before.rulings || status.hidings !== before.hidings || status.changes !== before.changes) this.#fetchContext();
    else if (status.handlings !== before.handlings) this.#fetchIncidents();
    if (JSON.stringify(status.calls) !== JSON.stringify(before?.calls) || status.urgent !== before?.urgent) this.#newCalls = true;
    this.#showNewCalls();
  }

  /** Fetches them one page at a time, however fast they come. */
  async #showNewCalls() {
    if (!this.#newCalls || this.#showingCalls || !/^#\/(calls|scenes)/.test(location.hash)) return;
    [this.#newCalls, this.#showingCalls] = [false, true];
    await this.#renew();
    this.#showingCalls = false;
  }

  /** @param {Ranking} ranking */
  #ranked(ranking) {
    const before = this.latest;
    const ahead = before ? ranking.epoch - before.epoch || ranking.revision - before.revision : 1;
    if (ahead < 0 && !this.status?.fresh) return;
    if (ranking.epoch !== before?.epoch) this.previous = before?.epoch === ranking.epoch - 1 ? before : undefined;
    this.latest = ranking;
    // The view may have to wait for its data. What the header says and who is missing change together, and at once.
    this.#steadiness.through(() => showHeader(this, this.#shown.ranking));
    showPanels(this, this.#shown);
    this.#renewInTurn();
    if (ahead !== 0) this.#inTurn("context", () => this.#fetchContext());
  }

  #renewInTurn() {
    this.#inTurn(location.hash, () => this.#renew());
  }

  /**
   * Runs a job, or else once more after the one of that name that is under way. On a slow device or link,
   * each ranking's requests would otherwise pile up, and a commander's decision would wait behind them all.
   * @param {string} name
   * @param {() => Promise<unknown>} job
   */
  async #inTurn(name, job) {
    const isUnderWay = this.#jobsDue.has(name);
    this.#jobsDue.set(name, true);
    if (isUnderWay) return;
    try {
      while (this.#jobsDue.get(name)) {
        this.#jobsDue.set(name, false);
        await job();
      }
    } finally {
      this.#jobsDue.delete(name);
    }
  }

  /** Fetches what stands around the latest ranking, which never waits for it. */
  async #fetchContext() {
    const { latest, changes: known } = this;
    const bringsOwnRuling = this.#ownRuling > 0 && this.#ownRuling <= (this.status?.rulings ?? 0);
    const turn = ++this.#fetching;
    const since = Math.min(this.#changesFrom, Math.max((this.status?.latest?.epoch ?? 0) - this.shift, 0));
    try {
      /** @type {[Geography, Change[], LateEvents, Incidents, Ranking | undefined]} */
      const [geography, changes, { events: late, total: lateTotal }, incidents, previous] = await Promise.all([
        this.hub.get("/v1/map"),
        this.#fetchChanges(known.length > 0 ? `after=${known.at(-1)?.seq}` : `since=${since}`),
        fetchLate(this),
        fetchNewest(this),
        this.previous ?? (latest && this.rankingOf(latest.epoch - 1)),
      ]);
      // A restore may have taken back announcements that this board knows.
      const all = changes.some((c) => c.type === "restore") ? await this.#fetchChanges(`since=${since}`) : [...known, ...changes];
      const mayBeRedrawn = this.districts.length === 0 || changes.some((c) => c.type === "rules" || c.type === "restore");
      /** @type {{districts: District[]}} */
      const { districts } = mayBeRedrawn && this.status?.districts ? await this.hub.get("/v1/districts?borders") : this;
      if (turn < this.#fetched) return;
      [this.#fetched, this.#changesFrom] = [turn, since];
      learnNames(geography.names, districts);
      Object.assign(this, { geography, districts, late, lateTotal, incidents, changes: all }, latest?.epoch === this.latest?.epoch && { previous });
    } catch {
      this.#failed = true;
    }
    if (!bringsOwnRuling) return this.#renewInTurn();
    this.#ownRuling = 0;
    return this.show();
  }

  #again() {
    const { view = "" } = document.body.dataset;
    if (this.#failed) {
      this.#failed = false;
      this.#fetchContext();
    } else if (view === "live" && this.late.some((e) => this.#mayGainMore(e))) this.#inTurn("late", () => this.#fetchLate());
    else if (changeBetweenRankings.includes(view)) this.#renewInTurn();
    if (this.#lostShown !== JSON.stringify(lostSinceRanking(this))) this.#renewInTurn();
    const showsDurations = this.silences.length > 0 || !!this.status?.idle?.length || this.latest?.complete === false;
    if (!showsDurations || this.#steadiness.pressed) return;
    showPanels(this, this.#shown);
    this.map.drawBackdrop();
  }

  /**
   * The texts and photos of a late event come in between rankings, soon after it is announced.
   * @param {LateEvent} e
   */
  #mayGainMore(e) {
    return this.now - Date.parse(e.announced_at) < lateFillsMs;
  }

  async #fetchLate() {
    const turn = this.#fetching;
    const late = await fetchLate(this).catch(() => undefined);
    if (!late || turn !== this.#fetching || JSON.stringify(late.events) === JSON.stringify(this.late)) return;
    [this.late, this.lateTotal] = [late.events, late.total];
    this.#renewInTurn();
  }

  /** @param {Pulse} status */
  #takeLinks({ links, idle }) {
    Object.assign(this, links, { unlinked: links.unlinked ?? undefined });
    const before = this.#linksShown;
    this.#linksShown = JSON.stringify([this.silences.map((s) => s.id), this.unlinked, this.limited, this.backlog, idle]);
    if (this.#linksShown === before || this.#drawn === 0) return;
    if (document.body.dataset.view === "calls") this.#renew();
    else this.#showBeside();
  }

  async #fetchIncidents() {
    const turn = ++this.#fetching;
    const incidents = await fetchNewest(this).catch(() => undefined);
    if (incidents && turn === this.#fetching) this.incidents = incidents;
    else this.#failed = true;
    this.#renew();
  }

  #showBeside() {
    if (this.#steadiness.pressed) {
      this.#held = true;
      return;
    }
    showPanels(this, this.#shown);
    this.map.show(this, this.#shown);
  }

  /** @param {string} ending */
  async #download(ending) {
    const ranking = this.#shown.ranking ?? this.latest;
    if (!ranking) return toast("There is no ranking to save yet.");
    try {
      const { query } = ranking;
      const asked = query && new URLSearchParams({ kind: query.kind ?? "", bbox: String(query.bbox ?? ""), k: String(query.k), published_at: ranking.published_at });
      const path = `${rankingsOf(ranking.district)}/${asked ? `latest.${ending}?${asked}` : `${ranking.epoch}.${ending}?revision=${ranking.revision}`}&download`;
      const name = query ? `crest-top-${query.k}-${query.kind ?? "events"}` : `crest-${ranking.district ? ranking.district + "-" : ""}${ranking.epoch}-r${ranking.revision}`;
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
    const href = URL.createObjectURL(await (await this.hub.fetch(path, { deadlineMs: longDeadlineMs })).blob());
    Object.assign(make("a", ""), { href, download }).click();
    setTimeout(() => URL.revokeObjectURL(href), longDeadlineMs); // A phone first asks its user, and only then reads the file.
  }
}
