// The alarm, which sounds when a new scene comes among the gravest that nobody has, or one with a team has grave news, until someone silences it or decides on that scene.

import { byId, setText } from "./dom.js";
import { session } from "./session.js";

const mutedKey = "crest-muted";
export const listed = 5;
const repeatMs = 5000;
// A wait adds a point at a time. A scene that gains this many at once has had worse news.
const worsening = 10;
// A call this new cannot have been waiting below the list.
const newMs = 120_000;
/** @typedef {Pick<Gravest, "scenes" | "with_news">} Lists */
// The hertz of each note, and the seconds that it lasts.
const notes = [880, 660, 880, 660];
const noteSeconds = 0.2;

/**
 * Names a scene, or else its news, since each message that makes it graver must sound.
 * @param {GraveScene} s
 */
const keyOf = ({ id, said }) => (said ? `${said.received} ${said.urgency} ${said.text}` : id);

export class Alarm {
  /** @type {AudioContext | undefined} A browser lets it start only once its user has touched the page. */
  #audio;
  /** @type {Map<string, Lists>} each list as it last was, by its district */
  #lists = new Map();
  /** @type {Map<string, GraveScene>} the scenes that have been listed, as they last were */
  #known = new Map();
  /** @type {Set<string>} the scenes that it sounds for */
  #ringing = new Set();
  #soundedAt = -Infinity;
  #changed;

  /** @param {() => void} changed is told when someone silences it */
  constructor(changed) {
    this.#changed = changed;
    if ("AudioContext" in window) this.#audio = Object.assign(new AudioContext(), { onstatechange: () => this.tick() });
    for (const touch of ["click", "keydown"]) addEventListener(touch, () => this.#audio?.resume());
    byId("sound").onclick = () => this.#press();
    byId("sound").hidden = false;
    this.tick();
  }

  get #isMuted() {
    return !!session[mutedKey];
  }

  /** Whether the browser keeps it from sounding. */
  get isBlocked() {
    return !this.#isMuted && this.#audio?.state !== "running";
  }

  /** @param {GraveScene} s */
  ringsFor(s) {
    return this.#ringing.has(keyOf(s));
  }

  /**
   * Takes a list as it is now. The first of each sounds nothing, and nor does a scene that moves up because another has been taken.
   * @param {string} district or "" for all of the reader's
   * @param {Lists} lists
   * @param {number} now
   */
  take(district, { scenes, with_news = [] }, now) {
    const before = this.#lists.get(district);
    const bar = !before ? Infinity : (before.scenes[listed - 1]?.urgency ?? -Infinity);
    for (const s of scenes) {
      const was = this.#known.get(s.id);
      const isWorse = !!was && (s.urgency >= was.urgency + worsening || (s.report === "nobody-found" && was.report !== s.report));
      const isNew = !was && (s.urgency > bar || now - Date.parse(s.received) < newMs);
      if (before && (isWorse || isNew)) this.#ringing.add(s.id);
      this.#known.set(s.id, s);
    }
    // Grave news sounds also when it moves up, since nobody has read it.
    for (const s of with_news) {
      if (before && s.said?.urgency && !this.#known.has(keyOf(s))) this.#ringing.add(keyOf(s));
      if (s.said) this.#known.set(keyOf(s), s);
    }
    // Only one district's page is on show at a time.
    if (district) this.leave(district);
    this.#lists.set(district, { scenes, with_news });
    this.#dropUnlisted();
  }

  /** @param {string} [shown] the district whose page is on show, if any */
  leave(shown) {
    for (const district of this.#lists.keys()) if (district && district !== shown) this.#lists.delete(district);
  }

  #dropUnlisted() {
    const all = [...this.#lists.values()].flatMap((l) => [...l.scenes, ...l.with_news.filter((s) => s.said)]).map(keyOf);
    for (const key of this.#ringing) if (!all.includes(key)) this.#ringing.delete(key);
    this.tick();
  }

  tick() {
    const isRinging = this.#ringing.size > 0;
    setText("sound", isRinging ? "Silence" : this.#isMuted ? "Sound off" : this.isBlocked ? "Sound blocked" : "Sound on");
    byId("sound").className = isRinging ? "ringing" : this.isBlocked || this.#isMuted ? "blocked" : "";
    byId("sound").title = isRinging ? "A grave scene or grave news has come. Live shows it." : this.isBlocked ? "The browser allows no alarm until you click this page." : "The alarm for grave scenes";
    byId("no-sound").hidden = !this.isBlocked;
    if (isRinging && !this.#isMuted && !this.isBlocked && performance.now() - this.#soundedAt >= repeatMs) this.#sound();
  }

  #press() {
    if (this.#ringing.size > 0) this.#ringing.clear();
    else if (this.#isMuted || this.isBlocked) {
      delete session[mutedKey];
      this.#audio?.resume().then(() => this.#sound()); // so that its user knows how loud it is
    } else session[mutedKey] = "yes";
    this.tick();
    this.#changed();
  }

  #sound() {
    if (!this.#audio) return;
    this.#soundedAt = performance.now();
    const { currentTime: start, destination } = this.#audio;
    const tone = new OscillatorNode(this.#audio, { type: "square" });
    notes.forEach((hertz, i) => tone.frequency.setValueAtTime(hertz, start + i * noteSeconds));
    tone.connect(new GainNode(this.#audio, { gain: 0.25 })).connect(destination);
    tone.start(start);
    tone.stop(start + notes.length * noteSeconds);
  }
}
