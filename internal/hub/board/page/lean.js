// Puts the status and the ranking together from a lean stream, which sends only what has changed.

/**
 * Applies a JSON merge patch, but keeps a null.
 * @param {any} target
 * @param {any} patch
 */
function merged(target, patch) {
  if (typeof patch !== "object" || !patch || Array.isArray(patch)) return patch;
  const result = { ...target };
  for (const [name, value] of Object.entries(patch)) result[name] = merged(result[name], value);
  return result;
}

export class LeanState {
  /** @type {{latest?: {epoch: number, revision: number}, photos?: Record<number, Photo[] | null>}} */
  #status = {};
  /** The hub's clock less the one that never jumps. */
  #offsetMs = 0;
  /** @type {Ranking | undefined} */
  #latest;
  /** @type {string | undefined} the latest as JSON, with its present photos */
  ranking;

  /** @param {Ranking} ranking */
  takeRanking(ranking) {
    [this.#latest, this.ranking] = [ranking, JSON.stringify(ranking)];
  }

  /**
   * Returns the whole status as JSON.
   * @param {{now?: string, photos?: object}} patch
   */
  patch(patch) {
    this.#status = merged(this.#status, patch);
    const [{ photos, ...status }, ranking] = [this.#status, this.#latest];
    if (patch.now) this.#offsetMs = Date.parse(patch.now) - performance.now();
    const areOfRanking = !!ranking && status.latest?.epoch === ranking.epoch && status.latest.revision === ranking.revision;
    if (patch.photos && areOfRanking) this.takeRanking({ ...ranking, events: ranking.events.map((e, i) => ({ ...e, photos: photos?.[i] ?? [] })) });
    return JSON.stringify({ ...status, now: new Date(performance.now() + this.#offsetMs) });
  }
}
