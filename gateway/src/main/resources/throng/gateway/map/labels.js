// The names of places on the map: as many as fit without covering each other.

import { element } from "./format.js";
import * as L from "./lib/leaflet.js";

const FONT = "600 12px system-ui, sans-serif";
const PADDING = 16;
const MAX_WIDTH = 220;
const HEIGHT = 20;
const RISE = 10;

export class Labels {
  #map;
  #layer;
  #onClick;
  #ruler = Object.assign(document.createElement("canvas").getContext("2d"), { font: FONT });
  #labels = [];
  #first = null;

  constructor(map, onClick) {
    this.#map = map;
    this.#onClick = onClick;
    this.#layer = L.layerGroup().addTo(map);
    map.on("moveend", () => this.#place());
  }

  /** Takes each place's `id`, `name` and `center`. */
  show(places) {
    this.#layer.clearLayers();
    this.#labels = places.map(({ id, name, center }) => {
      const width = Math.min(MAX_WIDTH, Math.ceil(this.#ruler.measureText(name).width) + PADDING);
      const icon = L.divIcon({
        // Leaflet would read a string as HTML.
        html: element("span", name),
        className: "place-name",
        iconSize: [width, HEIGHT],
        iconAnchor: [width / 2, HEIGHT + RISE],
      });
      // The list of places serves the keyboard, without hundreds of stops for Tab.
      const marker = L.marker(center, { icon, keyboard: false });
      return { id, width, marker: marker.on("click", () => this.#onClick(id)) };
    });
    this.#place();
  }

  /** This place keeps its name, whichever others must give way. */
  prefer(id) {
    this.#first = id;
    this.#place();
  }

  #place() {
    const view = L.bounds([0, 0], this.#map.getSize());
    const taken = [];
    const isFirst = (label) => label.id === this.#first;
    for (const { width, marker } of this.#labels.toSorted((a, b) => isFirst(b) - isFirst(a))) {
      const { x, y } = this.#map.latLngToContainerPoint(marker.getLatLng());
      const box = L.bounds([x - width / 2 - 1, y - RISE - HEIGHT], [x + width / 2 + 1, y]);
      if (view.intersects(box) && !taken.some((other) => other.intersects(box))) {
        taken.push(box);
        this.#layer.addLayer(marker);
      } else {
        this.#layer.removeLayer(marker);
      }
    }
  }
}
