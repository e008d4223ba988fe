// The technicians' page: the hub's disk and clock, and each cloudlet's link.

import { card, joined, link, list, make, present, table } from "./dom.js";
import { cloudletsAway } from "./tally.js";
import { arrears, bytes, clock, count, duration, reason } from "./words.js";

// The same limits as in the example alerts.
const lowDisk = 0.1;
const wrongClockMs = 5000;
const pageSize = 100;

/**
 * @param {import("./board.js").Board} board
 * @param {string} skipped how many cloudlets the pages before have
 * @returns {Promise<Shown>}
 */
export async function statusView(board, skipped) {
  /** @type {HubStatus} */
  const here = await board.hub.get("/v1/status");
  const { leader } = board;
  /** @type {HubStatus} */
  const { cloudlets } = leader ? await board.hub.get("/v1/status", { hub: leader }).catch(() => here) : here;
  const idle = new Map(board.status?.idle?.map((s) => [s.id, `no report for ${duration(board.now - Date.parse(s.since))}`]));
  const away = new Set(cloudletsAway(board));
  const named = new Set([...here.troubles.map((t) => t.node), ...idle.keys(), ...away]);
  const troubled = cloudlets.filter((c) => inTrouble(c) || named.has(c.id));
  const from = Number(skipped) || 0;
  const rows = [...new Set([...troubled, ...cloudlets])].slice(from, from + pageSize).map((c) => row(c, here.backlog, away.has(c.id), idle.get(c.id)));
  const pages = present([
    from > 0 && link(`#/status/${Math.max(from - pageSize, 0)}`, "‹ Earlier ones"),
    cloudlets.length > pageSize && `${from + 1} to ${from + rows.length}, those needing attention first`,
    from + pageSize < cloudlets.length && link(`#/status/${from + pageSize}`, "More cloudlets ›"),
  ]);
  return {
    nodes: present([
      here.troubles.length > 0 && card("Faults and warnings", list(here.troubles.map((t) => make("li", "", make("strong", "when", t.node), judged(t.text, t.grave))), "")),
      card(`Hub ${here.hub}`, make("dl", "figures", ...figures(here).map(([name, value]) => make("div", "", make("dt", "", name), make("dd", "", value))))),
      card(`${count(cloudlets.length, "cloudlet")}, ${troubled.length} needing attention`,
        make("p", "hint", "Bytes are this epoch's, and the budget holds each way. The backlog is the epochs since the cloudlet last counted, and its reports that are known to be in no ranking; queued bytes wait to reach it."),
        table(["Cloudlet", "Latest ranking", "Link", "#Backlog", "#Queued", "#Received", "#Sent", "#Budget", "Used", "#Received in 24 h"], rows),
        pages.length > 0 && make("p", "", ...joined(pages, " · "))),
    ]),
  };
}

/** @param {CloudletStatus} c */
function inTrouble(c) {
  return c.state !== "retired" && c.state !== "revoked" && (c.backlog_epochs > 0 || c.link?.up === false || !!c.link?.limited);
}

/**
 * @param {string} text
 * @param {boolean} bad
 */
function judged(text, bad) {
  return make("span", bad ? "error" : "", text);
}

/**
 * @param {HubStatus} status
 * @returns {[string, Node | string][]}
 */
function figures({ role, leader, fresh, disk, now, clock_skew_ms: skew, clock_warning: warning, backlog, hubs }) {
  const machine = Math.abs(skew) < 1000 ? "the machine agrees" : `the machine is ${duration(Math.abs(skew))} ${skew > 0 ? "ahead" : "behind"}`;
  const standing = role === "follower" ? `follows ${leader || "no hub"}` : role;
  const others = Object.entries(hubs).map(([id, url]) => link(url + "/#/status", id));
  return [
    ["Role", judged(fresh ? standing : `${standing}, out of touch`, !fresh)],
    ["Disk", disk ? judged(`${bytes(disk.free_bytes)} free of ${bytes(disk.total_bytes)}`, disk.free_bytes < lowDisk * disk.total_bytes) : "unknown"],
    ["Clock", judged(`${clock(Date.parse(now))} (${warning ?? machine})`, !!warning || Math.abs(skew) > wrongClockMs)],
    ["Backlog", judged(arrears(backlog) || (backlog.cloudlets.length > 0 ? "at missing cloudlets only" : "none"), !!arrears(backlog))],
    ["Hubs", others.length > 1 ? make("span", "", ...joined(others, ", ")) : "this one alone"],
  ];
}

/**
 * @param {CloudletStatus} c
 * @param {Backlog} owed
 * @param {boolean} isAway whether no call can arrive from it, even if its link has not ended
 * @param {string} [idle] says for how long it has had no report, if that is suspect
 */
function row({ id, name, state, backlog_epochs: backlog, budget_bytes: budget, link }, owed, isAway, idle) {
  const start = [make("strong", "", name ? `${name} (${id})` : id), judged(reason(state) + (link?.limited ? `, ${count(link.limited, "report")} limited` : "") + (idle ? `, ${idle}` : ""), backlog > 0 || !!link?.limited || !!idle)];
  const reports = owed.cloudlets.find((c) => c.id === id)?.reports ?? 0;
  const behind = present([backlog > 0 && count(backlog, "epoch"), reports > 0 && count(reports, "report")]).join(", ") || "none";
  if (!link) return [...start, judged(isAway ? "not heard" : "unknown", isAway), behind, "", "", "", bytes(budget), "", ""];
  const used = Math.max(link.received_epoch, link.sent_epoch);
  return [
    ...start, judged(!link.up ? "down" : isAway ? `silent for ${duration(link.silent_ms)}` : `up, heard ${duration(link.silent_ms)} ago`, !link.up || isAway), behind,
    bytes(link.queued ?? 0), bytes(link.received_epoch), bytes(link.sent_epoch), bytes(budget),
    Object.assign(make("meter", ""), { max: budget, high: 0.9 * budget, optimum: 0, value: used, title: `${Math.round((100 * used) / budget)}%` }),
    bytes(link.received_day) + (link.daily_bytes ? ` of ${bytes(link.daily_bytes)}` : ""),
  ];
}
