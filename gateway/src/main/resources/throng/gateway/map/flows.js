// The view of flows: where the trips to a place or zone began, or where those from it ended.

import * as address from "./address.js";
import { FlowMap } from "./flowmap.js";
import { best, byId, element, range, saveCsv, whole } from "./format.js";
import { Refresher } from "./refresher.js";
import { date, iso, local, parseDuration, parseLocal, shortClock, zone } from "./time.js";
import { unit } from "./unit.js";

const MAX_LISTED = 200;
const MAX_NAMED_ZONES = 60;
const FIXED = "fixed";

/** An hour closes no more often than this, so asking at each epoch would only spend the key. */
const REFRESH_MILLIS = 60_000;

/** The controls that the address keeps, as `flow-NAME`. */
const TIMES = ["from", "to"];
const CHOICES = ["way", "level", "span", ...TIMES];
const control = (name) => byId(`flow-${name}`);

/** The address has times in UTC, so that they stay the same in another time zone. */
function forAddress(name) {
  const { value } = control(name);
  return value && TIMES.includes(name) ? iso(parseLocal(value)) : value;
}

function fromAddress(name) {
  const text = address.read(`flow-${name}`);
  const isInstant = TIMES.includes(name) && text?.endsWith("Z") && Date.parse(text) >= 0;
  return isInstant ? local(text).slice(0, 16) : text;
}

const isPlace = (end) => end.startsWith("place:");
const idOf = (end) => end.slice(end.indexOf(":") + 1);
const moment = (time) => `${date(time)}, ${shortClock(time)}`;
const minutes = (seconds) =>
  seconds === null ? "" : `${(seconds / 60).toFixed(seconds < 570 ? 1 : 0)} min`;

function title({ from, closed_until: to }) {
  const end = date(from) === date(to) ? shortClock(to) : moment(to);
  return `Trips, in ${unit}, that ended from ${moment(from)} to ${end}`;
}

function warnings({ complete, gaps, rows }) {
  const blur = rows.find((row) => row.blur)?.blur;
  return [
    gaps.length > 0 && `Some of this time has no data, from ${moment(gaps[0].from)}.`,
    complete === false && "Not complete: trips may be missing.",
    blur && `Positions are about ${whole(blur)} m off, so there are no times.`,
  ].filter(Boolean);
}

