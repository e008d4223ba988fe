// A hub's stream, read once for all the tabs of a browser. Over plain HTTP a browser has six
// connections to a hub, and a stream for each tab would leave none for requests.
// This file is also the worker that the tabs share.

import { LeanState } from "./lean.js";
import { blocksCookies } from "./session.js";

/** @typedef {{url: string, token: string}} Source */
/**
 * @typedef {{name: "status" | "ranking", data: string} | {name: "bytes"} | {name: "end", status?: number}} News
 * "bytes" says that a long message is on its way, and "end" has the status of the hub's refusal, if any.
 */

// The hub sends its status at least every two seconds, so this much silence means a cut link.
export const silenceMs = 5000;
// A tab answers all news. One that has not for this long is frozen or gone.
const goneMs = 30_000;

/**
 * Returns a port that gives a stream's news. Answer each with true, or send false to leave.
 * @param {Source} source
 */
export function openStream(source) {
  const port = "SharedWorker" in globalThis && !blocksCookies ? new SharedWorker("stream.js", { type: "module" }).port : servedHere();
  port.postMessage(source);
  return port;
}

/** For the many phones that have no shared workers. */
function servedHere() {
  const { port1, port2 } = new MessageChannel();
  serve(port1);
  return port2;
}

addEventListener("connect", (event) => /** @type {MessageEvent} */ (event).ports.forEach(serve));

/** @type {Map<string, Stream>} by address and token, since each token may see other things */
const streams = new Map();

/** @param {MessagePort} tab */
function serve(tab) {
  tab.onmessage = ({ data: source }) => {
    const key = JSON.stringify(source);
    const stream = streams.get(key) ?? new Stream(source, () => streams.delete(key));
    streams.set(key, stream);
    stream.add(tab);
  };
}

class Stream {
  /** @type {Map<MessagePort, {answeredAt: number, ranking?: string}>} each tab, with the ranking that it has */
  #tabs = new Map();
  #state = new LeanState();
  #connection = new AbortController();

  /**
   * @param {Source} source
   * @param {() => void} ended
   */
  constructor(source, ended) {
    this.#connection.signal.onabort = ended;
    this.#read(source).then((status) => this.#end(status), () => this.#end());
  }

  /** @param {MessagePort} tab */
  add(tab) {
    const state = { answeredAt: performance.now() };
    this.#tabs.set(tab, state);
    tab.onmessage = ({ data: stays }) => (stays ? (state.answeredAt = performance.now()) : this.#drop(tab));
  }

  /**
   * @param {MessagePort} tab
   * @param {number} [status]
   */
  #drop(tab, status) {
    tab.postMessage({ name: "end", status });
    this.#tabs.delete(tab);
    if (this.#tabs.size === 0) this.#connection.abort();
  }

  /** @param {number} [status] */
  #end(status) {
    for (const tab of this.#tabs.keys()) this.#drop(tab, status);
  }

  /**
   * Reads server-sent events by hand, because EventSource cannot send a token. It gives the status of a refusal.
   * @param {Source} source
   */
  async #read({ url, token }) {
    let watchdog = setTimeout(() => this.#end(), 2 * silenceMs); // connecting takes a few round trips
    const response = await fetch(url, { headers: { Authorization: "Bearer " + token }, cache: "no-store", signal: this.#connection.signal });
    if (!response.ok || !response.body) return response.status;
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = ""; ; ) {
      const { value, done } = await reader.read();
      if (done) return;
      clearTimeout(watchdog);
      watchdog = setTimeout(() => this.#end(), silenceMs);
      const messages = (rest + value).split("\n\n");
      rest = messages.pop() ?? "";
      for (const message of messages) this.#pass(message);
      if (messages.length === 0) this.#tell({ name: "bytes" });
    }
  }

  /** @param {News} news */
  #tell(news) {
    for (const [tab, { answeredAt }] of this.#tabs) {
      if (performance.now() - answeredAt > goneMs) this.#drop(tab);
      else tab.postMessage(news);
    }
  }

  /**
   * The hub sends a ranking once, so a tab that came later gets it after its first status.
   * @param {string} message
   */
  #pass(message) {
    const [, name, data = "{}"] = /^(?:event: (\w+)\n)?data: ?(.*)$/s.exec(message) ?? [];
    if (name === "ranking") this.#state.takeRanking(JSON.parse(data));
    else this.#tell({ name: "status", data: this.#state.patch(JSON.parse(data)) });
    const { ranking } = this.#state;
    for (const [tab, state] of this.#tabs) {
      if (state.ranking !== ranking) tab.postMessage({ name: "ranking", data: (state.ranking = ranking) });
    }
  }
}
