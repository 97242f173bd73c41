// The area that is counted: a named place, or one that was drawn.

import { byId, element } from "./format.js";
import * as L from "./lib/leaflet.js";
import { Sketch } from "./sketch.js";

const PLACE_ZOOM = 14;
const LABEL = {
  permanent: true,
  interactive: true,
  direction: "top",
  offset: [0, -10],
  className: "place-name",
};

export class Areas {
  #map;
  #onChosen;
  #sketch;
  #select = byId("places");
  #outlines;
  #highlight;
  #places = new Map();
  #listed;

  /** `onChosen` gets the area's `name` and `where` it is for the API, or null for none. */
  constructor(map, onChosen) {
    this.#map = map;
    this.#onChosen = onChosen;
    this.#outlines = L.layerGroup().addTo(map);
    this.#highlight = L.layerGroup().addTo(map);
    this.#sketch = new Sketch(map, (area) => this.#choose(area));
    this.#select.addEventListener("change", () => this.#pick(this.#select.value));
    byId("clear-area").addEventListener("click", () => this.#choose(null));
  }

  /**
   * Shows the answer of /v1/places. Of places that have had the same id, the last one stands.
   * The page opens with the first place chosen.
   */
  list({ features }) {
    const listed = JSON.stringify(features);
    if (listed === this.#listed) return;
    const opening = this.#listed === undefined;
    this.#listed = listed;
    this.#places = new Map(features.map((feature) => [feature.properties.id, feature]));
    const chosen = this.#select.value;
    this.#select.replaceChildren(new Option(features.length ? "Places" : "No places", ""));
    this.#outlines.clearLayers();
    for (const [id, feature] of this.#places) {
      const { name } = feature.properties;
      const label = id === name ? name : `${name} (${id})`;
      this.#select.add(new Option(label, id, false, id === chosen));
      // Leaflet would read a string as HTML.
      L.geoJSON(feature, { className: "place" })
        .bindTooltip(element("span", name), LABEL)
        .on("click", () => this.#sketch.active || this.#pick(id))
        .addTo(this.#outlines);
    }
    if (opening && features.length > 0) this.#choose(this.#place(features[0].properties.id));
  }

  #place(id) {
    const feature = this.#places.get(id);
    const layer = L.geoJSON(feature, { className: "area", interactive: false });
    return { name: feature.properties.name, layer, where: { place: id } };
  }

  #pick(id) {
    this.#sketch.cancel();
    const place = id ? this.#place(id) : null;
    const maxZoom = Math.max(PLACE_ZOOM, this.#map.getZoom());
    if (place) this.#map.fitBounds(place.layer.getBounds(), { maxZoom });
    this.#choose(place);
  }

  #choose(area) {
    this.#select.value = area?.where.place ?? "";
    this.#highlight.clearLayers();
    if (area) this.#highlight.addLayer(area.layer);
    this.#onChosen(area);
  }
}
