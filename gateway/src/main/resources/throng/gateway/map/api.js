// The partner API. The key travels only in the Authorization header.

const TIMEOUT_MILLIS = 30_000;

/** /v1/info takes no work, so a gateway that is slow to give it has hung or been cut off. */
const INFO_TIMEOUT_MILLIS = 5000;

/** A refusal in the gateway's own words, or with status 0 if there was no answer. */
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

  places() {
    return this.#call("v1/places");
  }

  count(question) {
    return this.#call("v1/count", question);
  }

  grid(question) {
    return this.#call("v1/grid", question);
  }

  async #call(path, question, timeoutMillis = TIMEOUT_MILLIS) {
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
      body = await response.json();
    } catch (cause) {
      const why = response ? `HTTP ${response.status}` : cause.message;
      throw new ApiError(0, `No answer from the gateway (${why}). Trying again.`);
    }
    if (response.ok) return body;
    if (response.status === 401) this.#onKeyRefused("This gateway does not know that key.");
    if (response.status === 403 && ["Authorization", "Origin"].includes(body.field)) {
      this.#onKeyRefused(`${body.detail.replace(/^\w+: this API key/, "That key")}.`);
    }
    throw new ApiError(response.status, body.detail, body.field);
  }
}
