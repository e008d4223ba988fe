// Fetches a page of calls only when it may have changed, and then only its changed rows.

// Drawing the rows is most of a page's time. A narrowed list has more, since one decision covers only a page.
const [pageSize, narrowedSize] = [50, 100];
// The hub's pulse says when these change.
const mostUrgent = "state=open%2Cacknowledged&order=urgent&after=";
// Another page that had not changed is asked for again after quietMs, if any call has. Each is after a minute, for the sake of its waits.
const quietMs = 4000;
const longestMs = 60_000;
// Texts that take longer than this to come from their cloudlets show as changes of the list.
const textsWaitS = 1;
const mostPrinted = 5000;
const printedAtOnce = 200;

/** @typedef {{calls: Call, scenes: Scene}} Listed */

/** @type {{query: string, setting: string, status?: Pulse, at: number, changed: boolean, page: CallsPage} | undefined} */
let last;

/**
 * @param {import("./board.js").Board} board
 * @param {URLSearchParams} parameters
 * @param {boolean} isNarrowed
 * @returns {Promise<CallsPage>}
 */
export async function fetchCalls({ hub, status, latest, asks }, parameters, isNarrowed) {
  const [query, at, kept] = [String(parameters), performance.now(), last];
  const ofDoubts = parameters.get("kind") === "doubtful";
  const setting = String([asks, status?.hub, latest?.epoch, latest?.revision, !!status?.calls.waiting, status?.calls.partial, ofDoubts && status?.calls.unfetched]);
  if (status && kept?.query === query && kept.setting === setting && at - kept.at < longestMs) {
    const [now, then, isDue] = [status.calls, kept.status?.calls, kept.changed || at - kept.at > quietMs];
    const isDigested = query === mostUrgent && !status.holder.districts?.length; // the digest is of the whole region's first page
    const mayDiffer = isDigested ? status.urgent !== kept.status?.urgent : isDue && now.version !== then?.version;
    if (!mayDiffer && !(isDue && now.waiting !== then?.waiting)) return now.version >= kept.page.counts.version ? { ...kept.page, counts: now } : kept.page;
  }
  /** @type {Omit<CallsPage, "calls"> & {calls: (Call | string)[] | null}} */
  const reply = await hub.get(`/v1/calls?${query}&limit=${isNarrowed ? narrowedSize : pageSize}&have=${kept?.page.edition ?? ""}${ofDoubts ? `&wait=${textsWaitS}` : ""}`);
  const had = kept?.page.calls ?? [];
  const page = { ...reply, calls: reply.calls?.flatMap((c) => (typeof c === "string" ? had.filter(({ id }) => id === c) : c)) ?? had };
  if (!last || last.at <= at) last = { query, setting, status, at, changed: !!reply.calls, page };
  return page;
}

/**
 * Fetches all of a list's pages before it returns. It gives nothing if the hub is away.
 * @template {keyof Listed} List
 * @param {import("./board.js").Board} board
 * @param {List} list
 * @param {Record<string, string>} query
 */
export function fetchForPaper({ hub, lost }, list, query) {
  if (lost) return undefined;
  /** @type {Map<string, Listed[List]>} */
  const items = new Map();
  let after = "";
  try {
    do {
      /** @type {Record<List, Listed[List][]> & {next?: string}} */
      const page = hub.getAtOnce(`/v1/${list}?${new URLSearchParams({ ...query, after })}&limit=${printedAtOnce}`);
      for (const item of page[list]) items.set(item.id, item);
      after = page.next ?? "";
    } while (after && items.size < mostPrinted);
  } catch {
    return undefined;
  }
  return { items: [...items.values()], isWhole: !after };
}
