// The chosen area's chart, and its points in words.

import { best, byId, gapPercent, isShort, range, whole } from "./format.js";
import { Plot } from "./plot.js";
import { clock, date, during } from "./time.js";

const HINT = "Click to move the map to that time.";

/** A point of several epochs is their mean. */
function describe(point, { epoch, now }) {
  const time =
    point.to - point.from > epoch ? `Mean of ${during(point)}` : `At ${clock(point.from)}`;
  const oneDay = point.to - point.from <= epoch || date(point.from) === date(point.to);
  const when = oneDay && date(point.from) !== date(now) ? `${time} on ${date(point.from)}` : time;
  if (point.words) return `${when}: ${point.words.toLowerCase()}`;
  return [
    `${when}: ${whole(best(point))} (${range(point)})`,
    point.predicted && "a forecast",
    typeof point.usual === "number" && `usually ${whole(point.usual)}`,
    point.data_share < 1 && `${gapPercent(point)}% a gap`,
    isShort(point) && "not complete",
  ]
    .filter(Boolean)
    .join(", ");
}

export class Chart {
  #timeline;
  #plot;

  constructor(timeline, k) {
    this.#timeline = timeline;
    const box = byId("chart");
    this.#plot = new Plot(box, k, { marked: () => timeline.time, onPoint: () => this.#read() });
    box.addEventListener("click", () => {
      if (this.#plot.pointed) timeline.moveTo(this.#plot.pointed.from);
    });
    timeline.addEventListener("move", () => {
      this.#plot.redraw();
      this.#read();
    });
  }

  /** Shows the answers for the past and the future. Either may be null. */
  show(past, future) {
    this.#plot.show(past, future);
    const { points } = this.#plot;
    byId("forecast-key").hidden = !points.some((point) => point.predicted && !point.words);
    byId("usual-key").hidden = !points.some((point) => point.usual);
    this.#read();
  }

  /** With no pointer it reads the slider's time, which a keyboard can move. */
  #read() {
    const { time, when } = this.#timeline;
    const chosen = when && this.#plot.points.find(({ from, to }) => from <= time && time < to);
    const point = this.#plot.pointed ?? chosen;
    byId("chart-readout").textContent = point ? describe(point, this.#timeline) : HINT;
  }
}
