// The area that is counted: a named place, or one that was drawn.

import * as address from "./address.js";
import { byId, whole } from "./format.js";
import { Labels } from "./labels.js";
import * as L from "./lib/leaflet.js";
import { layerOf, Sketch } from "./sketch.js";

const PLACE_ZOOM = 14;
const NONE = "none";

const isDrawn = (area) => ["Circle", "Polygon"].includes(area.type) && layerOf(area);

const drawn = (area) => ({
  name: area.type === "Circle" ? `Circle, radius ${whole(area.radius)} m` : "Drawn polygon",
  layer: layerOf(area),
  where: { area },
});

export class Areas {
  #map;
  #onChosen;
  #sketch;
  #select = byId("places");
  #outlines;
  #labels;
  #highlight;
  #places;

  /** `onChosen` gets the area's `name` and `where` it is for the API, or null for none. */
  constructor(map, onChosen) {
    this.#map = map;
    this.#onChosen = onChosen;
    this.#outlines = L.layerGroup().addTo(map);
    this.#highlight = L.layerGroup().addTo(map);
    this.#labels = new Labels(map, (id) => this.pick(id));
    this.#sketch = new Sketch(map, (area) => this.#choose(drawn(area)));
    this.#select.addEventListener("change", () => this.pick(this.#select.value));
    byId("clear-area").addEventListener("click", () => {
      this.#choose(null);
      this.#select.focus();
    });
  }

  /** Takes the places by id. The page opens with the address's area, or else the first place. */
  list(places) {
    if (places === this.#places) return;
    const opening = this.#places === undefined;
    this.#places = places;
    const chosen = this.#select.value;
    this.#select.replaceChildren(new Option(places.size ? "Places" : "No places", ""));
    this.#outlines.clearLayers();
    const labels = [...places].map(([id, feature]) => {
      const outline = L.geoJSON(feature, { className: "place" })
        .on("click", () => this.#sketch.active || this.pick(id))
        .addTo(this.#outlines);
      return { id, name: feature.properties.name, center: outline.getBounds().getCenter() };
    });
    this.#labels.show(labels);
    for (const [id, { label }] of [...places].sort((a, b) =>
      a[1].label.localeCompare(b[1].label),
    )) {
      this.#select.add(new Option(label, id, false, id === chosen));
    }
    if (opening) this.#open();
  }

  /** Chooses a place, and brings it into view. */
  pick(id) {
    this.#sketch.cancel();
    const place = id ? this.#place(id) : null;
    const maxZoom = Math.max(PLACE_ZOOM, this.#map.getZoom());
    if (place) this.#map.fitBounds(place.layer.getBounds(), { maxZoom });
    this.#choose(place);
  }

  #open() {
    if (address.read("area") === NONE) return;
    const area = address.readJson("area", isDrawn);
    const id = address.read("place") ?? this.#places.keys().next().value;
    if (area || id) this.#choose(area ? drawn(area) : this.#place(id));
  }

  /** An address may name a place that is not listed. The gateway then says why it is not. */
  #place(id) {
    const feature = this.#places.get(id);
    return { name: feature?.properties.name ?? id, layer: layerOf(feature), where: { place: id } };
  }

  #choose(area) {
    this.#select.value = area?.where.place ?? "";
    this.#labels.prefer(area?.where.place);
    this.#highlight.clearLayers();
    if (area) this.#highlight.addLayer(area.layer);
    this.#onChosen(area);
    address.write({ place: null, area: area ? null : NONE, ...area?.where });
  }
}
