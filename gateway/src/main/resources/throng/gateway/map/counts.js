// The numbers for the chosen area: at the chosen time, before now, and after it.

import { Chart } from "./chart.js";
import {
  best,
  byId,
  element,
  gapPercent,
  hasNoData,
  inPlaceOf,
  isShort,
  isUnknown,
  lacksForecast,
  NO_FORECAST,
  range,
  saveCsv,
  UNKNOWN_COVERAGE,
  WITHHELD,
  whole,
  whyBlurred,
  whyShort,
} from "./format.js";
import { Refresher } from "./refresher.js";
import { clock, during, local, parseDuration, shortClock, zone } from "./time.js";
import { unit } from "./unit.js";

/** What `people` counts, by its method. */
const counted = (noun) => ({
  snapshot: `${noun} present`,
  distinct: `different ${noun}`,
  distinct_by_part: `visitors, in ${noun}`,
  visits: `visits, in ${noun}`,
  busiest: `${noun} expected at the busiest`,
  expected: `${noun} expected to be present`,
});

/** In one predicted epoch, the figure to show is of those present, not of those who pass. */
const asPresent = (answer) =>
  answer.people.method === "predicted"
    ? { ...answer, people: { ...answer.mean, method: "expected" } }
    : answer;

/** The one forecast to plan with is of the most who are present at once. */
const asBusiest = (answer) => ({
  ...answer,
  people: { ...answer.peak, method: "busiest" },
  passing: answer.people,
});

const minutes = ({ from, to }) => Math.round((Date.parse(to) - Date.parse(from)) / 60_000);

const inPlaceOfPeople = (answer, k) =>
  inPlaceOf(answer.people, answer, k) ?? (lacksForecast(answer) ? NO_FORECAST : null);

function headline(answer, k) {
  const { people } = answer;
  const words = inPlaceOfPeople(answer, k);
  if (words) return [element("strong", words, "missing")];
  const what = counted(people.estimate ? unit : "phones")[people.method];
  return [element("strong", whole(best(people))), element("span", ` ${what}`)];
}

/** The upper bound on visits lets everyone leave and return each epoch, and so says little. */
function certainty(people) {
  if (people.estimate) return `Likely ${range(people)}`;
  return ["visits", "distinct_by_part"].includes(people.method)
    ? `At least ${whole(people.min)} phones`
    : `Bounds ${range(people)}`;
}

const BY_PART = "Someone who comes on several days, or around a restart, may count again.";
const WHY_WITHHELD = "Too few phones are here to show, so that none stands out. Try a larger area.";

/** The API's time is that of the highest count, which need not be the highest estimate's. */
function peakOf(answer, k) {
  const { peak, closed } = answer;
  const words = inPlaceOf(peak, answer, k);
  if (words) return words === WITHHELD && "Peak withheld";
  return `Peak ${whole(best(peak))}${closed && !peak.estimate ? ` at ${clock(peak.time)}` : ""}`;
}

function details(answer, k) {
  const { people, forecast, passing, series, withheld_at_most } = answer;
  if (answer.excluded === 1) return ["The operator counts nobody here, however many there are."];
  if (people.count === null) return ["This is a gap. It does not mean that nobody was there."];
  if (isUnknown(answer)) return [UNKNOWN_COVERAGE, `At least ${whole(people.min)} phones`];
  const words = inPlaceOfPeople(answer, k);
  const spansEpochs =
    Date.parse(answer.to) - Date.parse(answer.from) > parseDuration(answer.peak.over);
  return [
    (!words || (words === WITHHELD && people.estimate)) && certainty(people),
    !words && people.method === "distinct_by_part" && BY_PART,
    !words && (series || spansEpochs) && !passing && peakOf(answer, k),
    !words &&
      passing &&
      forecast?.peak_time &&
      `Busiest at about ${shortClock(forecast.peak_time)}`,
    !words &&
      passing?.estimate &&
      `${whole(best(passing))} will be here at some time (${range(passing)})`,
    !words && passing && forecast?.earlier_days === 0 && "There is no earlier day to go by yet.",
    words === NO_FORECAST && "There are too few minutes of counts to go by yet.",
    withheld_at_most > 0 && `Up to ${whole(withheld_at_most)} phones may be withheld for privacy.`,
    words === WITHHELD && WHY_WITHHELD,
    answer.uncounted && "A crowd may be here that is not counted yet.",
    whyBlurred(answer),
    words && answer.blur && "This may be too small to count from them. Try a larger area.",
  ].filter(Boolean);
}

