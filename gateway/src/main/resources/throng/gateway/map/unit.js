// What the page's estimates and limits are numbers of.

import * as address from "./address.js";
import { byId } from "./format.js";

/** "phones" or "people". It is chosen once, before anything is asked. */
export let unit = "phones";

/** The limits keep the unit that they were given in, since each place may have its own scale. */
export let limitUnit = unit;

/** People, if the operator has a scale. An address that has limits and no unit meant phones. */
export function chooseUnit(units = [unit]) {
  const hasLimits = address.read("limit") !== null || address.read("limits") !== null;
  const wanted = address.read("unit") ?? (hasLimits ? "phones" : "people");
  if (units.includes(wanted)) unit = wanted;
  const kept = address.read("limit-unit");
  limitUnit = hasLimits && units.includes(kept) ? kept : unit;
  address.write({ "limit-unit": limitUnit === unit ? null : limitUnit });
  for (const word of document.querySelectorAll("[data-unit]")) word.textContent = unit;
  byId("limit-unit").textContent = limitUnit;
  if (units.length === 1) return;
  address.write({ unit });
  Object.assign(byId("unit"), { hidden: false, value: unit });
  byId("unit").addEventListener("change", () => {
    address.write({ unit: byId("unit").value, "limit-unit": limitUnit });
    location.reload();
  });
}

/** What to multiply a place's limit by, to show it. Takes the place's scale. */
export function limitFactor(scale) {
  if (limitUnit === unit) return 1;
  return unit === "people" ? scale : 1 / scale;
}

/** A question that names no unit is in phones, and any gateway takes it. */
export const inUnit = (question) => (unit === "phones" ? question : { ...question, unit });
