// Numbers and text as the page shows them.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const byId = (id) => document.getElementById(id);

/** The only way that the page makes markup, so that names and errors always stay text. */
export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** Has the browser save some pieces of text as one file. */
export function saveCsv(download, pieces) {
  const href = URL.createObjectURL(new Blob(pieces, { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download }).click();
  URL.revokeObjectURL(href);
}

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

/** A share of a thin region can come to nobody, or one person, where its range has hundreds. */
export const isTrace = (people) => Math.round(people) < 2;

/**
 * What to say in place of a figure whose count would mislead, or null. `about` is the answer or
 * point that it belongs to. Epochs of the first format have no estimate at all, and are withheld
 * if nobody is surely there and more may be held back than shown.
 */
export function inPlaceOf({ estimate, count, min }, about, k) {
  if (about.excluded === 1) return EXCLUDED;
  if (count === null || isUnknown(about)) return "No data";
  if (estimate === null || isTrace(estimate?.value / (about.scale ?? 1))) {
    if (about.excluded) return EXCLUDED;
    const few = !about.blur && !about.uncounted && min < k && count < k + about.withheld_at_most;
    return few && about.coverage > 0 && about.complete !== false ? WITHHELD : "No estimate";
  }
  return !estimate && min === 0 && count < about.withheld_at_most ? WITHHELD : null;
}

export const NO_FORECAST = "No forecast";

/** With no past to go on, the estimate of a coming time is only that of the present. */
export const lacksForecast = (answer) => answer.forecast?.peak === null;

/** Whether a count or a heat map has no number to show because reports are missing. */
export function hasNoData(answer) {
  const { peak, cells, complete } = answer;
  if ((peak ? peak.count === null : !cells) || isUnknown(answer)) return answer.excluded !== 1;
  const estimated = peak ? peak.estimate : cells.estimate?.value.flat().some(Boolean);
  return complete === false && !estimated;
}

/** Whether there is no coverage, and no word on whether the count is complete. */
export const isUnknown = ({ complete, coverage }) => coverage === null && complete !== false;

/** Whether phones may be missing. */
export const isShort = ({ complete, coverage }) => complete === false || coverage < 1;

export const UNKNOWN_COVERAGE = "After a fault, nobody can tell how many phones were left out.";

/** How much of an answer's time has no data. It is rounded up, so that a gap is never 0%. */
export const gapPercent = ({ data_share }) =>
  Math.min(99, Math.ceil((100 - data_share * 100).toFixed(6)));

export const whyShort = ({ coverage, data_share }) =>
  coverage === null
    ? "Not complete: nobody can tell how many phones are missing."
    : `Not complete: about ${Math.floor(coverage * 100)}% of the phones were counted${data_share < 1 ? " in the rest" : ""}.`;

/** An answer has a `blur` if its positions come from the network, and not from GPS. */
export const whyBlurred = ({ blur }) =>
  blur && `Positions are about ${whole(blur)} m off, and may be minutes old.`;
