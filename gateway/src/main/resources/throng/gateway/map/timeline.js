// The window that the page shows, and the time in it: live, past, or a set time ahead of now.

import * as address from "./address.js";
import { byId } from "./format.js";
import { clock, date, iso, local, parseDuration, parseLocal, shortClock, zone } from "./time.js";

export const HORIZON_MILLIS = 15 * 60_000;
const CHART_POINTS = 180;
const NOTCHES_AHEAD = 90;
const STEPS = ["30s", "1m", "5m", "15m", "1h", "6h", "1d", "7d"].map(parseDuration);
const FIXED = "fixed";

/** The counts of a key with a longer step are too old to be called live. */
const MAX_LIVE_STEP_MILLIS = 60_000;

/** Fires `move` when another time is chosen, and `window` when another window is. */
export class Timeline extends EventTarget {
  #slider = byId("slider");
  #span = byId("span");
  #epoch;
  #oldest;
  #now;
  #fixed = null;
  #pinned = null;
  #ahead = 0;
  #drawn = null;
  #blank = false;

  constructor(info) {
    super();
    this.#epoch = parseDuration(info.scope.min_step ?? info.epoch);
    const slow = info.scope.min_step && this.#epoch > MAX_LIVE_STEP_MILLIS;
    this.liveName = slow ? `Every ${info.scope.min_step}` : "Live";
    this.#readAddress(Date.parse(info.now));
    this.#slider.addEventListener("input", () => this.#slide(this.#slider.valueAsNumber));
    this.#slider.addEventListener("change", () => this.#writeAddress());
    byId("go-live").addEventListener("click", () => {
      this.goLive();
      // The button is disabled by now, and would drop the keyboard's focus.
      this.#slider.focus();
    });
    this.#span.addEventListener("change", () =>
      this.#setWindow(null, this.#fixed ? this.#newest : this.time),
    );
    byId("open-window").addEventListener("click", () => this.#fillForm());
    byId("window-form").addEventListener("submit", (submit) => this.#takeForm(submit));
    this.advance(info);
  }

  /** Takes the cluster's time from /v1/info, and returns whether it has moved. */
  advance(info) {
    const before = this.#now;
    this.#now = Date.parse(info.now);
    // The gateway's now may be an epoch ahead of the page's, and a key's history moves with it.
    const history = info.scope.history ? parseDuration(info.scope.history) : Infinity;
    const oldest = Math.max(Date.parse(info.oldest), this.#now + this.#epoch - history);
    this.#oldest = Math.min(this.#floor(oldest), this.#newest);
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

  /** Whether the window has a start and an end of its own, and so no forecast. */
  get fixed() {
    return this.#fixed !== null;
  }

  /** The chosen epoch as the API takes it. Live is left unsaid, so that stale data is refused. */
  get when() {
    return this.following && this.#ahead === 0 ? undefined : iso(this.time);
  }

  /** The chart's window before now. It is closed, so it is answered even if now is stale. */
  get past() {
    const { from, to } = this.#bounds;
    return this.series(from, to, CHART_POINTS);
  }

  /** What the key may ask of a past window, in whole epochs and at most so many points. */
  series(from, to, points) {
    const { from: start, to: end } = this.#allowed(from, to);
    return { from: iso(start), to: iso(end), step: this.step(end - start, points) };
  }

  /** It starts at the gateway's now, which may be an epoch ahead of the page's. */
  get future() {
    const ahead = Math.max(HORIZON_MILLIS, this.#epoch);
    return { from: "now", to: `+${ahead}ms`, step: this.step(ahead, CHART_POINTS) };
  }

  /** The shortest round step that cuts a length of time into at most so many points. */
  step(millis, points) {
    const round = [this.#epoch, ...STEPS].find((step) => step * points >= millis) ?? millis;
    return `${Math.ceil(round / this.#epoch) * this.#epoch}ms`;
  }

  goLive() {
    this.#setWindow(null, this.#newest);
  }

  moveTo(time) {
    this.#choose(time);
    this.#render();
    this.#writeAddress();
  }

  /** Takes the time of the map's picture, or null. The clock never runs ahead of a picture. */
  showDrawn(time) {
    this.#drawn = time;
    this.#renderClock();
  }

  /** Takes whether the chosen time has no data. Epochs go on coming when every feed is dead. */
  showBlank(blank) {
    this.#blank = blank;
    this.#renderClock();
  }

  get #newest() {
    return this.#now - this.#epoch;
  }

  get #bounds() {
    if (!this.#fixed) return { from: this.#now - parseDuration(this.#span.value), to: this.#now };
    return this.#allowed(this.#fixed.from, Math.min(this.#fixed.to, this.#now));
  }

  #allowed(from, to) {
    return {
      from: this.#floor(to > this.#oldest ? Math.max(this.#oldest, from) : from),
      to: this.#floor(to - 1) + this.#epoch,
    };
  }

  /** The window's last epoch, which is the slider's notch 0. */
  get #last() {
    return this.#floor(this.#bounds.to - 1);
  }

  #floor(time) {
    return Math.floor(time / this.#epoch) * this.#epoch;
  }

  /** The past and the future each keep their share of the slider, however long the past is. */
  #millisPerNotch(past) {
    const { from, to } = this.#bounds;
    return past ? (to - from) / -this.#slider.min : HORIZON_MILLIS / NOTCHES_AHEAD;
  }

  #fillForm() {
    const { from, to } = this.#fixed ?? this.past;
    byId("window-from").value = local(from).slice(0, 16);
    byId("window-to").value = local(to).slice(0, 16);
    byId("window-problem").textContent = "";
  }

