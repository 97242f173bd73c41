// The time that the page shows: live, a fixed epoch in the past, or a set time ahead of now.

import { byId, clock, date, iso, parseDuration } from "./format.js";

const HORIZON_MILLIS = 15 * 60_000;
const CHART_POINTS = 180;

/** Fires `move` when the chosen time changes, and `span` when the length of the past does. */
export class Timeline extends EventTarget {
  #slider = byId("slider");
  #span = byId("span");
  #epoch;
  #oldest;
  #now;
  #pinned = null;
  #ahead = 0;

  constructor(info) {
    super();
    this.#epoch = parseDuration(info.scope.min_step ?? info.epoch);
    this.#slider.addEventListener("input", () => this.#slide(this.#slider.valueAsNumber));
    byId("go-live").addEventListener("click", () => this.moveTo(this.#newest));
    this.#span.addEventListener("change", () => {
      this.moveTo(Math.max(this.time, this.#now - this.#spanMillis));
      this.dispatchEvent(new Event("span"));
    });
    this.advance(info);
  }

  /** Takes the cluster's time from /v1/info, and returns whether it has moved. */
  advance(info) {
    const before = this.#now;
    this.#now = Date.parse(info.now);
    const history = info.scope.history ? parseDuration(info.scope.history) : Infinity;
    const oldest = Math.max(Date.parse(info.oldest), this.#now - history);
    this.#oldest = Math.floor(oldest / this.#epoch) * this.#epoch;
    if (this.#now === before) return false;
    this.#render();
    return true;
  }

  /** The end of the newest epoch. */
  get now() {
    return this.#now;
  }

  /** The length of an epoch, or of the key's finest step. */
  get epoch() {
    return this.#epoch;
  }

  /** The start of the chosen epoch. */
  get time() {
    return this.#pinned ?? this.#newest + this.#ahead;
  }

  /** Whether the chosen epoch moves on with now. */
  get following() {
    return this.#pinned === null;
  }

  /** The chosen epoch as the API takes it. Live is left unsaid, so that stale data is refused. */
  get when() {
    return this.time === this.#newest ? undefined : iso(this.time);
  }

  /** The chart's window before now. It is closed, so it is answered even if now is stale. */
  get past() {
    return this.#window(Math.max(this.#oldest, this.#now - this.#spanMillis), this.#now);
  }

  /** It starts at the gateway's now, which may be an epoch ahead of the page's. */
  get future() {
    const ahead = Math.max(HORIZON_MILLIS, this.#epoch);
    return { ...this.#window(0, ahead), from: "now", to: `+${ahead}ms` };
  }

  moveTo(time) {
    this.#choose(time);
    this.#render();
  }

  get #newest() {
    return this.#now - this.#epoch;
  }

  get #spanMillis() {
    return parseDuration(this.#span.value);
  }

  /** The past and the future each keep their share of the slider, however long the past is. */
  #millisPerNotch(past) {
    return past ? this.#spanMillis / -this.#slider.min : HORIZON_MILLIS / this.#slider.max;
  }

  #window(from, to) {
    const step = Math.ceil((to - from) / CHART_POINTS / this.#epoch) * this.#epoch;
    return { from: iso(from), to: iso(to), step: `${step}ms` };
  }

  /** Leaves the thumb alone: with long epochs, snapping it back would trap the arrow keys. */
  #slide(notch) {
    this.#choose(this.#newest + notch * this.#millisPerNotch(notch < 0));
    this.#renderClock();
  }

  #choose(time) {
    const offset = Math.floor((time - this.#newest) / this.#epoch) * this.#epoch;
    this.#pinned = offset < 0 ? this.#newest + offset : null;
    this.#ahead = Math.max(offset, 0);
    this.dispatchEvent(new Event("move"));
  }

  #render() {
    const offset = this.time - this.#newest;
    this.#slider.value = offset / this.#millisPerNotch(offset < 0);
    byId("earliest").textContent = `−${this.#span.value}`;
    this.#renderClock();
  }

  #renderClock() {
    const mode = !this.following ? "past" : this.#ahead > 0 ? "predicted" : "live";
    byId("time").textContent = clock(this.time);
    byId("date").textContent = `${date(this.time)}, UTC`;
    Object.assign(byId("mode"), { textContent: mode, className: `badge ${mode}` });
    byId("go-live").disabled = mode === "live";
    this.#slider.ariaValueText = `${clock(this.time)}, ${mode}`;
  }
}
