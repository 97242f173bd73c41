// The map of flows: the zones, shaded by their trips, and a line for each of the largest.

import { showBaseMap } from "./basemap.js";
import { element } from "./format.js";
import { Labels } from "./labels.js";
import * as L from "./lib/leaflet.js";

const MAX_ZOOM = 18;
const FIT_ZOOM = 13;
const MAX_LINES = 40;
const WIDEST_LINE = 10;
const DARKEST_BAND = 6;

/** A canvas can't be styled by class, and a grid may have tens of thousands of zones. */
const ZONE_STYLE = { color: "#9aa4ae", weight: 0.7, fillColor: "#ffffff", fillOpacity: 1 };

const middle = (feature) => L.geoJSON(feature).getBounds().getCenter();

export class FlowMap {
  #map;
  #onPick;
  #zones;
  #trips;
  #labels;

  /** `onPick` gets an end, as `zone:ID` or `place:ID`. */
  constructor({ api, info }, onPick) {
    const [west, south, east, north] = info.service_area;
    const area = L.latLngBounds([south, west], [north, east]);
    const map = L.map("flow-map", {
      attributionControl: false,
      trackResize: false,
      zoomSnap: 0.25,
      maxZoom: MAX_ZOOM,
    });
    map.fitBounds(area, { animate: false });
    map.setMinZoom(map.getZoom() - 1).setMaxBounds(area.pad(1));
    L.control.scale({ imperial: false, position: "bottomright" }).addTo(map);
    const renderer = L.canvas({ pane: "tilePane" });
    this.#zones = L.geoJSON(null, { ...ZONE_STYLE, renderer })
      .on("click", ({ propagatedFrom }) => onPick(`zone:${propagatedFrom.feature.properties.id}`))
      .addTo(map);
    this.#trips = L.layerGroup().addTo(map);
    this.#labels = new Labels(map, onPick);
    [this.#map, this.#onPick] = [map, onPick];
    const box = map.getContainer();
    new ResizeObserver(() => box.clientWidth > 0 && map.invalidateSize()).observe(box);
    api.baseMap().then(
      (base) => showBaseMap(map, base, "flow-credit"),
      () => {},
    );
  }

  /** Takes the zones' features, and the features of the ends that have a name on the map. */
  list(zones, named) {
    this.#zones.clearLayers().addData(zones);
    this.#labels.show(
      [...named].map(([id, feature]) => ({ id, name: feature.label, center: middle(feature) })),
    );
  }

  /** Takes the chosen end's id and feature, and the other ends, with the most trips first. */
  show(id, chosen, others, fit) {
    this.#trips.clearLayers();
    this.#labels.prefer(id);
    if (!chosen) return;
    const drawn = others.filter(({ feature }) => feature);
    const share = ({ trips }) => trips / drawn[0].trips;
    const all = L.geoJSON(chosen).getBounds();
    for (const other of drawn) {
      const band = 1 + Math.round((DARKEST_BAND - 1) * Math.sqrt(share(other)));
      const shape = L.geoJSON(other.feature, { className: `flow-zone band-${band}` })
        .bindTooltip(element("span", other.words), { sticky: true })
        .on("click", () => this.#onPick(other.id))
        .addTo(this.#trips);
      all.extend(shape.getBounds());
    }
    for (const other of drawn.slice(0, MAX_LINES)) {
      const style = { className: "flow-line", weight: 1 + WIDEST_LINE * share(other) };
      const ends = [middle(other.feature), middle(chosen)];
      L.polyline(ends, { ...style, interactive: false }).addTo(this.#trips);
    }
    L.geoJSON(chosen, { className: "area", interactive: false }).addTo(this.#trips);
    if (fit) this.#map.fitBounds(all.pad(0.1), { maxZoom: FIT_ZOOM, animate: false });
  }
}
