// The operator's streets, drawn through the heat map so that a reader can tell where it is.

import { byId } from "./format.js";
import * as L from "./lib/leaflet.js";

const pane = "base";

/** The properties are those of the simplestyle convention, which geojson.io and others write. */
const style = ({ properties }) => ({
  color: properties?.stroke ?? "#5b6773",
  weight: properties?.["stroke-width"] ?? 1,
  opacity: properties?.["stroke-opacity"] ?? 0.5,
  fillColor: properties?.fill,
  fillOpacity: properties?.fill ? (properties["fill-opacity"] ?? 0.3) : 0,
});

/** Takes the answer of /map/base, and the id of the element for its credit. */
export function showBaseMap(map, { tiles, geojson, credit }, creditId = "credit") {
  if (!map.getPane(pane)) map.createPane(pane);
  // Tile servers ask to be told which site uses them.
  if (tiles) L.tileLayer(tiles, { pane, referrerPolicy: "origin" }).addTo(map);
  if (geojson) {
    const options = { pane, renderer: L.canvas({ pane }), interactive: false };
    const pointToLayer = (_, at) => L.circleMarker(at, { ...options, radius: 2 });
    L.geoJSON(geojson, { ...options, style, pointToLayer }).addTo(map);
  }
  byId(creditId).textContent = credit;
}
