// @ts-check
// The board's state, and the header that says how far to trust it.

import { byId, clock, duration, setText } from "./dom.js";
import { showEvents } from "./events.js";
import { showChanges, showMissing, showUnresolved } from "./panels.js";
import { Photos } from "./photos.js";

// A ranking is overdue this long after the end of its epoch.
const graceMs = 10_000;
const recentChanges = 8;

export class Board {
  #hub;
  #photos;
  /** @type {import("./hub.js").Ranking | null} */
  #ranking = null;
  /** @type {import("./hub.js").Status | null} */
  #status = null;
  /** When the status came, by this device's clock, which may be wrong by any amount. */
  #heardAt = 0;
  #lost = false;
  /** @type {import("./hub.js").Change[]} */
  #changes = [];
  #changesAsked = -1;

  /** @param {import("./hub.js").Hub} hub */
  constructor(hub) {
    this.#hub = hub;
    this.#photos = new Photos(hub);
    this.clear();
  }

  clear() {
    this.#lost = false;
    this.#changes = [];
    this.ranking(null);
  }

  /** @param {import("./hub.js").Status} status */
  status(status) {
    this.#status = status;
    this.#heardAt = Date.now();
    this.#lost = false;
    this.showHeader();
    this.#fetchChanges(status);
  }

  /** @param {import("./hub.js").Ranking | null} ranking */
  ranking(ranking) {
    this.#ranking = ranking;
    showEvents(ranking, this.#photos);
    showMissing(ranking);
    showUnresolved(ranking?.unresolved ?? []);
    this.#showChanges();
    this.showHeader();
  }

  lost() {
    this.#lost = true;
    this.showHeader();
  }

  showHeader() {
    const r = this.#ranking;
    const silence = Date.now() - this.#heardAt;
    const age = r && this.#status ? Date.parse(this.#status.now) + silence - Date.parse(r.ends_at) : 0;
    const coverage = r
      ? `${r.complete ? "Complete" : "Partial"}: ${r.producers.length} of ${r.producers.length + r.missing.length} cloudlets`
      : "";
    const alarm = this.#alarm(age, silence);
    const source = this.#status && this.#status.role !== "lone" ? ` · hub ${this.#status.hub}, ${this.#status.role}` : "";
    setText("epoch", r ? `Epoch ${r.epoch}` + (r.revision > 1 ? `, revision ${r.revision}` : "") + source : "");
    setText("age", r ? `As of ${clock(Date.parse(r.ends_at), true)}, ${duration(age)} ago` : "");
    setText("coverage", coverage);
    setText("alarm", alarm);
    byId("alarm").hidden = !alarm;
    document.body.classList.toggle("stale", !!alarm);
    document.body.classList.toggle("partial", !!r && !r.complete);
    document.title = [alarm && "STALE", coverage, "crest"].filter(Boolean).join(" · ");
  }

  /**
   * Says why the board is stale, if it is.
   * @param {number} age
   * @param {number} silence
   */
  #alarm(age, silence) {
    if (!this.#status) return this.#lost ? "Cannot reach the hub. Trying again…" : "";
    if (this.#lost) return `STALE: no contact with the hub for ${duration(silence)}. Trying again…`;
    const { hub, fresh, behind_ms } = this.#status;
    if (!fresh) {
      const since = behind_ms === null ? "since it started" : `for ${duration(behind_ms)}`;
      return `STALE: hub ${hub} has been out of touch with the other hubs ${since}. Another hub may have a newer ranking.`;
    }
    const overdue = age - this.#status.epoch_ms;
    return overdue > graceMs ? `STALE: the hub has stopped publishing. The next ranking is ${duration(overdue)} overdue.` : "";
  }

  #showChanges() {
    showChanges(this.#changes, this.#status?.epoch_ms ?? 0, this.#ranking?.events ?? []);
  }

  /** @param {import("./hub.js").Status} status */
  async #fetchChanges({ changes }) {
    if (changes === this.#changesAsked) return;
    this.#changesAsked = changes;
    try {
      const response = await this.#hub.get(`/v1/changes?after=${Math.max(0, changes - recentChanges)}`);
      const reply = await response.json();
      if (changes === this.#changesAsked) this.#changes = reply.changes;
      this.#showChanges();
    } catch {
      this.#changesAsked = -1; // the next status tries again
    }
  }
}
