// @ts-check
// The board's connection to its hub. The types are those of docs/api.md.

/**
 * @typedef {{lat: number, lon: number}} Place
 * @typedef {{rank: number, id: string, score: number, reporters: number, cloudlets: number, trend: string,
 *   kind: string, title: string, location: Place | null, place?: string, names?: string[],
 *   photos: {url: string}[]}} RankedEvent
 * @typedef {{id: string, reason: string, since: string}} Missing
 * @typedef {{guard: string, score: number, name?: string, location?: Place}} Unresolved
 * @typedef {{epoch: number, revision: number, ends_at: string, complete: boolean, producers: {id: string}[],
 *   missing: Missing[], events: RankedEvent[], unresolved?: Unresolved[]}} Ranking
 * @typedef {{seq: number, epoch: number, type: string, from?: string[], to?: string[],
 *   ruling?: number, action?: string, by?: string, note?: string}} Change
 * @typedef {{now: string, epoch_ms: number, changes: number, hub: string, role: string, fresh: boolean, behind_ms: number | null}} Status
 * @typedef {{status(s: Status): void, ranking(r: Ranking): void, lost(): void, refused(): void}} Listener
 */

// The hub sends its status every second, so this much silence means a cut link.
const silenceMs = 4000;
const retryMs = 1000;

class Refused extends Error {}

export class Hub {
  #token;
  #closed = new AbortController();

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  close() {
    this.#closed.abort();
  }

  /**
   * Paths are made relative, so the board also works under a proxy's prefix.
   * @param {string} path
   * @param {AbortSignal} [signal]
   */
  async get(path, signal = this.#closed.signal) {
    const response = await fetch("." + path, { headers: { Authorization: "Bearer " + this.#token }, signal });
    if (response.status === 401) throw new Refused();
    if (!response.ok) throw new Error(`${path}: ${response.status}`);
    return response;
  }

  /**
   * Follows the hub until it is closed or refuses the token.
   * @param {Listener} listener
   */
  async follow(listener) {
    while (!this.#closed.signal.aborted) {
      const error = await this.#listen(listener).catch((error) => error);
      if (this.#closed.signal.aborted) return;
      if (error instanceof Refused) return listener.refused();
      listener.lost();
      await new Promise((resolve) => setTimeout(resolve, retryMs));
    }
  }

  /**
   * Reads server-sent events by hand, because EventSource cannot send a token.
   * @param {Listener} listener
   */
  async #listen(listener) {
    const connection = new AbortController();
    const hangUp = () => connection.abort();
    this.#closed.signal.addEventListener("abort", hangUp, { signal: connection.signal });
    let watchdog = setTimeout(hangUp, 2 * silenceMs); // connecting takes a few round trips
    try {
      const response = await this.get("/v1/rankings/stream", connection.signal);
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      for (let rest = ""; reader; ) {
        const { value, done } = await reader.read();
        if (done) return;
        clearTimeout(watchdog);
        watchdog = setTimeout(hangUp, silenceMs);
        const messages = (rest + value).split("\n\n");
        rest = messages.pop() ?? "";
        for (const message of messages) deliver(message, listener);
      }
    } finally {
      clearTimeout(watchdog);
      hangUp();
    }
  }
}

/**
 * @param {string} message
 * @param {Listener} listener
 */
function deliver(message, listener) {
  const [, name, data = ""] = /^event: (\w+)\ndata: (.*)$/s.exec(message) ?? [];
  if (name === "status" || name === "ranking") listener[name](JSON.parse(data));
}
