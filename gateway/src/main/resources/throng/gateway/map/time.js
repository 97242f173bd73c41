// Times as the page shows and reads them, in the time zone that it was opened with.

import * as address from "./address.js";
import { byId } from "./format.js";

const UNIT_MILLIS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };
const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone: "UTC" });

export let zone;
let wallClock;

/** The address's zone, or else the cluster's, or else the reader's: UTC is a cluster's default. */
export function chooseZone(ofCluster) {
  const own = new Intl.DateTimeFormat().resolvedOptions().timeZone;
  const names = new Set([ofCluster, own, "UTC", ...Intl.supportedValuesOf("timeZone")]);
  zone = [address.read("zone"), ofCluster === "UTC" ? own : ofCluster, "UTC"].find(isZone);
  const style = { dateStyle: "short", timeStyle: "medium", timeZone: zone };
  // Sweden writes dates and times as ISO 8601 does.
  wallClock = new Intl.DateTimeFormat("sv-SE", style);
  address.write({ zone });
  const list = byId("zone");
  for (const name of names.add(zone)) list.add(new Option(name, name, false, name === zone));
  list.form.addEventListener("submit", () => {
    address.write({ zone: list.value });
    location.reload();
  });
  byId("open-zone").textContent = zone;
}

function isZone(timeZone) {
  try {
    return timeZone && new Intl.DateTimeFormat("en", { timeZone });
  } catch {
    return false;
  }
}

/** Reads one of the API's lengths of time, such as `1h30m`, as milliseconds. */
export function parseDuration(text) {
  const parts = [...text.matchAll(/(\d+)(ms|[smhd])/g)];
  return parts.reduce((sum, [, count, unit]) => sum + count * UNIT_MILLIS[unit], 0);
}

export const iso = (time) => new Date(time).toISOString().replace(".000", "");

/** As an input of type `datetime-local` holds it. */
export const local = (time) => wallClock.format(new Date(time)).replace(" ", "T");

/** The offset is looked up twice, since the first guess may lie across a change of the clocks. */
export function parseLocal(text) {
  const wall = Date.parse(`${text}Z`);
  const offset = (time) => Date.parse(`${local(time)}Z`) - time;
  return wall - offset(wall - offset(wall));
}

export const clock = (time) => local(time).slice(11, 19);
export const shortClock = (time) => local(time).slice(11, 16);
export const date = (time) => DATE.format(new Date(`${local(time)}Z`));

/** A window to the second, with its dates if they differ. */
export function during({ from, to }) {
  const name = (time) => (date(from) === date(to) ? clock(time) : `${date(time)}, ${clock(time)}`);
  return `${name(from)} to ${name(to)}`;
}
