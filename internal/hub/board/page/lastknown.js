// Events that left the ranking when their cloudlets went missing.

import { eventLink, isolated, make } from "./dom.js";
import { clock, count } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

// Past this many, the rest are folded away, so that the ranking stays in sight.
const mostUnfolded = 3;
let unfolded = false;

/**
 * @param {Board} board
 * @param {Ranking} [ranking]
 */
export function lastKnownSection(board, ranking) {
  const lines = (ranking?.last_known ?? []).map((e) => make("li", "",
    make("span", "", make("strong", "", eventLink(e.id, isolated(e.title))),
      `: number ${e.rank} at ${clock(Date.parse(e.ends_at), board.now)}, with ${count(e.reporters, "reporter")}`)));
  if (lines.length === 0) return undefined;
  const folded = lines.slice(mostUnfolded);
  const rest = Object.assign(make("details", "", make("summary", "", `${folded.length} more`), make("ul", "lines", ...folded)), { open: unfolded });
  rest.ontoggle = () => (unfolded = rest.open);
  return make("section", "card last-known",
    make("h2", "", `${count(lines.length, "event")} last known at missing cloudlets`),
    make("p", "hint", "Silence does not mean that the trouble is over."),
    make("ul", "lines", ...lines.slice(0, mostUnfolded)),
    folded.length > 0 && rest,
  );
}
