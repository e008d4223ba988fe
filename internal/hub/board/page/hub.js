// The board's connection to the hubs. It follows one, and moves on to the next when that one fails.

import { messageOf } from "./words.js";

/** @typedef {{method?: string, body?: string, headers?: Record<string, string>, signal?: AbortSignal, priority?: RequestPriority, hub?: string, deadlineMs?: number}} Asking hub is another hub to ask */
/** @typedef {{status(s: Pulse): void, ranking(r: Ranking): void, lost(): void, refused(): void}} Listener */

// The hub sends its status every second, so this much silence means a cut link.
const silenceMs = 4000;
const retryMs = 1000;
// A hub that is out of touch with the others gets this long before the next is tried.
const unfreshMs = 2000;
const usualDeadlineMs = 15_000;
/** The deadline for a file, and for what must cross the cloudlets' links. */
export const longDeadlineMs = 180_000;

/** A reply with an error status. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Says whether a hub has refused a request itself, so that sending it again would not help.
 * @param {unknown} error
 */
export function isFinal(error) {
  return error instanceof Refusal && error.status < 500;
}

export class Hub {
  #token;
  /** The hubs' addresses, the one in use first. The page's own is relative, so that it works under a proxy's prefix. */
  #addresses = ["."];
  /** When the last bytes of the stream came, by this device's clock. */
  heardAt = 0;
  /** @type {Set<AbortController>} the requests that may be under way, which end when the board leaves their hub */
  #pending = new Set();

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /**
   * Makes a request that ends by its deadline, body and all.
   * @param {string} path
   * @param {Asking} [options]
   */
  fetch(path, { deadlineMs = usualDeadlineMs, signal, ...options } = {}) {
    const request = new AbortController();
    signal?.addEventListener("abort", () => request.abort(signal.reason));
    this.#pending.add(request);
    setTimeout(() => this.#giveUp(request), deadlineMs);
    return this.#send(path, { ...options, signal: request.signal });
  }

  /** @param {AbortController} request */
  #giveUp(request) {
    request.abort(new Error("The hub did not answer."));
    this.#pending.delete(request);
  }

  /**
   * @param {string} path
   * @param {Asking} options
   */
  async #send(path, { hub = this.#addresses[0], ...options }) {
    const headers = { ...options.headers, Authorization: "Bearer " + this.#token };
    const response = await fetch(hub + path, { ...options, headers }).catch((error) => {
      throw error instanceof TypeError ? new Error("The hub cannot be reached.") : error;
    });
    if (response.ok) return response;
    const reply = await response.json().catch((error) => {
      if (error instanceof SyntaxError) return {};
      throw error; // Half a refusal is no answer.
    });
    throw new Refusal(response.status, reply.error ?? `the hub answered ${response.status}`);
  }

  /**
   * @template T
   * @param {string} path
   * @param {Asking} [options]
   * @returns {Promise<T>}
   */
  async get(path, options) {
    return (await this.fetch(path, options)).json();
  }

  /**
   * @template T
   * @param {string} path
   * @param {object} body
   * @returns {Promise<T>}
   */
  async post(path, body) {
    try {
      return await this.get(path, { method: "POST", body: JSON.stringify(body) });
    } catch (error) {
      if (isFinal(error)) throw error;
      throw new Error(`It may or may not have been recorded: look before you repeat it. (${messageOf(error)})`);
    }
  }

  /**
   * Follows the hubs until none of them takes the token.
   * @param {Listener} listener
   */
  async follow(listener) {
    for (let failures = 0, refused = false; ; ) {
      const before = this.heardAt;
      const error = await this.#listen(listener).catch((error) => error);
      if (this.heardAt !== before) [failures, refused] = [0, false];
      refused ||= error instanceof Refusal && [401, 403].includes(error.status);
      const triedAll = ++failures % this.#addresses.length === 0;
      if (refused && triedAll) return listener.refused();
      listener.lost();
      for (const request of this.#pending) this.#giveUp(request);
      this.#addresses.push(...this.#addresses.splice(0, 1));
      if (triedAll) await new Promise((resolve) => setTimeout(resolve, retryMs));
    }
  }

  /**
   * Reads server-sent events by hand, because EventSource cannot send a token.
   * @param {Listener} listener
   */
  async #listen(listener) {
    const connection = new AbortController();
    const hangUp = () => connection.abort();
    let watchdog = setTimeout(hangUp, 2 * silenceMs); // connecting takes a few round trips
    try {
      const response = await this.#send("/v1/rankings/stream", { signal: connection.signal });
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      for (let rest = "", freshAt = Date.now(); reader; ) {
        const { value, done } = await reader.read();
        if (done) return;
        clearTimeout(watchdog);
        watchdog = setTimeout(hangUp, silenceMs);
        this.heardAt = Date.now();
        const messages = (rest + value).split("\n\n");
        rest = messages.pop() ?? "";
        for (const message of messages) {
          const status = this.#deliver(message, listener);
          if (status?.fresh) freshAt = this.heardAt;
          else if (status && this.#addresses.length > 1 && this.heardAt - freshAt > unfreshMs) return;
        }
      }
    } finally {
      clearTimeout(watchdog);
      hangUp();
    }
  }

  /**
   * @param {string} message
   * @param {Listener} listener
   * @returns {Pulse | undefined} the status, if the message is one
   */
  #deliver(message, listener) {
    const [, name, data = ""] = /^event: (\w+)\ndata: (.*)$/s.exec(message) ?? [];
    if (name === "ranking") listener.ranking(JSON.parse(data));
    if (name !== "status") return;
    /** @type {Pulse} */
    const status = JSON.parse(data);
    if (this.#addresses.length === 1) {
      this.#addresses.push(...Object.entries(status.hubs).flatMap(([id, url]) => (id === status.hub ? [] : [url])));
    }
    listener.status(status);
    return status;
  }
}
