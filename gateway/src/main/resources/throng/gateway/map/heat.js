// The heat map: one shape for each band of density, and hatching where people are withheld.

import { best, byId, element, isShort, isTrace, range, whole } from "./format.js";
import * as L from "./lib/leaflet.js";
import { unit } from "./unit.js";

/** Where each band starts, in people per km². Fixed, so a colour means the same at any zoom. */
const BANDS = [0, 10, 30, 100, 300, 1000, 3000, 10_000];
const SHORT = new Intl.NumberFormat("en", { notation: "compact" });

/** A box in degrees, as the ring of a Leaflet polygon. */
export function ring({ west, south, east, north }) {
  return [
    [south, west],
    [south, east],
    [north, east],
    [north, west],
  ];
}

/** A layer of many shapes that is styled as one, by a class in layers.css. */
export function shapes(make, map, className) {
  return make([], { className, interactive: false, smoothFactor: 0 }).addTo(map);
}

function cellAt({ longitudes, latitudes, cells }, row, column) {
  const [west, east] = longitudes.slice(column, column + 2);
  const [south, north] = latitudes.slice(row, row + 2);
  const box = { west, south, east, north };
  const [value, low, high] = ["value", "low", "high"].map(
    (part) => cells.estimate?.[part][row][column] ?? null,
  );
  const estimate = value === null ? null : { value, low, high };
  const count = best({ estimate, count: cells.count[row][column] });
  const withheld = cells.withheld_at_most[row][column];
  const density = count / squareKilometres(box);
  const band = BANDS.findLastIndex((start) => density >= start);
  // The first format has no estimates. There the rest object spreads a trace over blank tiles,
  // which says nothing about who is there.
  const blank = cells.estimate ? !estimate : withheld > 0 && band === 0;
  const excluded = cells.excluded?.[row][column] ?? 0;
  return {
    box,
    count,
    estimate,
    min: cells.min[row][column],
    max: cells.max[row][column],
    withheld,
    band,
    blank,
    excluded,
    outsideKey: cells.count[row][column] === null && excluded < 1,
  };
}

function squareKilometres({ west, south, east, north }) {
  const corner = L.latLng(south, west);
  return (corner.distanceTo([south, east]) * corner.distanceTo([north, west])) / 1e6;
}

export class HeatLayer {
  #bands;
  #withheld;
  #excluded;
  #partlyExcluded;
  #grid = null;

  constructor(map) {
    this.#bands = BANDS.map((_, band) => shapes(L.polygon, map, `heat band-${band}`));
    this.#withheld = shapes(L.polygon, map, "heat-withheld");
    this.#excluded = shapes(L.polygon, map, "heat-excluded");
    this.#partlyExcluded = shapes(L.polygon, map, "heat-partly-excluded");
    byId("scale").append(
      ...BANDS.map((start, band) => element("li", SHORT.format(start), `band-${band}`)),
    );
  }

  /** Shows an answer of /v1/grid. A gap, or null, leaves nothing drawn. */
  show(grid) {
    this.#grid = grid?.cells ? grid : null;
    const bands = BANDS.map(() => []);
    const withheld = [];
    const excluded = [];
    const partly = [];
    for (const cell of this.#cells()) {
      if (cell.excluded > 0) (cell.excluded === 1 ? excluded : partly).push([ring(cell.box)]);
      if (cell.excluded === 1 || cell.outsideKey) continue;
      if (cell.withheld > 0 || cell.blank) withheld.push([ring(cell.box)]);
      if (cell.count > 0 && !cell.blank) bands[cell.band].push([ring(cell.box)]);
    }
    for (const [band, layer] of this.#bands.entries()) layer.setLatLngs(bands[band]);
    this.#withheld.setLatLngs(withheld);
    this.#excluded.setLatLngs(excluded);
    this.#partlyExcluded.setLatLngs(partly);
    byId("excluded-key").hidden = !this.#grid?.excluded;
  }

  /** The rings of the cells that are not wholly in the key's area. */
  outsideKey() {
    return [...this.#cells()].filter((cell) => cell.outsideKey).map((cell) => ring(cell.box));
  }

  /** What the cell at a point holds, in words; empty if there is no cell. */
  describe({ lat, lng }) {
    if (!this.#grid) return "";
    const row = this.#grid.latitudes.findIndex((edge) => edge > lat) - 1;
    const column = this.#grid.longitudes.findIndex((edge) => edge > lng) - 1;
    if (row < 0 || column < 0) return "";
    const cell = cellAt(this.#grid, row, column);
    if (cell.outsideKey) return "";
    const size = `${whole(this.#grid.cell)} m cell`;
    if (cell.excluded === 1) return `${size}: excluded, so nobody is counted`;
    const number = isTrace(cell.count)
      ? "too few to show"
      : `${whole(cell.count)} ${cell.estimate ? unit : "phones"}`;
    const people = cell.blank ? "withheld" : `${number} (${range(cell)})`;
    const lacks = [
      isShort(this.#grid) && "the map is not complete",
      cell.excluded > 0 && "partly excluded",
    ];
    return [`${size}: ${people}`, ...lacks].filter(Boolean).join("; ");
  }

  *#cells() {
    for (const [row, counts] of this.#grid?.cells.count.entries() ?? []) {
      for (const column of counts.keys()) yield cellAt(this.#grid, row, column);
    }
  }
}
