// The map of events and cloudlets.

import { boundsOf, centreMapOn, onMapLon } from "./area.js";
import { addBasemap, controlBoxes, drawGraticule, Labels, marker } from "./backdrop.js";
import { byId, eventLink, isolated, link, make, setText } from "./dom.js";
import { byUrgency, silence } from "./panels.js";
import { onMap } from "./pinned.js";
import { spread } from "./spread.js";
import { silentDistricts } from "./tally.js";
import { cloudletName, count, districtName } from "./words.js";

// Any closer, a rough border would put a house in the wrong district.
const closestWithBorders = 12;
const closest = 15;
// From further out, the few places whose names fit are any of thousands, and tell nothing.
const furthestWithPlaces = 8;
const eventColors = { ranked: "#0f766e", late: "#7c3aed", pinned: "#1d4ed8", "last-known": "#64748b" };
const mostLate = 10;
// More missing cloudlets than this are dots. With more in view, they have no labels, and the pins may lie over them.
const mostSilent = 60;
const circleCorners = 32;
const callColor = "#c01f14";
const tooltipLetters = 80;
// A call that is known less exactly than this has a circle.
const exactM = 100;
// For this long after somebody has used the map, it stays where they put it, whatever comes.
const inUseMs = 60_000;

export class EventMap {
  #hub;
  #map = L.map("map", { attributionControl: false, zoomControl: false, preferCanvas: true, zoomSnap: 0.25, minZoom: 2, maxZoom: 18 });
  #borders = L.layerGroup().addTo(this.#map);
  #sites = L.layerGroup().addTo(this.#map);
  #marks = L.layerGroup().addTo(this.#map);
  #backdrop = L.layerGroup().addTo(this.#map);
  /** @type {{of: District[], shapes: Map<string, L.Polygon>} | undefined} */
  #districts;
  /** @type {Map<string, L.Layer>} the marks of the cloudlets, by their state, position and ID. A region has thousands, so each is made once. */
  #siteMarks = new Map();
  /** @type {Map<string, {pin: L.Marker, at: L.LatLng}>} by event, in rank order */
  #pins = new Map();
  /** @type {Map<string, L.Marker>} by call. These are never moved aside. */
  #callPins = new Map();
  /** @type {{id: string, at: L.LatLng, label: () => string}[]} the missing and the silent cloudlets */
  #silent = [];
  /** @type {Geography | undefined} */
  #geography;
  /** @type {L.LatLngBounds | undefined} what the map frames until somebody moves it */
  #frame;
  /** @type {L.LatLngBounds | undefined} */
  #everything;
  /** @type {Set<string> | undefined} if somebody has moved the map, the events that it had then */
  #moved;
  #usedAt = -Infinity;
  /** Whether the map is moving by itself. */
  #framing = false;
  #focus = "";
  /** @type {{at: L.LatLng, zoom: number, events: Set<string>} | undefined} where somebody had moved the map before opening an event */
  #left;
  #showsNeed = false;
  /** The size and the frame that the map was last fitted to. Each fit places every border and site anew. */
  #fitted = "";
  #basemapAsked = false;
  #hasBasemap = false;

