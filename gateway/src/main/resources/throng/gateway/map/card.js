// One place on the board.

import { best, byId, inPlaceOf, range, whole } from "./format.js";
import { Plot } from "./plot.js";
import { unit } from "./unit.js";
import { grounds, inPlaceOfForecast, unusualness, verdict } from "./verdict.js";

/** About so many times k of a place's phones are held back, at the default holdback. */
const GROUPS_HELD_BACK = 3;

/** What a field for a limit holds, or null. */
export const limitIn = (input) => (input.valueAsNumber >= 0 ? input.valueAsNumber : null);

/** A limit from the other unit has many digits. */
const brief = (limit) => Math.round(limit * 10) / 10;

/** A limit is in force as it is typed. What is no limit is named as such, and goes when left. */
export function onLimitTyped(input, listener) {
  input.addEventListener("input", () => {
    input.reportValidity();
    listener(limitIn(input));
  });
  input.addEventListener("blur", () => {
    if (!input.validity.valid) input.value = "";
  });
}

/** A short count is not compared, since it would pass for a quiet day. */
function againstUsual({ mean, usual, complete }, name) {
  if (!mean.estimate || !usual || complete === false) return "";
  const ratio = best(mean) / usual;
  if (ratio >= 2) return `${name} ${ratio.toFixed(1)}×`;
  const percent = Math.round((ratio - 1) * 100);
  return percent === 0 ? `as ${name}` : `${name} ${percent > 0 ? "+" : "−"}${Math.abs(percent)}%`;
}

export class Card {
  element = byId("card").content.firstElementChild.cloneNode(true);
  #k;
  #leastShown;
  #meanName;
  #plot;
  #inView = false;
  #answers;
  #grounds;
  #limit;

  constructor(name, { k, holdback, scope }, { onOpen, onLimit }) {
    this.name = name;
    this.#k = k;
    this.#meanName = scope.min_step ? "mean" : "now";
    this.#leastShown = k * (1 + GROUPS_HELD_BACK * holdback);
    Object.assign(this.#part("name"), { textContent: name, title: name, onclick: onOpen });
    if (scope.min_step) {
      const [now, , next] = this.element.querySelectorAll("dt");
      now.textContent = `Peak, last ${scope.min_step}`;
      next.textContent = "Coming peak";
    }
    const input = this.#part("limit");
    input.ariaLabel = `Limit for ${name}`;
    input.title = `In ${unit}`;
    onLimitTyped(input, onLimit);
    // A board has hundreds of cards, and a screen holds a few dozen.
    new IntersectionObserver((changes) => {
      this.#inView = changes.at(-1).isIntersecting;
      this.#draw();
    }).observe(this.element);
  }

  /** Takes the answers `past`, `present` and `future`, the place's own limit and the board's. */
  show(answers, own, common) {
    const { present, future } = answers;
    this.#answers = answers;
    this.#limit = own ?? common;
    this.#grounds = grounds(answers, this.#grounds, this.#limit);
    this.verdict = verdict(answers, this.#limit, this.#k, this.#grounds);
    this.unusualness = unusualness(answers, this.#leastShown);
    this.people = present.peak.estimate?.value ?? -1;
    this.#showPeak("now", present, inPlaceOf(present.peak, present, this.#k));
    this.#showPeak("next", future, inPlaceOfForecast(answers, this.#k));
    this.#showUsual(present);
    const input = this.#part("limit");
    input.placeholder = common === null ? "none" : brief(common);
    if (document.activeElement !== input) input.value = own === null ? "" : brief(own);
    this.#draw();
  }

  /** Old numbers say nothing of now, but a warning stands until newer ones end it. */
  showState(stale) {
    const { state, words } = this.verdict;
    const warns = ["over", "expected", "possible"].includes(state);
    this.state = stale && !warns ? "unknown" : state;
    this.element.dataset.state = this.state;
    this.#part("state").textContent = stale ? `Out of date${warns ? `. ${words}` : ""}` : words;
  }

  #showPeak(name, answer, words) {
    this.#fill(name, !words && whole(best(answer.peak)), words, words ? "" : range(answer.peak));
  }

  #showUsual(answer) {
    const { usual, usual_withheld, blur } = answer;
    if (usual !== null) this.#fill("usual", whole(usual), "", againstUsual(answer, this.#meanName));
    else this.#fill("usual", null, usual_withheld && !blur ? "Few" : "Unknown", "");
  }

  #fill(name, number, words, note) {
    const [strong, small] = this.#part(name).children;
    Object.assign(strong, { textContent: number || words, className: number ? "" : "missing" });
    small.textContent = note;
  }

  #draw() {
    if (!this.#inView) return;
    this.#plot ??= new Plot(this.#part("curve"), this.#k, { small: true });
    this.#plot.show(this.#answers.past, this.#answers.future, this.#limit);
  }

  #part(name) {
    return this.element.querySelector(`.${name}`);
  }
}
