// Says when the board is that of a node which works by itself, and leads there from a hub that is cut off.

import { byId, setText } from "./dom.js";

const isLocalPage = location.pathname.endsWith("/local/");
/** @type {boolean | undefined} */
let wasProvisional;

/** @param {import("./board.js").Board} board */
export function showLocal({ status, latest, provisional }) {
  if (!status) return;
  // The two sides number their rankings and their calls' versions differently, so nothing of the other may stay.
  if (provisional !== (wasProvisional ??= provisional)) location.reload();
  const counted = latest ? ` It counts only ${latest.producers.length > 3 ? `${latest.producers.length} cloudlets` : latest.producers.map((p) => p.id).join(", ") || "what it hears"}.` : "";
  setText("provisional", provisional ? `PROVISIONAL: this is what ${status.hub} can tell by itself.${counted} Decisions on calls reach the hubs as soon as there is a link.` : "");
  byId("provisional").hidden = !provisional;
  byId("to-local").hidden = status.fresh || isLocalPage || Object.keys(status.hubs).length < 2;
  document.body.classList.toggle("provisional", provisional);
}
