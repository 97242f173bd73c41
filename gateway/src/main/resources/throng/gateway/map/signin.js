// Where the API key comes from: `#key=KEY`, this tab's session, or a dialog.

import * as address from "./address.js";
import { byId } from "./format.js";

const KEY = "throng.key";
const REFUSAL = "throng.refusal";
const STRAY_CHARACTER =
  "That key has a stray character, such as a curly quote or an invisible space.";

/** Moves a key out of the address, so that it is not bookmarked or shared with the link. */
function takeKeyFromAddress() {
  const key = address.read("key");
  if (!key) return;
  sessionStorage.setItem(KEY, key.trim());
  address.write({ key: null });
}

function askForKey() {
  const dialog = byId("sign-in");
  byId("key-problem").textContent = sessionStorage.getItem(REFUSAL);
  sessionStorage.removeItem(REFUSAL);
  dialog.showModal();
  dialog.addEventListener("close", () => sessionStorage.getItem(KEY) || dialog.showModal());
  return new Promise((resolve) => {
    dialog.addEventListener("submit", () => {
      sessionStorage.setItem(KEY, byId("key").value.trim());
      resolve();
    });
  });
}

/** Resolves to the key, once there is one. */
export async function signIn() {
  addEventListener("hashchange", () => location.reload());
  byId("sign-out").addEventListener("click", () => signOut(""));
  takeKeyFromAddress();
  if (!new RegExp(`^${byId("key").pattern}$`).test(sessionStorage.getItem(KEY) ?? "none")) {
    sessionStorage.removeItem(KEY);
    sessionStorage.setItem(REFUSAL, STRAY_CHARACTER);
  }
  if (!sessionStorage.getItem(KEY)) await askForKey();
  return sessionStorage.getItem(KEY);
}

/** Forgets the key, and all that was read with it, and asks for another. */
export function signOut(reason) {
  sessionStorage.removeItem(KEY);
  sessionStorage.setItem(REFUSAL, reason);
  location.reload();
}
