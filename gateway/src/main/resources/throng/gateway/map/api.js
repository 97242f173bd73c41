// The partner API. The key travels only in the Authorization header.

import { explain } from "./problems.js";
import { inUnit } from "./unit.js";

const TIMEOUT_MILLIS = 30_000;

/** /v1/info takes no work, so a gateway that is slow to give it has hung or been cut off. */
const INFO_TIMEOUT_MILLIS = 5000;

/** A key that is over its limit is told how long to wait. The page does, so many times. */
const WAITS = 3;

/** A browser draws no more outlines with ease. */
const MAX_PLACES = 10_000;

/** A refusal in a partner's words, or with status 0 if there was no answer. */
export class ApiError extends Error {
  constructor(status, detail, field) {
    super(detail);
    this.status = status;
    this.field = field;
  }

  /** Whether the same question may be answered later. */
  get passing() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export class Api {
  #key;
  #onKeyRefused;

  constructor(key, onKeyRefused) {
    this.#key = key;
    this.#onKeyRefused = onKeyRefused;
  }

  info() {
    return this.#call("v1/info", undefined, INFO_TIMEOUT_MILLIS);
  }

  /** The first places, or the first whose name or id has some text. */
  places(search = "") {
    return this.#call(`v1/places?${new URLSearchParams({ limit: MAX_PLACES, search })}`);
  }

  count(question) {
    return this.#call("v1/count", inUnit(question));
  }

  csv(question) {
    return this.#call("v1/count?format=csv", inUnit(question));
  }

  counts(question) {
    return this.#call("v1/counts", inUnit(question));
  }

  flows(question, query = "") {
    return this.#call(`v1/flows${query}`, inUnit(question));
  }

  dwell(question) {
    return this.#call("v1/dwell", inUnit(question));
  }

  zones(parameters) {
    return this.#call(`v1/zones?${new URLSearchParams(parameters)}`);
  }

  baseMap() {
    return this.#call("map/base");
  }

  grid(question) {
    return this.#call("v1/grid", inUnit(question));
  }

  async #call(path, question, timeoutMillis = TIMEOUT_MILLIS, waits = WAITS) {
    let response;
    let body;
    try {
      response = await fetch(path, {
        method: question ? "POST" : "GET",
        headers: { Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json" },
        body: JSON.stringify(question),
        cache: "no-store",
        signal: AbortSignal.timeout(timeoutMillis),
      });
      body = await (response.ok && path.endsWith("csv") ? response.text() : response.json());
    } catch {
      throw new ApiError(0, "No answer from the service. Trying again.");
    }
    const waitMillis = response.headers.get("Retry-After") * 1000;
    if (response.status === 429 && waits > 0 && waitMillis <= timeoutMillis) {
      await new Promise((resume) => setTimeout(resume, waitMillis));
      return this.#call(path, question, timeoutMillis, waits - 1);
    }
    if (response.ok) return body;
    if (response.status === 401) this.#onKeyRefused("That key is not known here.");
    if (response.status === 403 && ["Authorization", "Origin"].includes(body.field)) {
      this.#onKeyRefused(`${body.detail.replace(/^\w+: this API key/, "That key")}.`);
    }
    throw new ApiError(response.status, explain(response.status, body), body.field);
  }
}
