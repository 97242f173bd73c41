// Puts the page together, and keeps it in step with the cluster.

import { Api } from "./api.js";
import { Events } from "./events.js";
import { byId } from "./format.js";
import { Freshness } from "./freshness.js";
import { placesById } from "./places.js";
import { signIn, signOut } from "./signin.js";
import { chooseZone } from "./time.js";
import { Timeline } from "./timeline.js";
import { chooseUnit } from "./unit.js";
import { Views } from "./views.js";

const POLL_MILLIS = 2000;

/** If now stands still this long, the page asks again, and so learns if the data is stale. */
const MAX_QUIET_MILLIS = 15_000;

/** Builds the page, and returns what to do with each answer of /v1/info, this one included. */
function build(api, first) {
  chooseZone(first.time_zone);
  chooseUnit(first.units);
  const timeline = new Timeline(first);
  const views = new Views({ api, info: first, timeline, freshness, events: new Events() });
  for (const button of document.querySelectorAll("[data-opens]")) {
    button.addEventListener("click", () => byId(button.dataset.opens).showModal());
  }
  for (const button of document.querySelectorAll("[data-closes]")) {
    button.addEventListener("click", () => button.closest("dialog").close());
  }
  byId("service").textContent =
    `Phones are shown only in groups of at least ${first.k}, every ${first.scope.min_step ?? first.epoch}.`;

  let listed;
  let places;
  return async (info) => {
    if (timeline.advance(info) || performance.now() - refreshedAt > MAX_QUIET_MILLIS) {
      const list = await api.places();
      const text = JSON.stringify(list);
      if (text !== listed) [listed, places] = [text, placesById(list)];
      freshness.renew(info, places.keys().next().value);
      views.refresh(info, places);
      refreshedAt = performance.now();
    }
    views.retry();
  };
}

const api = new Api(await signIn(), signOut);
const freshness = new Freshness(api);
let update;
let refreshedAt = -Infinity;

async function poll() {
  const info = await api.info();
  if (!info.now) throw new Error("There are no counts yet. The page opens once there are.");
  update ??= build(api, info);
  await update(info);
  if (!info.current) throw new Error("The newest counts are out of reach. Trying again.");
}

for (;;) {
  if (!document.hidden) {
    const problem = await poll().catch((error) => error.message);
    byId("service-problem").textContent = problem ?? "";
    document.body.classList.toggle("stalled", Boolean(problem));
    if (problem) freshness.end();
  }
  if (document.hidden || document.body.matches(".stalled")) refreshedAt = -Infinity;
  await new Promise((resume) => setTimeout(resume, POLL_MILLIS));
}