function dwellWords({ visits, median_seconds, p90_seconds }, { gaps }) {
  if (!visits?.estimate) {
    return `${gaps.length > 0 ? "No data, or too" : "Too"} few visits to show how long they last.`;
  }
  return [
    `${whole(best(visits))} visits (${range(visits)}).`,
    median_seconds && `Half lasted under about ${minutes(median_seconds)}.`,
    p90_seconds && `Nine in ten lasted under about ${minutes(p90_seconds)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

export class Flows extends Refresher {
  #api;
  #info;
  #map;
  #places;
  #ends = new Map();
  #listed;
  #end = address.read("flow-end") ?? `place:${address.read("place")}`;
  #fit = true;
  #askedAt = -Infinity;

  constructor(page) {
    super(
      (current) => this.#load(current),
      (problem) => this.#clear(element("p", problem.message, "problem")),
    );
    this.#api = page.api;
    this.#map = new FlowMap(page, (end) => this.#pick(end));
    for (const name of CHOICES) {
      const input = control(name);
      const usual = input.value;
      input.value = fromAddress(name) ?? usual;
      input.value ||= usual;
      input.addEventListener("change", () => this.#startOver());
    }
    control("end").addEventListener("change", () => this.#pick(control("end").value));
    control("csv").addEventListener("click", async () => {
      const failure = await this.#save().catch((problem) => problem);
      const words = failure?.passing ? "The file was not saved. Try again." : failure?.message;
      control("csv-problem").textContent = words ?? "";
    });
  }

  /** Takes the answer of /v1/info, and the places by id. */
  follow(info, places) {
    [this.#info, this.#places] = [info, places];
    if (performance.now() - this.#askedAt > REFRESH_MILLIS) this.refresh();
  }

  #pick(end) {
    this.#end = end;
    this.#startOver();
  }

  #startOver() {
    this.#fit = true;
    this.#clear(element("p", "Counting…", "quiet"));
    this.restart();
  }

  #clear(note) {
    control("notes").replaceChildren(note);
    control("table").hidden = true;
    control("csv").disabled = true;
    this.#map.show(this.#end, this.#ends.get(this.#end), [], false);
  }

  /** A span starts no earlier than the data, or than the key's history. */
  #window() {
    const { now, oldest, scope } = this.#info;
    const [span, from, to] = ["span", "from", "to"].map((name) => control(name));
    control("times").hidden = span.value !== FIXED;
    if (span.value === FIXED) {
      from.value ||= local(Date.parse(now) - parseDuration("1d")).slice(0, 16);
      to.value ||= local(now).slice(0, 16);
      const [start, end] = [from, to].map((input) => parseLocal(input.value));
      const holdsNow = start < Date.parse(now) && Date.parse(now) < end;
      return { from: iso(start), to: holdsNow ? "now" : iso(end) };
    }
    if (span.value === "last") return {};
    const history = scope.history ? parseDuration(scope.history) : Infinity;
    const stored = Date.parse(now) - Date.parse(oldest);
    return { from: `-${Math.min(parseDuration(span.value), history, stored)}ms`, to: "now" };
  }

  #question() {
    const side = control("way").value === "in" ? "destinations" : "origins";
    // Regions have no trips between places, and the level changes nothing else about those.
    const fromPlace = side === "origins" && isPlace(this.#end);
    const level =
      fromPlace && control("level").value === "region" ? "group" : control("level").value;
    return { [side]: [this.#end], level, ...this.#window() };
  }

  async #load(current) {
    this.#askedAt = performance.now();
    const window = this.#window();
    await this.#list(control("level").value, control("span").value === FIXED && window.from);
    if (!current()) return;
    if (!this.#ends.has(this.#end)) this.#end = this.#ends.keys().next().value;
    control("end").value = this.#end;
    address.write({
      "flow-end": this.#end,
      ...Object.fromEntries(CHOICES.map((name) => [`flow-${name}`, forAddress(name)])),
    });
    const flows = await this.#api.flows(this.#question());
    const { from, closed_until: to } = flows;
    const dwell =
      isPlace(this.#end) &&
      from !== to &&
      (await this.#api.dwell({ places: [idOf(this.#end)], from, to }));
    if (current()) this.#show(flows, dwell?.rows?.[0]);
  }

  /** Zones change only at midnight, so they are fetched once for each level and day. */
  async #list(level, time) {
    const wanted = JSON.stringify([level, date(time || this.#info.now), this.#places.size]);
    if (wanted === this.#listed) return;
    const answer = await this.#api.zones({ level, ...(time && { time }) });
    const places = answer.places
      .filter((id) => this.#places.has(id))
      .map((id) => [`place:${id}`, this.#places.get(id)]);
    const zones = answer.features.map((each) => [
      `zone:${each.properties.id}`,
      { ...each, label: each.properties.id },
    ]);
    this.#ends = new Map([...places, ...zones]);
    const group = (label, ends) => {
      const options = Object.assign(document.createElement("optgroup"), { label });
      for (const [end, feature] of ends) options.append(new Option(feature.label, end));
      return options;
    };
    control("end").replaceChildren(group("Places", places), group("Zones", zones));
    this.#map.list(answer.features, zones.length <= MAX_NAMED_ZONES ? this.#ends : places);
    this.#listed = wanted;
  }

  #show(flows, dwell) {
    control("csv-problem").textContent = "";
    if (flows.closed_until === flows.from) {
      const wait = flows.level === "zone" ? "A day closes" : "An hour closes";
      const words = `None of this time has closed yet. ${wait} about 21 minutes after its end.`;
      return this.#clear(element("p", words, "quiet"));
    }
    const side = control("way").value === "in" ? "origin" : "destination";
    const others = flows.rows.map((row) => {
      const id = `${row[`${side}_type`] === "place" ? "place" : "zone"}:${row[side]}`;
      const name = row[`${side}_name`];
      const trips = best(row.trips);
      const words = `${name}: ${whole(trips)} trips (${range(row.trips)})`;
      return { id, name, trips, row, words, feature: this.#ends.get(id) };
    });
    others.sort((a, b) => b.trips - a.trips);
    const quiet = [
      dwell && dwellWords(dwell, flows),
      side === "destination" &&
        isPlace(this.#end) &&
        "From a place, trips are counted only to other places. Pick its zone to see the rest.",
      flows.withheld_at_most > 0 &&
        `Any other, white on the map, had too few to show: at most ${whole(flows.withheld_at_most)} phones${unit === "people" ? ", which stand for more people" : ""}.`,
      others.length > MAX_LISTED && `The largest ${MAX_LISTED} are listed. The CSV has all.`,
    ];
    control("notes").replaceChildren(
      element("h3", title(flows)),
      ...warnings(flows).map((line) => element("p", line, "warning")),
      ...quiet.filter(Boolean).map((line) => element("p", line, "quiet")),
    );
    control("side").textContent = side === "origin" ? "From" : "To";
    control("rows").replaceChildren(
      ...others.slice(0, MAX_LISTED).map(({ name, trips, row }) => {
        const line = document.createElement("tr");
        line.append(
          element("th", name),
          element("td", whole(trips)),
          element("td", range(row.trips), "quiet"),
          element("td", minutes(row.median_seconds)),
        );
        return line;
      }),
    );
    control("table").hidden = others.length === 0;
    control("csv").disabled = others.length === 0;
    this.#map.show(this.#end, this.#ends.get(this.#end), others, this.#fit && others.length > 0);
    this.#fit = false;
  }

  async #save() {
    const rows = await this.#api.flows({ ...this.#question(), time_zone: zone }, "?format=csv");
    saveCsv(`Flows of ${idOf(this.#end)}.csv`, [rows]);
  }
}