  /** @param {import("./hub.js").Hub} hub */
  constructor(hub) {
    this.#hub = hub;
    const map = this.#map.setView([0, 0], 2);
    L.control.zoom({ zoomInText: "+", zoomOutText: "−" }).addTo(map);
    L.control.scale({ position: "bottomright" }).addTo(map);
    map.on("moveend", () => this.#framing || this.drawBackdrop());
    map.on("movestart", () => {
      this.#fitted = "";
      if (!this.#framing) [this.#moved, this.#usedAt] = [new Set(this.#pins.keys()), performance.now()];
    });
    byId("map").addEventListener("pointermove", () => (this.#usedAt = performance.now()));
    new ResizeObserver(() => this.#isResized() && this.#fit()).observe(byId("map"));
    byId("fit").onclick = () => {
      [this.#moved, this.#frame] = [undefined, this.#everything];
      this.#fit();
    };
  }

  get leaflet() {
    return this.#map;
  }

  /**
   * @param {import("./board.js").Board} board
   * @param {Shown} shown whose calls take the place of the events
   */
  show(board, { ranking = board.latest, focus, calls, need }) {
    if (byId("map").clientWidth === 0) return;
    const { cloudlets, basemap } = (this.#geography = board.geography);
    if (basemap && !this.#basemapAsked) this.#addBasemap();
    centreMapOn(cloudlets.length > 0 ? cloudlets : [...(ranking?.events ?? []), ...(calls ?? [])].flatMap((each) => each.location ?? []));
    this.#showDistricts(board, ranking, need);
    this.#showsNeed = !!need;
    this.#marks.clearLayers();
    this.#pins.clear();
    this.#callPins.clear();
    this.#showCloudlets(board, cloudlets, ranking);
    const showsEvents = !calls && !need;
    const events = showsEvents ? (ranking?.events ?? []) : [];
    for (const event of events) this.#showEvent(event, String(event.rank), events.length - event.rank);
    const late = ranking === board.latest && showsEvents ? board.late.filter((e) => !e.shown_live && !this.#pins.has(e.id)).slice(0, mostLate) : [];
    for (const event of late) this.#showEvent(event, "L", 0, "late");
    const lastKnown = !showsEvents ? [] : (ranking?.last_known ?? []).filter((e) => !this.#pins.has(e.id));
    for (const event of lastKnown) this.#showEvent(event, "?", 0, "last-known");
    const ofRanking = (/** @type {Incident} */ i) => !ranking?.district || i.district === ranking.district;
    const pinned = board.isLive(ranking) && showsEvents ? board.incidents.incidents.filter((i) => i.pinned && ofRanking(i) && !this.#pins.has(i.id)) : [];
    for (const i of pinned) this.#showEvent(onMap(i), "P", events.length, "pinned");
    if (focus && !this.#pins.has(focus.id)) this.#showEvent(focus, "•", 0);
    const grave = (board.gravest?.scenes ?? []).filter((s) => s.location).map((s) => ({ ...s, state: "open", text: s.title }));
    const called = (calls ?? grave).flatMap((c) => this.#showCall(c, cloudlets));

    const ofDistrict = !!ranking?.district && [...events, ...lastKnown].some((e) => e.location);
    const points = [...(ofDistrict ? [] : cloudlets), ...called, ...[...events, ...late, ...lastKnown, ...pinned.map(onMap)].flatMap((/** @type {Description} */ e) => e.area ?? e.location ?? [])].map(latLng);
    this.#everything = points.length > 0 ? L.latLngBounds(points) : undefined;
    this.#frame = focus?.location ? latLng(focus.location).toBounds(Math.max((focus.area ? 2.2 : 6) * focus.extent_m, 4000)) : (boundsOf(ranking?.query?.bbox) ?? this.#everything);
    if (calls?.length === 1 && called[0]) this.#frame = latLng(called[0]).toBounds(Math.max(2 * (calls[0]?.precision_m ?? 0), 4000));
    this.#setFocus(focus?.id ?? "");
    this.highlight("");
    this.#fit();
  }

  /** @param {string} id an event, or "" for none */
  #setFocus(id) {
    if (id === this.#focus) return;
    if (!this.#focus) this.#left = this.#moved && { at: this.#map.getCenter(), zoom: this.#map.getZoom(), events: this.#moved };
    const back = id ? undefined : this.#left;
    [this.#focus, this.#moved] = [id, back?.events];
    if (back) this.#byItself(() => this.#map.setView(back.at, back.zoom, { animate: false }));
  }

  /** @param {string} id an event, or "" for the one in focus */
  highlight(id) {
    for (const [event, { pin }] of this.#pins) pin.getElement()?.classList.toggle("lit", event === (id || this.#focus));
    for (const [call, pin] of this.#callPins) pin.getElement()?.classList.toggle("lit", call === id);
  }

  /** @param {string} id */
  goToCloudlet(id) {
    const site = this.#geography?.cloudlets.find((c) => c.name === id);
    if (!site) return;
    this.#map.setView(latLng(site), closest - 2);
    byId("map").scrollIntoView({ block: "nearest" });
  }

  /**
   * Shades the silent districts, and the others by their need.
   * @param {import("./board.js").Board} board
   * @param {Ranking} [ranking]
   * @param {Shown["need"]} [need]
   */
  #showDistricts(board, ranking, need) {
    if (this.#districts?.of !== board.districts) {
      this.#borders.clearLayers();
      const shapes = board.districts.map(({ id, border = [] }) => {
        const shape = L.polygon(border.map((ring) => ring.map(([lat, lon]) => latLng({ lat, lon }))), { color: "#8795a5" });
        return /** @type {const} */ ([id, shape.bindTooltip(() => isolated(districtName(id)), { sticky: true }).on("click", () => link("#/district/" + encodeURIComponent(id)).click()).addTo(this.#borders)]);
      });
      this.#districts = { of: board.districts, shapes: new Map(shapes) };
    }
    const silent = new Set(board.isLive(ranking) ? silentDistricts(board) : []);
    for (const [id, shape] of this.#districts.shapes) {
      const [fillColor, fillOpacity] = silent.has(id) ? ["#ffc233", 0.45] : [callColor, 0.85 * (need?.get(id) ?? 0)];
      const style = { weight: id === ranking?.district ? 3 : board.districts.length > 100 ? 0.5 : 1.5, fillColor, fillOpacity, interactive: !!need };
      if (Object.entries(style).some(([name, value]) => Reflect.get(shape.options, name) !== value)) shape.setStyle(style);
    }
  }

  /**
   * @param {import("./board.js").Board} board
   * @param {Site[]} cloudlets
   * @param {Ranking} [ranking]
   */
  #showCloudlets(board, cloudlets, ranking) {
    const sites = new Map(cloudlets.map((c) => [c.name, c]));
    const color = getComputedStyle(document.body).getPropertyValue("--quiet");
    const [before, radius] = [this.#siteMarks, cloudlets.length > 500 ? 1.4 : cloudlets.length > 100 ? 2 : 3.5];
    this.#siteMarks = new Map();
    /**
     * @param {string} key
     * @param {() => L.Layer} draw
     */
    const keep = (key, draw) => this.#siteMarks.set(key, before.get(key) ?? draw().addTo(this.#sites));
    for (const { id } of ranking?.producers ?? []) {
      const site = sites.get(id);
      if (site) keep(`${color} ${site.lat} ${onMapLon(site.lon)} ${id}`, () => L.circleMarker(latLng(site), { radius, color, stroke: false, fillOpacity: 0.7 }).bindTooltip(() => isolated(cloudletName(id))));
    }
    this.#silent = (board.provisional ? [] : [...byUrgency(ranking?.missing ?? []), ...board.silentSince(ranking)]).flatMap((m) => {
      const site = sites.get(m.id);
      return site ? [{ id: m.id, at: latLng(site), label: () => `${cloudletName(m.id)} · ${silence(board, m, ranking)}` }] : [];
    });
    for (const { id, at } of this.#silent) {
      const isOneOfMany = this.#silent.length > mostSilent;
      const draw = () => (isOneOfMany ? L.circleMarker(at, { radius: 2.5, color: "#7a1d00", weight: 1, fillColor: "#ffc233", fillOpacity: 1 }) : marker(at, "silent", make("span", ""), { keyboard: false }));
      keep(`silent ${isOneOfMany} ${at} ${id}`, () => draw().bindTooltip(() => isolated(this.#silent.find((s) => s.id === id)?.label() ?? "")));
    }
    for (const [key, mark] of before) if (!this.#siteMarks.has(key)) this.#sites.removeLayer(mark);
  }

  /**
   * @param {Description & {id: string}} event
   * @param {string} label
   * @param {number} layer a higher one lies on top
   * @param {keyof typeof eventColors} [sort]
   */
  #showEvent({ id, title, location: at, extent_m: radius, area }, label, layer, sort = "ranked") {
    if (!at) return;
    const color = eventColors[sort];
    // One path, so that overlapping circles fill evenly.
    const ground = area ? L.polygon(area.map(ring), { color, stroke: false, fillOpacity: 0.28, fillRule: "nonzero", interactive: false })
      : L.circle(latLng(at), { radius, color, weight: 1, fillOpacity: 0.12, interactive: false });
    ground.addTo(this.#marks);
    const pin = marker(latLng(at), "pin " + sort, make("span", "", label), { zIndexOffset: 1000 + 100 * layer, keyboard: false });
    pin.bindTooltip(isolated(title), { direction: "top", offset: [0, -12] }).on("click", () => eventLink(id).click());
    this.#pins.set(id, { pin: pin.addTo(this.#marks), at: latLng(at) });
  }

  /**
   * Marks a call, at its cloudlet if it has no position, and gives where. A flooding device's marks lie beneath the others.
   * @param {{id: string, state: string, text: string} & Partial<Omit<Call, "state">>} call
   * @param {Site[]} cloudlets
   */
  #showCall({ id, state, flood, text, location, at_cloudlet: vague, precision_m: radius = 0, producer, carried_from: home = producer }, cloudlets) {
    const at = location ?? cloudlets.find((c) => c.name === home);
    if (!at) return [];
    if (!vague && radius > exactM) L.circle(latLng(at), { radius, color: callColor, weight: 1, fill: false, interactive: false }).addTo(this.#marks);
    const pin = marker(latLng(at), `pin help ${state}${flood ? " repeated" : ""}`, make("span", "", location && !vague ? "!" : "?"), { zIndexOffset: flood ? 1000 : state === "open" ? 9000 : 5000, keyboard: false });
    pin.bindTooltip(isolated(text.slice(0, tooltipLetters) || id), { direction: "top", offset: [0, -12] }).on("click", () => link((id.startsWith("S-") ? "#/scenes/" : "#/calls/") + id).click());
    this.#callPins.set(id, pin.addTo(this.#marks));
    return [at];
  }

  #fit() {
    if (byId("map").clientWidth === 0) return;
    if (this.#isResized()) this.#byItself(() => this.#map.invalidateSize({ animate: false }));
    const missesNews = this.#outOfView().some((id) => !this.#moved?.has(id));
    if (missesNews && !this.#focus && performance.now() - this.#usedAt > inUseMs) this.#moved = undefined;
    const frame = this.#frame;
    const fitted = `${this.#map.getSize()} ${frame?.toBBoxString()}`;
    if (frame && !this.#moved && fitted !== this.#fitted) {
      this.#byItself(() => this.#map.fitBounds(frame, { padding: [24, 24], maxZoom: closest, animate: false }));
      this.#fitted = fitted;
    }
    this.drawBackdrop();
  }

  #isResized() {
    return !this.#map.getSize().equals([byId("map").clientWidth, byId("map").clientHeight]);
  }

  /** @param {() => void} move */
  #byItself(move) {
    this.#framing = true;
    move();
    this.#framing = false;
  }

  #outOfView() {
    const view = this.#map.getBounds();
    return [...this.#pins].flatMap(([id, { at }]) => (view.contains(at) ? [] : [id]));
  }

  /** Draws what depends on the view and on the time. */
  drawBackdrop() {
    if (byId("map").clientWidth === 0) return;
    const unseen = this.#focus ? 0 : this.#outOfView().length;
    setText("fit", unseen > 0 ? `Show all: ${count(unseen, "event")} out of view` : "Show all");
    this.#backdrop.clearLayers();
    if (this.#map.getZoom() > closestWithBorders) this.#borders.remove();
    else this.#borders.addTo(this.#map);
    if (!this.#hasBasemap) drawGraticule(this.#map, this.#backdrop);
    const view = this.#map.getBounds();
    const inView = this.#silent.filter(({ at }) => view.contains(at));
    const silent = inView.length > mostSilent ? [] : inView;
    this.#spreadPins(silent);
    const labels = new Labels(this.#map, this.#backdrop);
    for (const { pin } of this.#pins.values()) labels.avoid(pin.getLatLng());
    for (const { at } of silent) labels.avoid(at);
    for (const { at, label } of silent) labels.add(at, label(), "silence", ["right", "left", "above", "below"]);
    for (const place of this.#showsNeed || this.#map.getZoom() < furthestWithPlaces ? [] : (this.#geography?.places ?? [])) labels.add(latLng(place), place.name, "place", ["right"]);
  }

  /**
   * Moves a covered pin aside, with a line to its event.
   * @param {{at: L.LatLng}[]} silent
   */
  #spreadPins(silent) {
    const pins = [...this.#pins.values()];
    const map = this.#map;
    /** @param {{at: L.LatLng}} mark */
    const point = ({ at }) => map.latLngToContainerPoint(at);
    const origins = pins.map(point);
    const points = spread(origins, silent.map(point), L.bounds([0, 0], map.getSize()), controlBoxes(map));
    pins.forEach(({ pin, at }, i) => {
      const aside = points[i] && !origins[i]?.equals(points[i]) ? map.containerPointToLatLng(points[i]) : at;
      pin.setLatLng(aside);
      if (!aside.equals(at, 1e-7)) L.polyline([at, aside], { color: eventColors.ranked, weight: 1.5, interactive: false }).addTo(this.#backdrop);
    });
  }

  async #addBasemap() {
    this.#basemapAsked = true;
    this.#basemapAsked = this.#hasBasemap = await addBasemap(this.#map, this.#hub);
    this.drawBackdrop();
  }
}

/** @param {Position} at */
function latLng({ lat, lon }) {
  return L.latLng(lat, onMapLon(lon));
}

/** @param {Position & {radius_m: number}} circle */
function ring(circle) {
  const { lat, lng: lon } = latLng(circle);
  const box = L.latLng(lat, lon).toBounds(2 * circle.radius_m);
  return Array.from({ length: circleCorners }, (_, corner) => {
    const angle = (2 * Math.PI * corner) / circleCorners;
    return L.latLng(lat + (box.getNorth() - lat) * Math.sin(angle), lon + (box.getEast() - lon) * Math.cos(angle));
  });
}
