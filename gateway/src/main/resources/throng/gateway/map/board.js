// The board: every place now, as usual, and in the next 15 minutes, beside its limit.

import * as address from "./address.js";
import { Card, limitIn, onLimitTyped } from "./card.js";
import { byId, element, hasNoData, whole, whyBlurred } from "./format.js";
import { placesById } from "./places.js";
import { Refresher } from "./refresher.js";
import { clock, date, zone } from "./time.js";
import { HORIZON_MILLIS } from "./timeline.js";
import { limitFactor, limitUnit, unit } from "./unit.js";
import { STATES, urgency } from "./verdict.js";

const PAST_MILLIS = 20 * 60_000;

/** The most points in one answer, unless that leaves a curve with under `LEAST_POINTS`. */
const POINTS = 1200;
const LEAST_POINTS = 4;
const MOST_POINTS = 20;

const byUnusualness = (a, b) => b.unusualness - a.unusualness;

/** Places that need nobody's attention rank together. */
const rank = (card) => Math.min(urgency(card.state), urgency("withheld"));
const ORDERS = {
  warnings: (a, b) => rank(a) - rank(b) || byUnusualness(a, b),
  unusual: byUnusualness,
  people: (a, b) => b.people - a.people,
  name: (a, b) => a.name.localeCompare(b.name),
};

const isLimit = (value) => typeof value === "number" && value >= 0;
const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().trim();

export class Board extends Refresher {
  #page;
  #onOpen;
  #places = new Map();
  #unlisted = 0;
  #cards = new Map();
  #answers = new Map();
  #limits;

  /** The last that was known of each place. */
  #scales = new Map();

  /** The end of the epoch that the cards show. */
  #asOf = null;
  #failed = false;

  /** `onOpen` gets the id of a place whose name is pressed. */
  constructor(page, onOpen) {
    super(
      (current) => this.#load(current),
      (problem) => {
        this.#failed = true;
        byId("board-problem").textContent = problem.message;
        this.showStates();
      },
    );
    this.#page = page;
    this.#onOpen = onOpen;
    const limits = address.readJson("limits", (all) => Object.values(all).every(isLimit));
    this.#limits = new Map(Object.entries(limits ?? {}));
    byId("limit").value = address.read("limit") >= 0 ? address.read("limit") : "";
    onLimitTyped(byId("limit"), (limit) => {
      this.#render();
      address.write({ limit });
    });
    this.#bind("sort", "change", () => this.showStates());
    this.#bind("filter", "input", () => this.restart());
    byId("sort").value ||= "warnings";
    page.events.addEventListener("change", () => this.restart());
    page.freshness.addEventListener("change", () => this.showStates());
  }

  /** Takes the places by id. Those that are retired are left off. */
  list(places) {
    this.#places = this.#counted(places);
    this.#unlisted = places.unlisted;
  }

  #counted(places) {
    const counted = ([, { properties }]) =>
      !(Date.parse(properties.distinct_until) <= this.#page.timeline.now);
    return new Map([...places].filter(counted));
  }

