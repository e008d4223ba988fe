// What has changed on a crew's page, and stays marked until the crew has seen it.

/**
 * Names a message, or a commander's words.
 * @param {Call} c
 * @param {CallPast} p
 */
const keyOf = (c, { decision: d, producer, seq, text }) => `${c.id} ${d ? `${d.at} ${d.note} ${d.answer}` : `${producer} ${seq} ${text}`}`;

/**
 * Gives the message that heads a row.
 * @param {Call} c
 */
export const headOf = (c) => ({ ...c, decision: undefined });

/** @param {Call} c */
const keysOf = (c) => [headOf(c), ...c.history.filter(({ decision: d }) => !d || (!d.report && (d.note || d.answer)))].map((p) => keyOf(c, p));

/**
 * A scene's ID changes when its oldest call is closed.
 * @param {Scene} a
 * @param {Scene} b
 */
export const shareACall = (a, b) => a.calls.some((id) => b.calls.includes(id));

export class CrewNews {
  /** @type {Scene[] | undefined} */
  #last;
  /** @type {Set<string>} all that has been on the page */
  #known = new Set();
  /** @type {Set<string>} */
  #unread = new Set();
  /** @type {Scene[]} */
  #gone = [];
  /** @type {Set<string>} the calls that the crew itself has closed or handed back */
  givenUp = new Set();

  /**
   * Takes the crew's scenes as they are now, and reports whether anything has come or gone. Nothing has the first time.
   * @param {Scene[]} scenes
   */
  take(scenes) {
    const [unread, gone] = [this.#unread.size, this.gone];
    for (const c of scenes.flatMap((s) => s.households ?? [])) {
      for (const key of keysOf(c).filter((key) => !this.#known.has(key))) {
        this.#known.add(key);
        if (this.#last) this.#unread.add(key);
        this.givenUp.delete(c.id);
      }
    }
    this.#gone = [...this.#gone, ...(this.#last ?? [])].filter((was) => !scenes.some((s) => shareACall(s, was)));
    const isBack = !!this.#last && scenes.some((s) => !this.#last?.some((was) => shareACall(s, was)));
    this.#last = scenes;
    return this.#unread.size > unread || isBack || this.gone.some((s) => !gone.includes(s));
  }

  /** The scenes that others have taken off the page. */
  get gone() {
    return this.#gone.filter((s) => s.calls.some((id) => !this.givenUp.has(id)));
  }

  /**
   * @param {Call} c
   * @param {CallPast} p
   */
  isNew(c, p) {
    return this.#unread.has(keyOf(c, p));
  }

  /** @param {Scene} s */
  hasNews({ households = [] }) {
    return households.flatMap(keysOf).some((key) => this.#unread.has(key));
  }

  /** @param {Scene} s as the crew has seen it */
  read(s) {
    for (const key of (s.households ?? []).flatMap(keysOf)) this.#unread.delete(key);
    this.#gone = this.#gone.filter((other) => other !== s);
  }
}
