// The matches and concerts that forecasts are told of.

import * as address from "./address.js";
import { byId, element } from "./format.js";
import { date, iso, parseLocal, shortClock } from "./time.js";

const isEvent = ({ start, end }) => Date.parse(start) < Date.parse(end);

/** Fires `change` when one is added or removed. */
export class Events extends EventTarget {
  #all = address.readJson("events", (all) => all.every(isEvent)) ?? [];

  constructor() {
    super();
    byId("event-form").addEventListener("submit", (submit) => {
      submit.preventDefault();
      const [start, end] = ["start", "end"].map((id) => iso(parseLocal(byId(`event-${id}`).value)));
      const valid = isEvent({ start, end });
      byId("event-problem").textContent = valid ? "" : "An event must end after it starts.";
      if (valid) this.#set([...this.#all.filter((old) => old.start !== start), { start, end }]);
    });
    this.#render();
  }

  /** As a question takes them. */
  get list() {
    return this.#all.length > 0 ? this.#all : undefined;
  }

  #set(all) {
    this.#all = all.sort((a, b) => Date.parse(a.start) - Date.parse(b.start));
    this.#render();
    this.dispatchEvent(new Event("change"));
    address.write({ events: all });
  }

  #render() {
    byId("open-events").textContent = this.list ? `Events (${this.#all.length})` : "Events";
    byId("event-list").replaceChildren(...this.#all.map((event) => this.#row(event)));
  }

  #row(event) {
    const lastDay = date(event.end) === date(event.start) ? "" : `${date(event.end)}, `;
    const words = `${date(event.start)}, ${shortClock(event.start)} to ${lastDay}${shortClock(event.end)}`;
    const remove = Object.assign(element("button", "Remove"), { ariaLabel: `Remove ${words}` });
    remove.addEventListener("click", () => {
      this.#set(this.#all.filter((other) => other !== event));
      byId("event-start").focus();
    });
    const row = element("li", words);
    row.append(remove);
    return row;
  }
}
