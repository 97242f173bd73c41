// People present over time, with their range. What is not known is shaded, and has no line.
// What is not complete is shaded too.

import {
  best,
  byId,
  clock,
  during,
  EXCLUDED,
  inPlaceOf,
  isShort,
  range,
  shortClock,
  WITHHELD,
  whole,
} from "./format.js";
import uPlot from "./lib/uplot.js";

const HEIGHT = 230;
const FONT = "11px system-ui, sans-serif";
const HINT = "Click to move the map to that time.";

const color = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** An answer's series, with each point's start and end in milliseconds. */
function pointsOf(answer, k) {
  return (answer?.series ?? []).map((point, i, series) => ({
    ...point,
    from: Date.parse(point.time),
    to: Date.parse(series[i + 1]?.time ?? answer.to),
    words: inPlaceOf(point, point, k),
  }));
}

/** A point of several epochs is their mean. */
function describe(point, epochMillis) {
  const when =
    point.to - point.from > epochMillis ? `Mean of ${during(point)}` : `At ${clock(point.from)}`;
  if (point.words) return `${when}: ${point.words.toLowerCase()}`;
  return `${when}: ${whole(best(point))} (${range(point)})${caveat(point)}`;
}

function caveat(point) {
  return (point.data_share < 1 ? ", partly a gap" : "") + (isShort(point) ? ", not complete" : "");
}

function options(hooks) {
  const axis = { stroke: color("quiet"), font: FONT, ticks: { show: false } };
  const line = (more) => ({ width: 2, points: { show: false }, ...more });
  return {
    width: 0,
    height: HEIGHT,
    ms: 1,
    tzDate: (millis) => uPlot.tzDate(new Date(millis), "Etc/UTC"),
    padding: [8, 20, 0, null],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, points: { show: false } },
    scales: {
      y: {
        range: (_plot, _min, max) => (max === null ? [null, null] : [0, Math.max(max * 1.05, 10)]),
      },
    },
    axes: [
      { ...axis, size: 26, grid: { show: false }, values: (_, times) => times.map(shortClock) },
      { ...axis, size: 52, grid: { stroke: color("rule"), width: 1 } },
    ],
    series: [
      {},
      line({ width: 0 }),
      line({ width: 0 }),
      line({ stroke: color("accent") }),
      line({ stroke: color("accent"), dash: [5, 4] }),
      line({ stroke: color("forecast") }),
    ],
    bands: [{ series: [1, 2], fill: color("bounds") }],
    hooks,
  };
}

export class Chart {
  #timeline;
  #k;
  #plot;
  #points = [];
  #gaps = [];

  constructor(timeline, k) {
    this.#k = k;
    this.#timeline = timeline;
    const box = byId("chart");
    const hooks = {
      drawClear: [() => this.#shade()],
      draw: [() => this.#mark()],
      setCursor: [() => this.#read()],
    };
    this.#plot = new uPlot(options(hooks), [], box);
    this.#plot.over.addEventListener("click", () => {
      if (this.#pointed) timeline.moveTo(this.#pointed.from);
    });
    timeline.addEventListener("move", () => this.#plot.redraw(false));
    const fit = () => this.#plot.setSize({ width: box.clientWidth, height: HEIGHT });
    new ResizeObserver(fit).observe(box);
  }

  /** Shows the answers for the past and the future. Either may be null. */
  show(past, future) {
    const counted = pointsOf(past, this.#k);
    // The two are fetched apart, so for a moment the past may be an epoch ahead.
    const end = counted.at(-1)?.to ?? 0;
    this.#points = [...counted, ...pointsOf(future, this.#k).filter((point) => point.from >= end)];
    this.#gaps = [past, future]
      .flatMap((answer) => answer?.gaps ?? [])
      .map((gap) => ({ from: Date.parse(gap.from), to: Date.parse(gap.to) }))
      .concat(this.#points.filter((point) => point.words && point.words !== WITHHELD))
      .concat(this.#points.filter((point) => !point.words && isShort(point)));
    const column = (value) => this.#points.map((point) => (point.words ? null : value(point)));
    this.#plot.setData([
      this.#points.map((point) => point.from),
      column((point) => (point.estimate ? point.estimate.high : point.max)),
      column((point) => point.estimate?.low ?? point.min),
      column((point) => (point.predicted ? null : best(point))),
      column((point) => (point.predicted ? point.count : null)),
      column((point) => (point.predicted ? (point.estimate?.value ?? null) : null)),
    ]);
    byId("forecast-key").hidden = !this.#points.some((point) => point.predicted && point.estimate);
    this.#read();
  }

  get #pointed() {
    return this.#points[this.#plot.cursor.idx];
  }

  #read() {
    byId("chart-readout").textContent = this.#pointed
      ? describe(this.#pointed, this.#timeline.epoch)
      : HINT;
  }

  #shade() {
    for (const gap of this.#gaps) this.#fill(gap, "gap");
    for (const point of this.#points) if (point.words === WITHHELD) this.#fill(point, "withheld");
    for (const point of this.#points) if (point.words === EXCLUDED) this.#fill(point, "excluded");
  }

  #mark() {
    const { now, time } = this.#timeline;
    this.#fill({ from: now, to: now }, "gap");
    this.#fill({ from: time, to: time }, "ink");
  }

  /** Fills the plot's height between two times, at least a pixel wide if it is in view. */
  #fill({ from, to }, name) {
    const { ctx, bbox, scales } = this.#plot;
    const { min, max } = scales.x;
    if (this.#points.length === 0 || to < min || from > max) return;
    const left = Math.floor(this.#plot.valToPos(Math.max(from, min), "x", true));
    const right = Math.floor(this.#plot.valToPos(Math.min(to, max), "x", true));
    ctx.save();
    ctx.fillStyle = color(name);
    ctx.fillRect(left, bbox.top, Math.max(right - left, devicePixelRatio), bbox.height);
    ctx.restore();
  }
}
