// The gateway's refusals in a partner's words. Its own are for programmers.

/** Without the path of the field at fault, such as `area.coordinates[0]`. */
const cause = (detail) =>
  detail
    .replace(/^[\w.[\]]+: /, "")
    .replace(/^area\.\S+/, "the outline")
    .replace(/^(is|has|must) /, "it $1 ");

export function explain(status, { field, detail = "" }) {
  if (field === "max_staleness") return "The counts are out of date. Waiting for new ones.";
  if (status === 429) return "Your key has asked a lot just now. Trying again shortly.";
  if (status >= 500) return "The counts can't be given just now. Trying again.";
  if (status === 410) return "The counts of that time are no longer kept.";
  if (status === 422) return "That is outside the area that the operator serves.";
  if (status === 403) return `Your key does not allow this: ${cause(detail)}.`;
  if (detail.includes("past the horizon")) return "There is no forecast that far ahead.";
  if (field === "regions") return "There are too many regions to draw. Zoom in.";
  return `This can't be counted: ${cause(detail)}.`;
}
