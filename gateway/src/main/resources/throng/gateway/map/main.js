// Puts the page together, and keeps it in step with the cluster.

import { Api } from "./api.js";
import { Areas } from "./areas.js";
import { Counts } from "./counts.js";
import { byId } from "./format.js";
import { Freshness } from "./freshness.js";
import { signIn, signOut } from "./signin.js";
import { Timeline } from "./timeline.js";
import { MapView } from "./view.js";

const POLL_MILLIS = 2000;

/** If now stands still this long, the page asks again, and so learns if the data is stale. */
const MAX_QUIET_MILLIS = 15_000;

/** Builds the page, and returns what to do with each answer of /v1/info, this one included. */
function build(api, first) {
  const timeline = new Timeline(first);
  const view = new MapView(api, timeline, first);
  const counts = new Counts(api, timeline, first.k);
  const freshness = new Freshness(api);
  const areas = new Areas(view.map, (area) => counts.about(area));
  const showMoment = () => {
    view.refresh();
    counts.moment.refresh();
  };
  timeline.addEventListener("move", showMoment);
  timeline.addEventListener("span", () => counts.past.refresh());
  byId("service").textContent =
    `Phones are shown only in groups of at least ${first.k}, every ${first.epoch}.`;

  let refreshedAt = -Infinity;
  return async (info) => {
    view.follow(info);
    if (timeline.advance(info) || performance.now() - refreshedAt > MAX_QUIET_MILLIS) {
      freshness.renew(info);
      if (timeline.following) showMoment();
      counts.past.refresh();
      counts.future.refresh();
      areas.list(await api.places());
      refreshedAt = performance.now();
    }
    for (const part of [view, ...counts.figures]) part.retry();
  };
}

const api = new Api(await signIn(), signOut);
let update;

async function poll() {
  const info = await api.info();
  if (!info.now) throw new Error("Nothing has been published yet. The map opens once it is.");
  update ??= build(api, info);
  await update(info);
  if (!info.current) throw new Error("This gateway can't reach most storage servers.");
}

for (;;) {
  if (!document.hidden) {
    const problem = await poll().catch((error) => error.message);
    byId("service-problem").textContent = problem ?? "";
    document.body.classList.toggle("stalled", Boolean(problem));
  }
  await new Promise((resume) => setTimeout(resume, POLL_MILLIS));
}
