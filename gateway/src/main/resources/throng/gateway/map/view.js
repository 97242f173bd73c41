// The map, and the question to /v1/grid that fills what is in view.

import { byId, clock, isShort, isUnknown, UNKNOWN_COVERAGE, whyShort } from "./format.js";
import { HeatLayer, ring, shapes } from "./heat.js";
import * as L from "./lib/leaflet.js";
import { Refresher } from "./refresher.js";
import { RegionsLayer } from "./regions.js";

const MAX_ZOOM = 18;

export class MapView extends Refresher {
  #api;
  #timeline;
  #serviceArea;
  #hasOwnArea;
  #outline;
  #ground;
  #heat;
  #regions;
  #pointer = null;

  constructor(api, timeline, info) {
    super(
      () => this.#load(),
      (problem) => this.#show(null, problem),
    );
    this.#api = api;
    this.#timeline = timeline;
    this.#serviceArea = serviceArea(info);
    this.#hasOwnArea = Boolean(info.scope.area);
    this.map = L.map("map", {
      attributionControl: false,
      doubleClickZoom: false,
      zoomSnap: 0.25,
      maxZoom: MAX_ZOOM,
    });
    this.map.fitBounds(this.#serviceArea, { animate: false });
    this.map.setMinZoom(this.map.getZoom() - 1).setMaxBounds(this.#serviceArea.pad(1));
    L.control.scale({ imperial: false, position: "bottomright" }).addTo(this.map);
    const style = { className: "service-area", interactive: false };
    this.#outline = L.rectangle(this.#serviceArea, style).addTo(this.map);
    this.#ground = shapes(L.polygon, this.map, "known-ground");
    this.#heat = new HeatLayer(this.map);
    this.#regions = new RegionsLayer(this.map);
    L.geoJSON(info.scope.area, { className: "key-area", interactive: false }).addTo(this.map);

    this.map.on("moveend", () => this.refresh());
    this.map.on("mousemove click", ({ latlng }) => this.#point(latlng));
    this.map.on("mouseout", () => this.#point(null));
    byId("show-regions").addEventListener("change", () => this.refresh());
  }

  /** Follows a service area that is widened while the page is open. */
  follow(info) {
    const area = serviceArea(info);
    if (area.equals(this.#serviceArea)) return;
    this.#serviceArea = area;
    this.#outline.setBounds(area);
    this.map.setMinZoom(0).setMaxBounds(area.pad(1));
    this.map.setMinZoom(this.map.getBoundsZoom(area) - 1);
    this.refresh();
  }

  async #load() {
    const question = { bbox: this.#bbox(), time: this.#timeline.when };
    const regions = byId("show-regions").checked;
    try {
      this.#show(await this.#api.grid({ ...question, regions }));
    } catch (problem) {
      if (problem.field !== "regions") throw problem;
      this.#show(await this.#api.grid(question), problem);
    }
  }

  /** The part of the service area that is in view; unsaid, and so all of it, if none is. */
  #bbox() {
    const view = this.map.getBounds();
    return view.overlaps(this.#serviceArea) ? Object.values(this.#served(view)) : undefined;
  }

  #served(bounds) {
    const area = this.#serviceArea;
    return {
      west: Math.max(bounds.getWest(), area.getWest()),
      south: Math.max(bounds.getSouth(), area.getSouth()),
      east: Math.min(bounds.getEast(), area.getEast()),
      north: Math.min(bounds.getNorth(), area.getNorth()),
    };
  }

  /** The service area is grey wherever there is no data, so that it can't be read as empty. */
  #show(grid, problem) {
    const known = grid && isUnknown(grid) ? null : grid;
    this.#heat.show(known);
    this.#regions.show(known?.cells && known.regions);
    this.#ground.setLatLngs(
      known?.cells ? [ring(this.#served(extent(known))), ...this.#heat.outsideKey()] : [],
    );
    this.#point(this.#pointer);
    document.body.classList.toggle("stale", problem?.field === "max_staleness");
    byId("map-problem").textContent = problem ? this.#explain(problem) : "";
    byId("map-note").textContent = grid ? noteOn(grid) : "";
  }

  #explain({ status, field, message }) {
    if (status !== 403 || field !== "bbox") return message;
    return this.#hasOwnArea
      ? "Move inside the dashed line. Your key has heat maps only there."
      : "Your key is for its own places only, so there is no heat map.";
  }

  #point(latlng) {
    this.#pointer = latlng;
    const parts = latlng
      ? [this.#heat.describe(latlng), `lat ${latlng.lat.toFixed(4)}, lon ${latlng.lng.toFixed(4)}`]
      : [];
    byId("readout").textContent = parts.filter(Boolean).join(" · ");
  }
}

/** A key with an area of its own is shown only the box around that. */
function serviceArea({ service_area: [west, south, east, north], scope }) {
  if (scope.area) return L.geoJSON(scope.area).getBounds();
  return L.latLngBounds([south, west], [north, east]);
}

/** A grid has no cells on ground that was not yet served at its time. */
function extent({ longitudes, latitudes }) {
  return L.latLngBounds([latitudes[0], longitudes[0]], [latitudes.at(-1), longitudes.at(-1)]);
}

function noteOn(grid) {
  if (!grid.cells) return `No data for ${clock(grid.time)}. This is a gap, not an empty city.`;
  if (isUnknown(grid)) return `No data for ${clock(grid.time)}. ${UNKNOWN_COVERAGE}`;
  const notes = [
    grid.predicted && `Predicted from ${clock(grid.as_of)}, as if everyone goes straight on.`,
    isShort(grid) && whyShort(grid),
  ];
  return notes.filter(Boolean).join(" ");
}
