// Drawing a polygon or a circle with clicks on the map, or with Enter at its middle.

import { byId } from "./format.js";
import * as L from "./lib/leaflet.js";

/** A click this near to the first or the last corner ends a polygon; so a double click does. */
const SNAP_PIXELS = 8;
const STYLE = { className: "area", interactive: false };

const position = ({ lng, lat }) => [lng, lat].map((degrees) => L.Util.formatNum(degrees));
const radius = ([center, edge]) => Math.max(1, Math.round(center.distanceTo(edge ?? center)));

/** An area of the API, or a place, as it is highlighted. */
export function layerOf(area) {
  return area?.type === "Circle"
    ? L.circle(area.center.toReversed(), { ...STYLE, radius: area.radius })
    : L.geoJSON(area, STYLE);
}

const KEYS = "Or move with the arrow keys, and press Enter. Esc cancels.";

/** For each tool: when it is done, and its points as an area of the API. */
const TOOLS = {
  polygon: {
    hint: `Click each corner, then the last one again. ${KEYS}`,
    done: (points, closing) => closing && points.length >= 3,
    area: (points) => ({ type: "Polygon", coordinates: [[...points, points[0]].map(position)] }),
  },
  circle: {
    hint: `Click the centre, then the edge. ${KEYS}`,
    done: (points) => points.length === 2,
    area: (points) => ({ type: "Circle", center: position(points[0]), radius: radius(points) }),
  },
};

export class Sketch {
  #map;
  #onDrawn;
  #preview;
  #tool = null;
  #points = [];

  /** `onDrawn` gets each finished area, as the API takes it. */
  constructor(map, onDrawn) {
    this.#map = map;
    this.#onDrawn = onDrawn;
    this.#preview = L.layerGroup().addTo(map);
    for (const [name, tool] of Object.entries(TOOLS)) {
      byId(`draw-${name}`).addEventListener("click", () =>
        this.#use(this.#tool === tool ? null : tool),
      );
    }
    map.on("click", ({ latlng }) => this.active && this.#click(latlng));
    map.on("mousemove", ({ latlng }) => this.#points.length > 0 && this.#draw(latlng));
    map.on("keydown", ({ originalEvent: { key, target } }) => {
      if (this.active && key === "Enter" && target === map.getContainer())
        this.#click(map.getCenter());
    });
    addEventListener("keydown", ({ key }) => key === "Escape" && this.cancel());
  }

  get active() {
    return this.#tool !== null;
  }

  cancel() {
    this.#use(null);
  }

  #use(chosen) {
    this.#tool = chosen;
    this.#points = [];
    this.#preview.clearLayers();
    this.#map.getContainer().classList.toggle("sketching", this.active);
    if (chosen) this.#map.getContainer().focus();
    byId("sketch-hint").textContent = chosen?.hint ?? "";
    for (const [name, tool] of Object.entries(TOOLS)) {
      byId(`draw-${name}`).ariaPressed = tool === chosen;
    }
  }

  #click(latlng) {
    const [tool, points] = [this.#tool, this.#points];
    const pixel = (point) => this.#map.latLngToContainerPoint(point);
    const near = (point) => point && pixel(point).distanceTo(pixel(latlng)) <= SNAP_PIXELS;
    const closing = near(points[0]) || near(points.at(-1));
    if (!closing) points.push(latlng);
    if (!tool.done(points, closing)) {
      this.#draw(latlng);
      return;
    }
    this.cancel();
    this.#onDrawn(tool.area(points));
  }

  #draw(pointer) {
    this.#preview.clearLayers().addLayer(layerOf(this.#tool.area([...this.#points, pointer])));
    for (const point of this.#points) {
      this.#preview.addLayer(L.circleMarker(point, { ...STYLE, radius: 4 }));
    }
  }
}
