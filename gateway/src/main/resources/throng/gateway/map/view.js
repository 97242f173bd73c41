// The map, and the question to /v1/grid that fills what is in view.

import * as address from "./address.js";
import { showBaseMap } from "./basemap.js";
import {
  byId,
  hasNoData,
  isShort,
  isUnknown,
  UNKNOWN_COVERAGE,
  whyBlurred,
  whyShort,
} from "./format.js";
import { HeatLayer, ring, shapes } from "./heat.js";
import * as L from "./lib/leaflet.js";
import { Refresher } from "./refresher.js";
import { RegionsLayer } from "./regions.js";
import { clock } from "./time.js";

const MAX_ZOOM = 18;
const PLACES_ONLY = "Your key is for its own places only, so there is no heat map.";

export class MapView extends Refresher {
  #api;
  #timeline;
  #events;
  #placesOnly;
  #serviceArea;
  #outline;
  #ground;
  #heat;
  #regions;
  #pointer = null;

  constructor({ api, timeline, events, info }, places) {
    super(
      (current) => this.#load(current),
      (problem) => this.#show(null, problem),
    );
    this.#api = api;
    this.#timeline = timeline;
    this.#serviceArea = serviceArea(info);
    this.#events = events;
    const { scope } = info;
    this.#placesOnly = Boolean(scope.places && !scope.area);
    document.body.classList.toggle("places-only", this.#placesOnly);
    byId("regions-option").hidden = Boolean(scope.places || scope.area || scope.min_step);
    this.map = L.map("map", {
      attributionControl: false,
      doubleClickZoom: false,
      trackResize: false,
      zoomSnap: 0.25,
      maxZoom: MAX_ZOOM,
    });
    this.map.fitBounds(this.#serviceArea, { animate: false });
    this.map.setMinZoom(this.map.getZoom() - 1).setMaxBounds(this.#serviceArea.pad(1));
    const view = address.readJson("map", (all) => all.length === 3 && all.every(Number.isFinite));
    if (view) {
      this.map.setView([view[1], view[0]], view[2], { animate: false });
    } else if (this.#placesOnly && places.size > 0) {
      const all = L.geoJSON([...places.values()]).getBounds();
      this.map.fitBounds(all.pad(0.5), { animate: false });
    }
    L.control.scale({ imperial: false, position: "bottomright" }).addTo(this.map);
    const style = { className: "service-area", interactive: false };
    this.#outline = L.rectangle(this.#serviceArea, style).addTo(this.map);
    this.#ground = shapes(L.polygon, this.map, "known-ground");
    this.#heat = new HeatLayer(this.map);
    this.#regions = new RegionsLayer(this.map);
    L.geoJSON(info.scope.area, { className: "key-area", interactive: false }).addTo(this.map);

    this.base = new Refresher(
      async () => showBaseMap(this.map, await api.baseMap()),
      () => {
        byId("credit").textContent = "The base map can't be shown.";
      },
    );
    this.base.refresh();

    const box = this.map.getContainer();
    new ResizeObserver(() => box.clientWidth > 0 && this.map.invalidateSize()).observe(box);
    timeline.addEventListener("move", () => this.#startOver());
    events.addEventListener("change", () => this.#startOver());
    this.map.on("moveend", () => this.#moved());
    this.map.on("mousemove click", ({ latlng }) => this.#point(latlng));
    this.map.on("mouseout", () => this.#point(null));
    byId("show-regions").addEventListener("change", () => this.refresh());
    if (!timeline.following) this.refresh();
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

  #moved() {
    const center = this.map.getCenter();
    this.refresh();
    if (this.map.getContainer().matches(":focus-visible")) this.#point(center);
    const view = [center.lng, center.lat, this.map.getZoom()];
    address.write({ map: view.map((number) => L.Util.formatNum(number, 5)) });
  }

  /** The old picture goes at once, since the clock no longer says its time. */
  #startOver() {
    this.#show(null);
    this.restart();
  }

  async #load(current) {
    if (this.#placesOnly) return this.#show(null);
    const { when, time, now } = this.#timeline;
    const events = time >= now ? this.#events.list : undefined;
    const question = { bbox: this.#bbox(), time: when, events };
    let refusal;
    const grid = await this.#api
      .grid({ ...question, regions: byId("show-regions").checked })
      .catch((problem) => {
        if (problem.field !== "regions") throw problem;
        refusal = problem;
        return this.#api.grid(question);
      });
    if (current()) this.#show(grid, refusal);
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
    const whyNone = this.#placesOnly ? PLACES_ONLY : problem ? "" : "Counting…";
    byId("map-note").textContent = grid ? noteOn(grid) : whyNone;
    byId("map-note").classList.toggle(
      "warning",
      Boolean(grid && (hasNoData(grid) || isShort(grid))),
    );
    if (grid) this.#timeline.showBlank(hasNoData(grid));
    this.#timeline.showDrawn(grid && Date.parse(grid.time));
  }

  #explain({ status, field, message }) {
    if (status !== 403 || field !== "bbox") return message;
    return "Move inside the dashed line. Your key has heat maps only there.";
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
    grid.predicted && `A forecast, from the counts of ${clock(grid.as_of)}.`,
    isShort(grid) && whyShort(grid),
    whyBlurred(grid),
  ];
  return notes.filter(Boolean).join(" ");
}
