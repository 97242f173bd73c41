// The numbers for the chosen area: at the chosen time, before now, and after it.

import { Chart } from "./chart.js";
import {
  best,
  byId,
  clock,
  during,
  element,
  inPlaceOf,
  isShort,
  isUnknown,
  range,
  UNKNOWN_COVERAGE,
  WITHHELD,
  whole,
  whyShort,
} from "./format.js";
import { Refresher } from "./refresher.js";

/** What `people` counts, by its method. */
const UNITS = {
  snapshot: "present",
  distinct: "different people",
  visits: "visits",
  predicted: "expected to pass",
  expected: "expected to be present",
};

/** In one predicted epoch, the figure to show is of those present, not of those who pass. */
const asPresent = (answer) =>
  answer.people.method === "predicted"
    ? { ...answer, people: { ...answer.mean, method: "expected" } }
    : answer;

function headline(answer, k) {
  const { people } = answer;
  const words = inPlaceOf(people, answer, k);
  if (words) return [element("strong", words, "missing")];
  return [element("strong", whole(best(people))), element("span", ` ${UNITS[people.method]}`)];
}

/** The upper bound on visits lets everyone leave and return each epoch, and so says little. */
function certainty(people) {
  if (people.estimate) return `Likely ${range(people)}`;
  return people.method === "visits" ? `At least ${whole(people.min)}` : `Bounds ${range(people)}`;
}

const WHY_WITHHELD = "Too few phones are here to show, so that none stands out. Try a larger area.";

/** The API's time is that of the highest count, which need not be the highest estimate's. */
function peakOf(answer, k) {
  const { peak, closed } = answer;
  const words = inPlaceOf(peak, answer, k);
  if (words) return words === WITHHELD && "Peak withheld";
  return `Peak ${whole(best(peak))}${closed && !peak.estimate ? ` at ${clock(peak.time)}` : ""}`;
}

function details(answer, k) {
  const { people, peak, forecast, series, withheld_at_most, gaps, clipped } = answer;
  if (answer.excluded === 1) return ["The operator counts nobody here, however many there are."];
  if (people.count === null) return ["This is a gap. It does not mean that nobody was there."];
  if (isUnknown(answer)) return [UNKNOWN_COVERAGE, `At least ${whole(people.min)}`];
  const words = inPlaceOf(people, answer, k);
  return [
    !words && certainty(people),
    !words && series && peakOf(answer, k),
    !words &&
      peak.estimate !== null &&
      forecast?.peak_time &&
      `Forecast peak ${whole(forecast.peak)} at ${clock(forecast.peak_time)}`,
    withheld_at_most > 0 && `Up to ${whole(withheld_at_most)} may be withheld for privacy.`,
    words === WITHHELD && WHY_WITHHELD,
    gaps.length > 0 && "Part of this time has no data.",
    isShort(answer) && whyShort(answer),
    answer.excluded && "Those on excluded ground are not counted.",
    clipped && "The part outside the service area is not counted.",
  ].filter(Boolean);
}

/** One question about the area, and the box that shows its answer or why there is none. */
class Figure extends Refresher {
  #box;
  #onChange;
  #area = null;
  answer = null;

  constructor(id, k, { ask, title, onChange }) {
    super(
      async () => {
        const area = this.#area;
        if (!area) return;
        const answer = await ask(area.where).catch((problem) => {
          if (area === this.#area) throw problem;
        });
        if (area !== this.#area) return;
        const lines = details(answer, k).map((line) => element("p", line, "quiet"));
        this.#show(answer, element("h3", title(answer)), ...headline(answer, k), ...lines);
      },
      (problem) => {
        const kind = problem.field?.startsWith("area") ? "problem with-area" : "problem";
        this.#show(null, element("p", problem.message, kind));
      },
    );
    this.#box = byId(id);
    this.#onChange = onChange;
  }

  about(area) {
    this.#area = area;
    this.#show(null, element("p", "Counting…", "quiet"));
    this.refresh();
  }

  #show(answer, ...children) {
    this.answer = answer;
    this.#box.replaceChildren(...children);
    this.#onChange();
  }
}

export class Counts {
  constructor(api, timeline, k) {
    const chart = new Chart(timeline, k);
    const onChange = () => chart.show(this.past.answer, this.future.answer);
    this.moment = new Figure("moment", k, {
      ask: (where) => api.count({ ...where, from: timeline.when }).then(asPresent),
      title: ({ from }) => `At ${clock(from)}`,
      onChange,
    });
    this.past = new Figure("past", k, {
      ask: (where) => api.count({ ...where, ...timeline.past }),
      title: during,
      onChange,
    });
    this.future = new Figure("future", k, {
      ask: (where) => api.count({ ...where, ...timeline.future }),
      title: (answer) => `Next 15 minutes, ${during(answer)}`,
      onChange,
    });
    this.figures = [this.moment, this.past, this.future];
  }

  /** Counts an area from now on, or none if it is null. */
  about(area) {
    byId("counts").hidden = !area;
    byId("no-area").hidden = Boolean(area);
    byId("area-name").textContent = area?.name ?? "";
    for (const figure of this.figures) figure.about(area);
  }
}
