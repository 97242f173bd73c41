// The map, and the question to /v1/grid that fills what is in view.

import { byId, clock, partialCoverage, UNKNOWN_COVERAGE } from "./format.js";
import { HeatLayer } from "./heat.js";
import * as L from "./lib/leaflet.js";
import { Refresher } from "./refresher.js";
import { RegionsLayer } from "./regions.js";

const MAX_ZOOM = 18;

export class MapView extends Refresher {
  #api;
  #timeline;
  #serviceArea;
  #outline;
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
    const [west, south, east, north] = info.service_area;
    this.#serviceArea = L.latLngBounds([south, west], [north, east]);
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
    this.#heat = new HeatLayer(this.map);
    this.#regions = new RegionsLayer(this.map);

    this.map.on("moveend", () => this.refresh());
    this.map.on("mousemove click", ({ latlng }) => this.#point(latlng));
    this.map.on("mouseout", () => this.#point(null));
    byId("show-regions").addEventListener("change", () => this.refresh());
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
    const [view, area] = [this.map.getBounds(), this.#serviceArea];
    if (!view.overlaps(area)) return undefined;
    return [
      Math.max(view.getWest(), area.getWest()),
      Math.max(view.getSouth(), area.getSouth()),
      Math.min(view.getEast(), area.getEast()),
      Math.min(view.getNorth(), area.getNorth()),
    ];
  }

  /** Without data the service area turns grey, so that it can't be read as empty. */
  #show(grid, problem) {
    const known = grid?.coverage === null ? null : grid;
    this.#heat.show(known);
    this.#regions.show(known?.cells && known.regions);
    this.#outline.getElement().classList.toggle("known", Boolean(known?.cells));
    this.#point(this.#pointer);
    document.body.classList.toggle("stale", problem?.field === "max_staleness");
    byId("map-problem").textContent = problem?.message ?? "";
    byId("map-note").textContent = grid ? noteOn(grid) : "";
  }

  #point(latlng) {
    this.#pointer = latlng;
    const parts = latlng
      ? [this.#heat.describe(latlng), `lat ${latlng.lat.toFixed(4)}, lon ${latlng.lng.toFixed(4)}`]
      : [];
    byId("readout").textContent = parts.filter(Boolean).join(" · ");
  }
}

function noteOn(grid) {
  if (!grid.cells) return `No data for ${clock(grid.time)}. This is a gap, not an empty city.`;
  if (grid.coverage === null) return `No data for ${clock(grid.time)}. ${UNKNOWN_COVERAGE}`;
  const notes = [
    grid.predicted && `Predicted from ${clock(grid.as_of)}, as if everyone goes straight on.`,
    grid.coverage < 1 && partialCoverage(grid.coverage),
  ];
  return notes.filter(Boolean).join(" ");
}
