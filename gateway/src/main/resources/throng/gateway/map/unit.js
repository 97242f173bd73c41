// What the page's estimates and limits are numbers of.

import * as address from "./address.js";
import { byId } from "./format.js";

/** "phones" or "people". It is chosen once, before anything is asked. */
export let unit = "phones";

/** People, if the operator has a scale. An address that has limits and no unit meant phones. */
export function chooseUnit(units = [unit]) {
  const hasLimits = address.read("limit") !== null || address.read("limits") !== null;
  const wanted = address.read("unit") ?? (hasLimits ? "phones" : "people");
  if (units.includes(wanted)) unit = wanted;
  for (const word of document.querySelectorAll("[data-unit]")) word.textContent = unit;
  if (units.length === 1) return;
  address.write({ unit });
  Object.assign(byId("unit"), { hidden: false, value: unit });
  byId("unit").addEventListener("change", () => {
    address.write({ unit: byId("unit").value });
    location.reload();
  });
}

/** A question that names no unit is in phones, and any gateway takes it. */
export const inUnit = (question) => (unit === "phones" ? question : { ...question, unit });
