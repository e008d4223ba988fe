// An area that somebody draws on the map, as west,south,east,north.

import { byId } from "./dom.js";

const color = "#b45309";
// A shorter drag is a slip of the hand.
const leastPixels = 8;

// The longitude that the map is drawn around.
let middleLon = 0;

/** @param {Position[]} points which are to lie side by side on the map */
export function centreMapOn(points) {
  const sum = (/** @type {(angle: number) => number} */ part) => points.reduce((total, { lon }) => total + part((lon * Math.PI) / 180), 0);
  if (points.length > 0) middleLon = (Math.atan2(sum(Math.sin), sum(Math.cos)) * 180) / Math.PI;
}

/**
 * Gives a longitude as it is drawn. Across the date line, -179 lies beside 179 as 181.
 * @param {number} lon
 */
export const onMapLon = (lon) => lon + 360 * Math.round((middleLon - lon) / 360);

export class AreaTool {
  #map;
  #outline = L.rectangle([[0, 0], [0, 0]], { color, weight: 2, dashArray: "6 4", fillOpacity: 0.05, interactive: false });
  /** @type {AbortController | undefined} */
  #drawing;

  /** @param {L.Map} map */
  constructor(map) {
    this.#map = map;
  }

  /** @param {string} box an area, or anything else for none */
  show(box) {
    const bounds = boundsOf(box.split(",").map(Number));
    if (bounds) this.#outline.setBounds(bounds).addTo(this.#map);
    else this.#outline.remove();
  }

  inView() {
    return boxOf(this.#map.getBounds());
  }

  /**
   * Lets the next drag on the map draw an area.
   * @param {(box: string) => void} done gets "" if the drawing is called off
   */
  draw(done) {
    this.stop();
    const [map, node, { signal }] = [this.#map, byId("map"), (this.#drawing = new AbortController())];
    let box = "";
    /** @type {PointerEvent | undefined} */
    let from;
    /** @param {PointerEvent} a @param {PointerEvent} b */
    const between = (a, b) => boxOf(L.latLngBounds(map.mouseEventToLatLng(a), map.mouseEventToLatLng(b)));
    map.dragging.disable();
    node.classList.add("drawing");
    node.scrollIntoView({ block: "nearest" });
    signal.onabort = () => {
      map.dragging.enable();
      node.classList.remove("drawing");
      done(box);
    };
    node.addEventListener("pointerdown", (e) => {
      if (e.target instanceof Element && e.target.closest(".leaflet-control")) return;
      from = e;
      node.setPointerCapture(e.pointerId);
    }, { signal });
    node.addEventListener("pointermove", (e) => from && this.show(between(from, e)), { signal });
    node.addEventListener("pointerup", (e) => {
      if (from && Math.min(Math.abs(e.x - from.x), Math.abs(e.y - from.y)) >= leastPixels) box = between(from, e);
      from = undefined;
      if (box) this.stop();
    }, { signal });
    addEventListener("keydown", (e) => e.key === "Escape" && this.stop(), { signal });
  }

  stop() {
    this.#drawing?.abort();
  }
}

/** @param {number[]} [box] */
export function boundsOf([west = NaN, south = NaN, east = NaN, north = NaN] = []) {
  if (![west, south, east, north].every(Number.isFinite)) return undefined;
  const halfWidth = ((east < west ? east + 360 : east) - west) / 2;
  const middle = onMapLon(west + halfWidth);
  return L.latLngBounds([south, middle - halfWidth], [north, middle + halfWidth]);
}

/** @param {L.LatLngBounds} bounds which may reach past the edges of the earth */
function boxOf(bounds) {
  const [from, to] = [bounds.getSouthWest().wrap(), bounds.getNorthEast().wrap()];
  const [west, east] = bounds.getEast() - bounds.getWest() < 180 ? [from.lng, to.lng] : [-180, 180];
  return [west, Math.max(from.lat, -90), east, Math.min(to.lat, 90)].map((degrees) => Number(degrees.toFixed(5))).join(",");
}
