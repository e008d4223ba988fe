// A position that somebody picks on the map.

import { button, byId, toast } from "./dom.js";

/** @type {(() => void) | undefined} */
let callOff;

/**
 * Waits for a click on the map, which can be moved and zoomed meanwhile.
 * @param {L.Map} map
 * @returns {Promise<L.LatLng | undefined>} nothing if it is called off
 */
export function pickPosition(map) {
  callOff?.();
  const [node, picking] = [byId("map"), new AbortController()];
  return new Promise((resolve) => {
    /** @param {L.LeafletMouseEvent} [click] */
    const end = (click) => {
      picking.abort();
      map.off("click", end);
      node.classList.remove("picking");
      [byId("toast").hidden, callOff] = [true, undefined];
      resolve(click?.latlng.wrap());
    };
    callOff = () => end();
    map.on("click", end);
    node.classList.add("picking");
    node.scrollIntoView({ block: "center" });
    addEventListener("keyup", (event) => event.key === "Escape" && end(), { signal: picking.signal });
    addEventListener("hashchange", callOff, { signal: picking.signal });
    toast("Click the place on the map. ", button("Back to the question", callOff));
  });
}
