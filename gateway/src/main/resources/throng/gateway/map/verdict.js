// How a place stands to its limit. As in /v1/watch, it is calm only if that is known.

import {
  best,
  gapPercent,
  hasNoData,
  inPlaceOf,
  lacksForecast,
  NO_FORECAST,
  WITHHELD,
} from "./format.js";
import { clock, shortClock } from "./time.js";

/** From the most urgent, each with its words in the board's summary. */
export const STATES = {
  over: "over the limit",
  expected: "expected over",
  possible: "could go over",
  unknown: "not known",
  withheld: "withheld",
  unlimited: "with no limit",
  calm: "under the limit",
};

/**
 * What to say in place of the coming peak, or null. Its `count` is from the cells around the place,
 * so only the place's own count of now tells that too few are there.
 */
export function inPlaceOfForecast({ present, future }, k) {
  if (!future) return NO_FORECAST;
  const quiet = inPlaceOf(present.peak, present, k) === WITHHELD && !future.excluded;
  if (quiet && future.peak.estimate === null) return WITHHELD;
  return inPlaceOf(future.peak, future, k) ?? (lacksForecast(future) ? NO_FORECAST : null);
}

/** Why an answer can't vouch for a place, if it can't. Takes what stands in place of its peak. */
function doubt(answer, words) {
  if (!answer) return words;
  if (answer.excluded === 1) return "Excluded";
  if (words === "No data") return words;
  const lacks = [
    (answer.complete === false || answer.clipped) && "Not complete",
    answer.data_share < 1 && `No data for ${gapPercent(answer)}% of the time`,
    answer.excluded && "Partly excluded",
  ].filter(Boolean);
  if (lacks.length > 0) return lacks.join(". ");
  if (answer.complete !== true) return "May not be complete";
  if (words && answer.blur) return "Too small for these positions";
  return words === WITHHELD ? null : words;
}

function warning({ present, future }, limit) {
  const passes = (figure, part) => limit !== null && (figure?.estimate?.[part] ?? 0) > limit;
  if (passes(present.peak, "value")) return { state: "over", words: "Over the limit" };
  if (passes(future?.peak, "value")) {
    const first = future.series.find((point) => passes(point, "value"));
    const time = first?.time ?? future.forecast?.peak_time;
    const when = time ? `from about ${shortClock(time)}` : "soon";
    return { state: "expected", words: `Expected over ${when}` };
  }
  if (passes(present.peak, "high")) return { state: "possible", words: "May be over now" };
  if (passes(future?.peak, "high")) return { state: "possible", words: "Could go over" };
  return null;
}

export const urgency = (state) => Object.keys(STATES).indexOf(state);

/**
 * The answers that a place's warning goes by: the new ones, or else those that it went by before.
 * A count that lacks phones may raise a warning, but can't lower or end one.
 */
export function grounds(answers, before, limit) {
  const { present } = answers;
  if (!before || !(present.complete === false || hasNoData(present))) return answers;
  const [now, then] = [answers, before].map((each) =>
    urgency(warning(each, limit)?.state ?? "calm"),
  );
  return now < then || (now === then && !hasNoData(present)) ? answers : before;
}

/**
 * Takes the answers about now and the next minutes; the latter is missing if it was refused.
 * `held` are their `grounds`.
 */
export function verdict(answers, limit, k, held = answers) {
  const { present, future } = answers;
  const why =
    doubt(present, inPlaceOf(present.peak, present, k)) ??
    doubt(future, inPlaceOfForecast({ present, future }, k));
  const warned = warning(held, limit);
  if (warned) {
    const when = held === answers ? "" : `, as of ${clock(held.present.from)}`;
    return { ...warned, words: `${warned.words}${when}${why ? `. ${why}` : ""}` };
  }
  if (why) return { state: "unknown", words: why };
  if (!present.peak.estimate || !future.peak.estimate) {
    return { state: "withheld", words: "Too few to show" };
  }
  return limit === null
    ? { state: "unlimited", words: "No limit set" }
    : { state: "calm", words: "Under the limit" };
}

/**
 * How far the people are from usual, or -1 if that is not known. It is measured in square roots,
 * where chance is the same size for a halt and a terminus. A withheld place has at most its `max`,
 * and a withheld usual level is taken to be half of the least that is shown.
 */
export function unusualness({ present }, leastShown) {
  const { mean } = present;
  const scale = present.scale ?? 1;
  const usual = present.usual_withheld ? (leastShown * scale) / 2 : present.usual;
  if (typeof usual !== "number" || mean.max === null) return -1;
  const people = mean.estimate ? best(mean) : Math.min(mean.max * scale, usual);
  return Math.abs(Math.sqrt(people) - Math.sqrt(usual));
}
