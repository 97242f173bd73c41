// What the page shows, kept after the `#` of its address, so that it can be reloaded and shared.

const members = () => new URLSearchParams(location.hash.slice(1));

export const read = (name) => members().get(name);

/** An address may have been cut short or edited, so what is not valid counts as unsaid. */
export function readJson(name, isValid) {
  try {
    const value = JSON.parse(read(name));
    return isValid(value) ? value : null;
  } catch {
    return null;
  }
}

/** Leaves the address behind for the browser's Back button, which loads the page from it again. */
export const remember = () => history.pushState(null, "");

/** Sets some members, and removes those that are null or empty. */
export function write(changes) {
  const all = members();
  for (const [name, value] of Object.entries(changes)) {
    const text = value && typeof value === "object" ? JSON.stringify(value) : `${value ?? ""}`;
    if (["", "[]", "{}"].includes(text)) all.delete(name);
    else all.set(name, text);
  }
  const hash = all.size ? `#${all}`.replace(/%2C|%2F|%3A/g, decodeURIComponent) : "";
  if (hash !== location.hash) history.replaceState(null, "", location.pathname + hash);
}
