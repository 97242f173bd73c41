// Numbers, times and text as the page shows them. Times are in UTC, like the API's.

const UNIT_MILLIS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };
const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone: "UTC" });

export const byId = (id) => document.getElementById(id);

/** The only way that the page makes markup, so that names and errors always stay text. */
export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** Reads one of the API's lengths of time, such as `1h30m`, as milliseconds. */
export function parseDuration(text) {
  const parts = [...text.matchAll(/(\d+)(ms|[smhd])/g)];
  return parts.reduce((sum, [, count, unit]) => sum + count * UNIT_MILLIS[unit], 0);
}

export const iso = (time) => new Date(time).toISOString();
export const clock = (time) => iso(time).slice(11, 19);
export const shortClock = (time) => iso(time).slice(11, 16);
export const date = (time) => DATE.format(new Date(time));
export const whole = (number) => WHOLE.format(number);

/** Bounds are rounded outwards, so that they still hold. */
const bounds = ({ min, max }) => `${whole(Math.floor(min))} to ${whole(Math.ceil(max))}`;

/** The number to use. Epochs of the first format have no estimate, so there it is the count. */
export const best = ({ estimate, count }) => estimate?.value ?? count;

/** The estimate's range, or else the count's bounds. */
export function range(figure) {
  if (!figure.estimate) return bounds(figure);
  const { low, high } = figure.estimate;
  return high === null ? `${whole(low)} or more` : `${whole(low)} to ${whole(high)}`;
}

export const WITHHELD = "Withheld";
export const EXCLUDED = "Excluded";

/**
 * What to say in place of a figure whose count would mislead, or null. `about` is the answer or
 * point that it belongs to. Epochs of the first format have no estimate at all, and are withheld
 * if nobody is surely there and more may be held back than shown.
 */
export function inPlaceOf({ estimate, count, min }, about, k) {
  if (about.excluded === 1) return EXCLUDED;
  if (count === null || isUnknown(about)) return "No data";
  if (estimate === null) {
    if (about.excluded) return EXCLUDED;
    const few = min < k && count < k + about.withheld_at_most;
    return few && about.coverage > 0 && about.complete !== false ? WITHHELD : "No estimate";
  }
  return !estimate && min === 0 && count < about.withheld_at_most ? WITHHELD : null;
}

/** A window to the second, with its dates if they differ. */
export function during({ from, to }) {
  const name = (time) => (date(from) === date(to) ? clock(time) : `${date(time)}, ${clock(time)}`);
  return `${name(from)} to ${name(to)}`;
}

/** Whether there is no coverage, and no word on whether the count is complete. */
export const isUnknown = ({ complete, coverage }) => coverage === null && complete !== false;

/** Whether phones may be missing. */
export const isShort = ({ complete, coverage }) => complete === false || coverage < 1;

export const UNKNOWN_COVERAGE = "After a fault, nobody can tell how many phones were left out.";

export const whyShort = ({ coverage }) =>
  coverage === null
    ? "Not complete: nobody can tell how many phones are missing."
    : `Not complete: about ${Math.floor(coverage * 100)}% of the phones were counted.`;
