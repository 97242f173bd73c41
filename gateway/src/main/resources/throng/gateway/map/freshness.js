// Whether the page may say "Live". Only the gateway knows the data's age, so it is asked ahead.

import { parseDuration } from "./time.js";

/** Longer than the page goes without asking. */
const LEASE_MILLIS = 20_000;

/** By default, the API calls no data stale that is younger than this, or than two epochs. */
const STALE_MILLIS = 60_000;

/** Fires `change` when `fresh` may have, and keeps a class of that name on the page. */
export class Freshness extends EventTarget {
  #api;
  #timer;
  fresh = false;

  constructor(api) {
    super();
    this.#api = api;
    // A hidden tab does not ask, and its timers may not run.
    document.addEventListener("visibilitychange", () => this.end());
  }

  /** Takes the answer of /v1/info, and the id of any place that the key has. */
  async renew(info, place) {
    const asked = performance.now();
    const allowed = Math.max(STALE_MILLIS, 2 * parseDuration(info.epoch)) - LEASE_MILLIS;
    // Under the feed clock the gateway calls nothing stale, even when the feed has stopped.
    const still = info.unchanged_for ? parseDuration(info.unchanged_for) : Infinity;
    const moving = info.clock === "wall" || still < allowed;
    const answer = await this.#probe(info, place, `${allowed}ms`).catch((problem) => problem);
    if (answer.status === 429) return;
    const left = asked + LEASE_MILLIS - performance.now();
    this.#set(moving && left > 0 && !(answer instanceof Error));
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.end(), left);
  }

  end() {
    this.#set(false);
  }

  /** A cheap question that the key may always ask. A place can leave the key's area. */
  #probe({ scope, service_area: [west, south, east, north] }, place, max_staleness) {
    if (scope.area) return this.#api.count({ area: scope.area, max_staleness });
    if (place) return this.#api.count({ place, max_staleness });
    const area = { type: "Circle", center: [(west + east) / 2, (south + north) / 2], radius: 1 };
    return this.#api.count({ area, max_staleness });
  }

  #set(fresh) {
    this.fresh = fresh;
    document.body.classList.toggle("fresh", fresh);
    this.dispatchEvent(new Event("change"));
  }
}
