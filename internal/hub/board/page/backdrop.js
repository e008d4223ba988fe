// What lies under the map's marks: a basemap or else a graticule, and names.

import { isolated, make, setText } from "./dom.js";
import { messageOf } from "./words.js";

const vectorTiles = 1;
const mostLabels = 60;
// A label's size in pixels, near enough to keep labels apart without measuring each.
const label = { perLetter: 6.5, margin: 14, height: 18, gap: 14 };

/**
 * @param {L.LatLng} at
 * @param {string} className
 * @param {HTMLElement} html
 * @param {L.MarkerOptions} options
 */
export function marker(at, className, html, options) {
  return L.marker(at, { ...options, icon: L.divIcon({ className, html, iconSize: [0, 0] }) });
}

/**
 * Reports whether the hub's basemap could be added. If not, the legend says why.
 * @param {L.Map} map
 * @param {import("./hub.js").Hub} hub
 */
export async function addBasemap(map, hub) {
  const archive = new protomapsL.PmtilesSource("basemap", true).p;
  // The library's own source cannot send the token, or move to another hub.
  archive.source = {
    getKey: () => "basemap",
    async getBytes(offset, length, signal) {
      const response = await hub.fetch("/v1/basemap", { signal, headers: { Range: `bytes=${offset}-${offset + length - 1}` } });
      return { data: await response.arrayBuffer() };
    },
  };
  try {
    const { tileType, maxZoom } = await archive.getHeader();
    if (tileType !== vectorTiles) throw new Error("the file must hold vector tiles");
    const flavor = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
    protomapsL.leafletLayer({ url: archive, flavor, lang: "en", maxDataZoom: maxZoom }).addTo(map);
    setText("map-note", "Protomaps © OpenStreetMap");
    return true;
  } catch (error) {
    setText("map-note", "No basemap: " + messageOf(error));
    return false;
  }
}

/**
 * @param {L.Map} map
 * @param {L.LayerGroup} layer
 */
export function drawGraticule(map, layer) {
  const view = map.getBounds();
  const [south, west, north, east] = [view.getSouth(), view.getWest(), view.getNorth(), view.getEast()];
  const rough = Math.max(east - west, north - south, 1e-4) / 6;
  const power = Math.floor(Math.log10(rough));
  const step = 10 ** power * ([1, 2, 5].find((n) => n * 10 ** power >= rough) ?? 10);
  /**
   * @param {L.LatLng} from where its label goes
   * @param {L.LatLng} to
   * @param {number} degrees
   * @param {string} sides
   */
  const line = (from, to, degrees, sides) => {
    L.polyline([from, to], { color: "#8795a5", weight: 1, opacity: 0.3, interactive: false }).addTo(layer);
    const text = `${Number(Math.abs(degrees).toFixed(5))}°${sides[Number(degrees < 0)]}`;
    marker(from, "degrees", make("span", "", text), { interactive: false, keyboard: false, zIndexOffset: -2000 }).addTo(layer);
  };
  for (let lat = Math.ceil(south / step) * step; lat < north; lat += step) line(L.latLng(lat, west), L.latLng(lat, east), lat, "NS");
  for (let lon = Math.ceil(west / step) * step; lon < east; lon += step) line(L.latLng(south, lon), L.latLng(north, lon), L.latLng(0, lon).wrap().lng, "EW");
}

/** @param {L.Map} map */
export function controlBoxes(map) {
  const origin = map.getContainer().getBoundingClientRect();
  return [...map.getContainer().querySelectorAll(".leaflet-control")].map((control) => {
    const { left, top, right, bottom } = control.getBoundingClientRect();
    return L.bounds([left - origin.left, top - origin.top], [right - origin.left, bottom - origin.top]);
  });
}

/** Labels beside their points. One that finds no free side is left out. */
export class Labels {
  #map;
  #layer;
  #view;
  /** @type {L.Bounds[]} */
  #taken;
  #placed = 0;

  /**
   * @param {L.Map} map
   * @param {L.LayerGroup} layer
   */
  constructor(map, layer) {
    this.#map = map;
    this.#layer = layer;
    this.#view = map.getBounds();
    this.#taken = controlBoxes(map);
  }

  /** @param {L.LatLng} at a mark that labels must not touch */
  avoid(at) {
    const point = this.#map.latLngToContainerPoint(at);
    this.#taken.push(L.bounds(point.subtract([13, 13]), point.add([13, 13])));
  }

  /**
   * @param {L.LatLng} at
   * @param {string} text
   * @param {string} className
   * @param {(keyof ReturnType<typeof corners>)[]} sides in order of preference
   */
  add(at, text, className, sides) {
    if (this.#placed >= mostLabels || !this.#view.contains(at)) return;
    const point = this.#map.latLngToContainerPoint(at);
    const size = L.point(label.margin + label.perLetter * text.length, label.height);
    const frame = L.bounds([0, 0], this.#map.getSize());
    for (const side of sides) {
      const corner = point.add(corners(size)[side]);
      const box = L.bounds(corner, corner.add(size));
      if (!frame.contains(box) || this.#taken.some((other) => other.overlaps(box))) continue;
      this.#taken.push(box);
      this.#placed++;
      marker(at, `label ${className} ${side}`, make("span", "", isolated(text)), { interactive: false, keyboard: false }).addTo(this.#layer);
      return;
    }
  }
}

/**
 * Gives the top left corner of a label on each side of its point.
 * @param {L.Point} size
 */
function corners({ x, y }) {
  const { gap } = label;
  return { right: L.point(gap, -y / 2), left: L.point(-x - gap, -y / 2), above: L.point(-x / 2, -y - gap), below: L.point(-x / 2, gap) };
}
