// The controls that choose a published epoch, by its time or step by step.

import { byId, inputById, setText } from "./dom.js";

/** @param {import("./board.js").Board} board */
export async function publishedEpochs(board) {
  /** @type {{epochs: number[]}} */
  const { epochs } = await board.hub.get("/v1/epochs");
  return epochs;
}

/**
 * Returns the last of the epochs that is not after the wanted one, or else the first.
 * @param {number[]} epochs
 * @param {number} wanted
 */
export function nearest(epochs, wanted) {
  return epochs.findLast((epoch) => epoch <= wanted) ?? epochs[0];
}

/**
 * @param {import("./board.js").Board} board
 * @param {string} view
 * @param {Shown["timeline"]} timeline
 */
export function showTimeline(board, view, timeline) {
  byId("timeline").hidden = !timeline;
  if (!timeline) return;
  const { label, epochs, epoch, suffix = "" } = timeline;
  const index = epochs.indexOf(epoch);
  const [moment, slider] = [inputById("moment"), inputById("slider")];
  /** @param {number} [to] */
  const go = (to) => Number.isFinite(to) && location.replace(`#/${view}/${to}${suffix}`);

  setText("timeline-label", label);
  // A new ranking must not disturb a control that is in use.
  if (document.activeElement !== moment) moment.value = localTime(board.endOf(epoch));
  if (!slider.matches(":active")) Object.assign(slider, { max: epochs.length - 1, value: index });
  moment.onchange = () => go(Math.floor(Date.parse(moment.value) / (board.status?.epoch_ms ?? 1)) - 1);
  slider.oninput = () => (moment.value = localTime(board.endOf(epochs[slider.valueAsNumber] ?? epoch)));
  slider.onchange = () => go(epochs[slider.valueAsNumber]);
  Object.assign(byId("earlier"), { disabled: index === 0, onclick: () => go(epochs[index - 1]) });
  Object.assign(byId("later"), { disabled: index === epochs.length - 1, onclick: () => go(epochs[index + 1]) });
  Object.assign(byId("print"), { hidden: view !== "briefing", onclick: () => print() });
}

/** @param {number} ms */
function localTime(ms) {
  return new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}