  /** Shows each card's state, their order and their sum, which all depend on the answers' age. */
  showStates() {
    const { timeline, freshness } = this.#page;
    const late = timeline.now - this.#asOf > 2 * timeline.epoch;
    const stale = this.#failed || late || !freshness.fresh;
    const cards = [...this.#answers.keys()].map((id) => this.#cards.get(id));
    for (const card of cards) card.showState(stale);
    this.#arrange(cards.sort((a, b) => ORDERS[byId("sort").value](a, b) || b.people - a.people));
    byId("board").classList.toggle("out-of-date", stale);
    const blank = [...this.#answers.values()].every(({ present }) => hasNoData(present));
    const fault = (stale && "Out of date") || (blank && "No data");
    Object.assign(byId("board-mode"), {
      hidden: cards.length === 0,
      textContent: fault || timeline.liveName,
      className: fault ? "badge delayed" : "badge live",
    });
    const tallies = Object.entries(STATES).flatMap(([state, words]) => {
      const count = cards.filter((card) => card.state === state).length;
      const tally = element("li", `${whole(count)} ${words}`);
      tally.dataset.state = state;
      return count > 0 ? [tally] : [];
    });
    // A screen reader reads the summary out whenever it is replaced.
    if (byId("summary").textContent !== tallies.map((tally) => tally.textContent).join("")) {
      byId("summary").replaceChildren(...tallies);
    }
  }

  #bind(name, event, onChange) {
    const field = byId(name);
    field.value = address.read(name) ?? "";
    field.addEventListener(event, () => {
      onChange();
      address.write({ [name]: field.value });
    });
  }

  /** Now is asked for by itself: a step's mean would hide a crowd that has only just come. */
  async #load(current) {
    const { api, timeline, events, info } = this.#page;
    const wanted = plain(byId("filter").value);
    const searched =
      wanted && this.#unlisted > 0
        ? this.#counted(placesById(await api.places(wanted)))
        : this.#places;
    const matching = [...searched].filter(([, { label }]) => plain(label).includes(wanted));
    const shown = matching.slice(0, info.limits.batch_items);
    const places = shown.map(([id]) => id);
    const ask = async (when) =>
      places.length > 0 ? (await api.counts({ places, usual: true, ...when })).answers : [];
    // "*" leaves out a place that lies beyond the key's area for some of that time.
    const askWhereAllowed = (when) =>
      ask(when).catch(async (problem) => {
        if (problem.status !== 403) throw problem;
        const { answers } = await api.counts({ places: "*", usual: true, ...when });
        return places.map((id) => answers.find((answer) => answer.id === id));
      });
    const points = Math.min(MOST_POINTS, Math.max(LEAST_POINTS, POINTS / places.length));
    const [present, future, past, scaled] = await Promise.allSettled([
      askWhereAllowed({}),
      askWhereAllowed({
        ...timeline.future,
        step: timeline.step(HORIZON_MILLIS, points),
        events: events.list,
      }),
      askWhereAllowed(timeline.series(timeline.now - PAST_MILLIS, timeline.now, points)),
      unit === "phones" && limitUnit === "people" && askWhereAllowed({ unit: limitUnit }),
    ]);
    if (!current()) return;
    if (present.reason) throw present.reason;
    if (scaled.reason) throw scaled.reason;
    for (const [i, answer] of (scaled.value || present.value).entries()) {
      if (answer?.scale) this.#scales.set(places[i], answer.scale);
    }
    const answersAt = (i) => ({
      past: past.value?.[i],
      present: present.value[i],
      future: future.value?.[i],
    });
    this.#answers = new Map(
      places.flatMap((id, i) => (present.value[i] ? [[id, answersAt(i)]] : [])),
    );
    const counted = present.value.filter(Boolean);
    for (const [id, { label }] of shown) this.#makeCard(id, label);
    this.#asOf = counted.length > 0 ? Date.parse(counted[0].to) : timeline.now;
    this.#failed = false;
    byId("board-problem").textContent = (future.reason ?? past.reason)?.message ?? "";
    const blur = Math.max(0, ...counted.map((answer) => answer.blur ?? 0));
    const notes = [
      this.#note(counted.length, matching.length > places.length),
      whyBlurred({ blur }),
    ];
    byId("board-note").textContent = notes.filter(Boolean).join(" ");
    const from = this.#asOf - timeline.epoch;
    byId("board-time").textContent = clock(from);
    const until = info.scope.min_step ? `to ${clock(this.#asOf)}, ` : "";
    byId("board-date").textContent = `${until}${date(from)}, ${zone}`;
    this.#render();
  }

  #note(shown, moreMatch) {
    const all = this.#places.size + this.#unlisted;
    if (all === 0) return "Your key has no named places. The operator can add them.";
    if (shown === all) return "";
    const advice = moreMatch ? " Find the others by name." : "";
    return `Showing ${whole(shown)} of ${whole(all)} places. Only these can warn.${advice}`;
  }

  #makeCard(id, label) {
    if (this.#cards.get(id)?.name === label) return;
    const onLimit = (limit) => {
      if (limit === null) this.#limits.delete(id);
      else this.#limits.set(id, limit / this.#limitFactor(id));
      this.#render();
      address.write({ limits: Object.fromEntries(this.#limits) });
    };
    const onOpen = () => this.#onOpen(id);
    this.#cards.set(id, new Card(label, this.#page.info, { onOpen, onLimit }));
  }

  #limitFactor(id) {
    return limitFactor(this.#scales.get(id) ?? 1);
  }

  #render() {
    for (const [id, answers] of this.#answers) {
      const [own, common] = [this.#limits.get(id) ?? null, limitIn(byId("limit"))].map((limit) =>
        limit === null ? null : limit * this.#limitFactor(id),
      );
      this.#cards.get(id).show(answers, own, common);
    }
    this.showStates();
  }

  /** An element that is moved loses the focus, so the others are moved around the one with it. */
  #arrange(cards) {
    const list = byId("cards");
    const wanted = cards.map((card) => card.element);
    const kept = new Set(wanted);
    for (const old of [...list.children]) if (!kept.has(old)) old.remove();
    if (wanted.every((card, i) => list.children[i] === card)) return;
    const focused = wanted.findIndex((card) => card.contains(document.activeElement));
    list.prepend(...wanted.slice(0, Math.max(focused, 0)));
    list.append(...wanted.slice(focused + 1));
  }
}