  #takeForm(submit) {
    const [from, to] = ["from", "to"].map((id) => parseLocal(byId(`window-${id}`).value));
    const name = (time) => `${date(time)}, ${shortClock(time)}`;
    const problem =
      (to <= from && "The end must be after the start.") ||
      ((to <= this.#oldest || from >= this.#now) &&
        `You can ask about ${name(this.#oldest)} to ${name(this.#now)}.`);
    byId("window-problem").textContent = problem || "";
    if (problem) submit.preventDefault();
    else this.#setWindow({ from, to }, to);
  }

  #setWindow(fixed, time) {
    this.#fixed = fixed;
    if (fixed || this.#span.value === FIXED) this.#span.value = fixed ? FIXED : "1h";
    this.moveTo(time);
    this.dispatchEvent(new Event("window"));
  }

  /** Leaves the thumb alone: with long epochs, snapping it back would trap the arrow keys. */
  #slide(notch) {
    this.#choose(this.#last + notch * this.#millisPerNotch(notch < 0));
    this.#renderClock();
  }

  #choose(wanted) {
    const latest = this.#fixed ? this.#last : Infinity;
    const time = this.#floor(Math.min(Math.max(wanted, this.#bounds.from), latest));
    this.#pinned = this.#fixed || time < this.#newest ? time : null;
    this.#ahead = Math.max(time - this.#newest, 0);
    this.dispatchEvent(new Event("move"));
  }

  #readAddress(now) {
    const [from, to, at] = ["from", "to", "at"].map((name) => Date.parse(address.read(name)));
    const span = address.read("span");
    this.#fixed = from < Math.min(to, now) ? { from, to } : null;
    this.#span.value = this.#fixed ? FIXED : span === FIXED ? "" : span;
    this.#span.value ||= "1h";
    const pinned = at || (this.#fixed && from);
    this.#pinned = pinned ? this.#floor(pinned) : null;
    this.#ahead = this.#floor(Math.min(parseDuration(address.read("ahead") ?? ""), HORIZON_MILLIS));
  }

  #writeAddress() {
    address.write({
      span: this.#fixed ? null : this.#span.value,
      from: this.#fixed && iso(this.#fixed.from),
      to: this.#fixed && iso(this.#fixed.to),
      at: this.#pinned && iso(this.#pinned),
      ahead: this.#ahead ? `${Math.ceil(this.#ahead / 1000)}s` : null,
    });
  }

  #render() {
    const { from, to } = this.#bounds;
    const name = (time) => (date(from) === date(to) ? clock(time) : date(time));
    const offset = this.time - this.#last;
    document.body.classList.toggle("fixed-window", this.fixed);
    this.#slider.max = this.#fixed ? 0 : NOTCHES_AHEAD;
    this.#slider.value = offset / this.#millisPerNotch(offset < 0);
    byId("earliest").textContent = this.#fixed ? name(from) : `−${this.#span.value}`;
    byId("latest").textContent = this.#fixed ? name(to) : "+15m";
    this.#renderClock();
  }

  #renderClock() {
    const time = this.#drawn ?? this.time;
    const chosen = !this.following ? "past" : this.#ahead > 0 ? "forecast" : "live";
    const late = this.time - time > this.#epoch;
    const mode = (late && "delayed") || (chosen === "live" && this.#blank ? "no data" : chosen);
    byId("time").textContent = clock(time);
    byId("date").textContent = `${date(time)}, ${zone}`;
    const textContent = mode === "live" ? this.liveName : mode;
    Object.assign(byId("mode"), {
      textContent,
      className: `badge ${mode === "no data" ? "delayed" : mode}`,
    });
    document.body.classList.toggle("past-time", chosen === "past");
    byId("go-live").disabled = chosen === "live";
    this.#slider.ariaValueText = `${clock(time)}, ${mode}`;
  }
}
