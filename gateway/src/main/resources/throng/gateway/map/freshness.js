// Whether the page may say "Live". Only the gateway knows the data's age, so it is asked ahead.

import { parseDuration } from "./format.js";

/** Longer than the page goes without asking. */
const LEASE_MILLIS = 20_000;

/** By default, the API calls no data stale that is younger than this, or than two epochs. */
const STALE_MILLIS = 60_000;

/** Keeps the class `fresh` on the page for as long as the newest epoch can't be stale. */
export class Freshness {
  #api;
  #timer;

  constructor(api) {
    this.#api = api;
  }

  async renew({ epoch, service_area: [west, south, east, north] }) {
    const until = performance.now() + LEASE_MILLIS;
    const allowed = Math.max(STALE_MILLIS, 2 * parseDuration(epoch)) - LEASE_MILLIS;
    const area = { type: "Circle", center: [(west + east) / 2, (south + north) / 2], radius: 1 };
    const fresh = await this.#api.count({ area, max_staleness: `${allowed}ms` }).then(
      () => performance.now() < until,
      () => false,
    );
    clearTimeout(this.#timer);
    document.body.classList.toggle("fresh", fresh);
    this.#timer = setTimeout(
      () => document.body.classList.remove("fresh"),
      until - performance.now(),
    );
  }
}
