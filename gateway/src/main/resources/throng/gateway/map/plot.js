// People present over time: counted, forecast and usual, with their range. What is not known is
// shaded, and has no line. What is not complete is shaded too.

import {
  best,
  EXCLUDED,
  inPlaceOf,
  isShort,
  lacksForecast,
  NO_FORECAST,
  WITHHELD,
} from "./format.js";
import uPlot from "./lib/uplot.js";
import { date, shortClock, zone } from "./time.js";

const FONT = "11px system-ui, sans-serif";
const SHADES = { [WITHHELD]: "withheld", [EXCLUDED]: "excluded" };

/** An answer's series, with each point's start and end in milliseconds. */
function pointsOf(answer, k) {
  return (answer?.series ?? []).map((point, i, series) => ({
    ...point,
    from: Date.parse(point.time),
    to: Date.parse(series[i + 1]?.time ?? answer.to),
    words:
      inPlaceOf(point, { ...point, blur: answer.blur }, k) ??
      (point.predicted && lacksForecast(answer) ? NO_FORECAST : null),
  }));
}

const tick = (time) => (shortClock(time) === "00:00" ? date(time).slice(0, -5) : shortClock(time));

function options(color, small) {
  const axis = { show: !small, stroke: color("quiet"), font: FONT, ticks: { show: false } };
  const line = (more) => ({ width: 2, points: { show: false }, ...more });
  // A point between two blanks has no line, so it gets a dot.
  const alone = ({ data }, series) =>
    [...data[series].keys()].filter((i) => (data[series][i - 1] ?? data[series][i + 1] ?? -1) < 0);
  const dotted = (stroke) =>
    line({ stroke, points: { show: false, filter: alone, fill: stroke, size: 4 } });
  return {
    ms: 1,
    tzDate: (millis) => uPlot.tzDate(new Date(millis), zone),
    padding: small ? [3, 0, 1, 0] : [8, 20, 0, null],
    legend: { show: false },
    cursor: { show: !small, y: false, drag: { x: false }, points: { show: false } },
    axes: [
      { ...axis, size: 26, grid: { show: false }, values: (_, times) => times.map(tick) },
      { ...axis, size: 52, grid: { stroke: color("rule"), width: 1 } },
    ],
    series: [
      {},
      line({ width: 0 }),
      line({ width: 0 }),
      line({ width: 0 }),
      line({ width: 0 }),
      line({ stroke: color("quiet"), width: 1.5, dash: [2, 3] }),
      dotted(color("accent")),
      dotted(color("forecast")),
    ],
    bands: [
      { series: [1, 2], fill: color("bounds") },
      { series: [3, 4], fill: color("forecast-bounds") },
    ],
  };
}

export class Plot {
  #k;
  #plot;
  #color;
  #small;
  #gaps = [];
  #limit = null;
  points = [];

  /** Fills its box. `marked` gives a time to draw a line at, and `onPoint` hears of the pointer. */
  constructor(box, k, { small = false, marked = () => null, onPoint = () => {} }) {
    this.#k = k;
    this.#small = small;
    const style = getComputedStyle(box);
    this.#color = (name) => style.getPropertyValue(`--${name}`);
    const size = () => ({ width: box.clientWidth, height: box.clientHeight });
    const scales = {
      x: { range: () => [this.points[0]?.from ?? null, this.points.at(-1)?.to ?? null] },
      y: { range: (_plot, _min, max) => (max === null ? [null, null] : [0, this.#top(max)]) },
    };
    const hooks = {
      drawClear: [() => this.#shade()],
      draw: [() => this.#mark(marked())],
      setCursor: [onPoint],
    };
    this.#plot = new uPlot({ ...options(this.#color, small), ...size(), scales, hooks }, [], box);
    new ResizeObserver(() => box.clientWidth > 0 && this.#plot.setSize(size())).observe(box);
  }

  /** Shows the answers for the past and the future. Either may be missing. */
  show(past, future, limit = null) {
    const counted = pointsOf(past, this.#k);
    // The two are fetched apart, so for a moment the past may be an epoch ahead.
    const end = counted.at(-1)?.to ?? 0;
    this.points = [...counted, ...pointsOf(future, this.#k).filter((point) => point.to > end)];
    this.#limit = limit;
    this.#gaps = [past, future]
      .flatMap((answer) => answer?.gaps ?? [])
      .map((gap) => ({ from: Date.parse(gap.from), to: Date.parse(gap.to) }));
    const column = (predicted, value) =>
      this.points.map((each) => (each.words || each.predicted !== predicted ? null : value(each)));
    const high = (point) => (point.estimate ? point.estimate.high : point.max);
    const low = (point) => point.estimate?.low ?? point.min;
    this.#plot.setData([
      this.points.map((point) => (point.from + point.to) / 2),
      ...[false, true].flatMap((predicted) => [column(predicted, high), column(predicted, low)]),
      this.points.map((point) => point.usual ?? null),
      column(false, best),
      column(true, best),
    ]);
  }

  /** The point under the pointer, if there is one. */
  get pointed() {
    return this.points[this.#plot.cursor.idx];
  }

  redraw() {
    this.#plot.redraw(false);
  }

  /** A far limit, or a small plot's wide range, would flatten the line, so they run out of view. */
  #top(max) {
    const drawn = this.points.map((point) =>
      Math.max(point.words ? 0 : best(point), point.usual ?? 0),
    );
    const top = this.#small ? Math.min(max, 1.4 * Math.max(...drawn)) : max;
    return Math.max(top, this.#limit < 4 * top ? this.#limit : 0, 10) * 1.05;
  }

  #shade() {
    for (const gap of this.#gaps) this.#fill(gap, "gap");
    for (const point of this.points) {
      if (point.words || isShort(point)) this.#fill(point, SHADES[point.words] ?? "gap");
    }
  }

  #mark(time) {
    const now = this.points.find((point) => point.predicted)?.from;
    if (now) this.#fill({ from: now, to: now }, "gap");
    if (time) this.#fill({ from: time, to: time }, "ink");
    const { bbox, scales } = this.#plot;
    if (this.#limit === null || !(this.#limit < scales.y.max)) return;
    const y = Math.round(this.#plot.valToPos(this.#limit, "y", true));
    this.#paint("problem", bbox.left, y, bbox.width, devicePixelRatio);
  }

  /** Fills the plot's height between two times, at least a pixel wide if it is in view. */
  #fill({ from, to }, name) {
    const { bbox, scales } = this.#plot;
    const { min, max } = scales.x;
    if (this.points.length === 0 || to < min || from > max) return;
    const left = Math.floor(this.#plot.valToPos(Math.max(from, min), "x", true));
    const right = Math.floor(this.#plot.valToPos(Math.min(to, max), "x", true));
    this.#paint(name, left, bbox.top, Math.max(right - left, devicePixelRatio), bbox.height);
  }

  #paint(name, ...rectangle) {
    const { ctx } = this.#plot;
    ctx.save();
    ctx.fillStyle = this.#color(name);
    ctx.fillRect(...rectangle);
    ctx.restore();
  }
}