/** Why a figure may be too low. */
function warnings(answer) {
  const { people, gaps, clipped, complete } = answer;
  if (answer.excluded === 1 || people.count === null || isUnknown(answer)) return [];
  return [
    gaps.length > 0 && `Part of this time has no data: ${gapPercent(answer) || 1}% of it.`,
    isShort(answer)
      ? whyShort(answer)
      : complete !== true && gaps.length === 0 && "May not be complete.",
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
      async (current) => {
        const answer = this.#area && (await ask(this.#area.where));
        if (!answer || !current()) return;
        const lines = details(answer, k).map((line) => element("p", line, "quiet"));
        // Warnings come before the number, so that the screen's edge never cuts them off alone.
        const above = [
          element("h3", title(answer)),
          element("p", "Out of date: no newer counts have come.", "warning old"),
          ...warnings(answer).map((line) => element("p", line, "warning")),
        ];
        this.#show(answer, ...above, ...headline(answer, k), ...lines);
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
    this.restart();
  }

  restart() {
    this.#show(null, element("p", "Counting…", "quiet"));
    super.restart();
  }

  #show(answer, ...children) {
    this.answer = answer;
    this.#box.replaceChildren(...children);
    this.#onChange();
  }
}

export class Counts {
  #page;
  #area = null;

  /** The past window that was last asked about, as JSON. */
  #asked;

  constructor(page) {
    const {
      api,
      timeline,
      events,
      info: { k, scope },
    } = page;
    this.#page = page;
    const chart = new Chart(timeline, k);
    const onChange = () => {
      chart.show(this.past.answer, this.future.answer);
      // With no heat map, only the place's own count tells whether there is data.
      const { answer } = this.moment;
      if (answer && scope.places && !scope.area) timeline.showBlank(hasNoData(answer));
      byId("save-csv").disabled = !this.past.answer;
    };
    this.moment = new Figure("moment", k, {
      ask: (where) => {
        const ahead = timeline.time >= timeline.now && { events: events.list, forecast: true };
        return api.count({ ...where, from: timeline.when, ...ahead }).then(asPresent);
      },
      title: (answer) => (scope.min_step ? during(answer) : `At ${clock(answer.from)}`),
      onChange,
    });
    this.past = new Figure("past", k, {
      ask: (where) => {
        this.#asked = JSON.stringify(timeline.past);
        return api.count(this.#question(where, timeline.past));
      },
      title: during,
      onChange,
    });
    this.future = new Figure("future", k, {
      ask: (where) => !timeline.fixed && api.count(this.#ahead(where)).then(asBusiest),
      title: (answer) => `Next ${minutes(answer)} minutes, ${during(answer)}`,
      onChange,
    });
    this.figures = [this.moment, this.past, this.future];
    timeline.addEventListener("move", () => this.moment.restart());
    for (const figure of [this.past, this.future]) {
      timeline.addEventListener("window", () => figure.restart());
    }
    for (const figure of [this.moment, this.future]) {
      events.addEventListener("change", () => figure.restart());
    }
    byId("save-csv").addEventListener("click", async () => {
      const problem = await this.#save().catch((error) => error.message);
      byId("csv-problem").textContent =
        problem?.replace(/Trying again.*|Waiting .*/, "Nothing was saved.") ?? "";
    });
  }

  /** Asks again whatever a later now changes. */
  refresh() {
    if (this.#page.timeline.following) this.moment.refresh();
    if (this.#asked !== JSON.stringify(this.#page.timeline.past)) this.past.refresh();
    this.future.refresh();
  }

  /** A drawn area's earlier weeks are dear to read, so only a place has its usual level. */
  #question(where, window) {
    return { ...where, ...window, usual: Boolean(where.place) };
  }

  #ahead(where) {
    const { timeline, events } = this.#page;
    return this.#question(where, { ...timeline.future, events: events.list });
  }

  /**
   * Saves the chart's points as the API writes them. The future starts where the past ends. While
   * counts are stale there is no forecast, so it saves the past alone, and returns a note of that.
   */
  async #save() {
    const { api, timeline } = this.#page;
    const { name, where } = this.#area;
    const past = this.#question(where, timeline.past);
    const table = (question) => api.csv({ ...question, time_zone: zone });
    const [counted, coming] = await Promise.all([
      table(past),
      timeline.fixed ? "" : table({ ...this.#ahead(where), from: past.to }).catch(() => null),
    ]);
    const rows = [counted, coming?.slice(coming.indexOf("\n") + 1) ?? ""];
    saveCsv(`${name} ${local(past.from).slice(0, 10)}.csv`, rows);
    if (coming === null) return "Saved without the forecast, which can't be given just now.";
  }

  /** Counts an area from now on, or none if it is null. */
  about(area) {
    this.#area = area;
    byId("csv-problem").textContent = "";
    byId("counts").hidden = !area;
    byId("no-area").hidden = Boolean(area);
    byId("area-name").textContent = area?.name ?? "";
    for (const figure of this.figures) figure.about(area);
  }
}
