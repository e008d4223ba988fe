// The board's connection to the hubs. It follows one, and moves on to the next when that one fails.

import { openStream, silenceMs } from "./stream.js";
import { messageOf } from "./words.js";

/** @typedef {{method?: string, body?: string, headers?: Record<string, string>, signal?: AbortSignal, priority?: RequestPriority, hub?: string, deadlineMs?: number}} Asking hub is another hub to ask */
/** @typedef {{status(s: Pulse): void, ranking(r: Ranking): void, lost(): void, refused(): void}} Listener */

const retryMs = 1000;
// A hub that is out of touch with the others gets this long before the next is tried.
const unfreshMs = 2000;
// A decision on calls counts once by its key, so it is sent again for this long while the hubs change their leader.
const electionMs = 8000;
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

/** Returns the header that makes a request count once, even if the browser repeats it unasked. crypto.randomUUID is missing over plain HTTP. */
export const onceOnly = () => ({ "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") });

export class Hub {
  #token;
  /** The hubs' addresses, the one in use first. The page's own is relative, so that it works under a proxy's prefix. */
  #addresses = ["."];
  /** When the last bytes of the stream came, by this device's clock. */
  heardAt = 0;
  /** @type {Set<AbortController>} the requests that may be under way, which end when the board leaves their hub */
  #pending = new Set();
  /** @type {{request: string, headers: Record<string, string>} | undefined} the last post, if no hub has said what became of it */
  #unanswered;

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
   * Holds the page until the reply has come, since a browser that is about to print waits for nothing else.
   * @template T
   * @param {string} path
   * @returns {T}
   */
  getAtOnce(path) {
    const request = new XMLHttpRequest();
    request.open("GET", this.#addresses[0] + path, false);
    request.setRequestHeader("Authorization", "Bearer " + this.#token);
    request.send();
    if (request.status !== 200) throw new Refusal(request.status, `the hub answered ${request.status}`);
    return JSON.parse(request.responseText);
  }

  /**
   * A retry of a post that got no answer goes under the same key, so the hubs say what became of the first.
   * @template T
   * @param {string} path
   * @param {object} body
   * @returns {Promise<T>}
   */
  async post(path, body) {
    const request = JSON.stringify([path, body]);
    const headers = this.#unanswered?.request === request ? this.#unanswered.headers : onceOnly();
    this.#unanswered = undefined;
    try {
      for (const until = performance.now() + (/^\/v1\/(calls|scenes)/.test(path) ? electionMs : 0); ; ) {
        try {
          return await this.get(path, { method: "POST", body: JSON.stringify(body), headers });
        } catch (error) {
          if (!(error instanceof Refusal && error.status === 503) || performance.now() >= until) throw error;
        }
        await new Promise((resolve) => setTimeout(resolve, retryMs));
      }
    } catch (error) {
      if (isFinal(error)) throw error;
      this.#unanswered = { request, headers };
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
      const refusal = await this.#listen(listener);
      if (this.heardAt !== before) [failures, refused] = [0, false];
      refused ||= refusal === 401 || refusal === 403;
      const triedAll = ++failures % this.#addresses.length === 0;
      if (refused && triedAll) return listener.refused();
      listener.lost();
      for (const request of this.#pending) this.#giveUp(request);
      this.#addresses.push(...this.#addresses.splice(0, 1));
      if (triedAll) await new Promise((resolve) => setTimeout(resolve, retryMs));
    }
  }

  /**
   * Passes on what the hub in use says, for as long as it is worth listening to.
   * @param {Listener} listener
   * @returns {Promise<number | undefined>} the status of its refusal, if any
   */
  #listen(listener) {
    const port = openStream({ url: new URL(this.#addresses[0] + "/v1/rankings/stream?lean", location.href).href, token: this.#token });
    return new Promise((resolve) => {
      /** @param {number} [refusal] */
      const leave = (refusal) => {
        clearTimeout(watchdog);
        port.postMessage(false);
        port.onmessage = null;
        port.close();
        resolve(refusal);
      };
      // The stream says when the hub is silent, unless its worker has died.
      const watch = () => setTimeout(leave, 3 * silenceMs);
      let [watchdog, freshAt] = [watch(), NaN];
      onpagehide = () => leave();
      port.onmessage = (/** @type {MessageEvent<import("./stream.js").News>} */ { data: news }) => {
        if (news.name === "end") return leave(news.status);
        port.postMessage(true);
        clearTimeout(watchdog);
        [watchdog, this.heardAt] = [watch(), Date.now()];
        if (news.name === "ranking") listener.ranking(JSON.parse(news.data));
        if (news.name !== "status") return;
        const { fresh } = this.#deliver(JSON.parse(news.data), listener);
        if (fresh || !freshAt) freshAt = this.heardAt;
        if (this.#addresses.length > 1 && this.heardAt - freshAt > unfreshMs) leave();
      };
    });
  }

  /**
   * @param {Pulse} status
   * @param {Listener} listener
   */
  #deliver(status, listener) {
    if (this.#addresses.length === 1) {
      this.#addresses.push(...Object.entries(status.hubs).flatMap(([id, url]) => (id === status.hub ? [] : [url])));
    }
    listener.status(status);
    return status;
  }
}
