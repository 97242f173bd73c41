// Keeps one part of the page up to date without flooding the gateway.

/** While the slider is dragged, this keeps a key with the default limits within them. */
const PAUSE_MILLIS = 200;

/**
 * Runs a task one at a time. Calls that come meanwhile make it run once more. The task gets a
 * function that says whether its question still stands, and shows nothing unless it does.
 */
export class Refresher {
  #task;
  #onProblem;
  #running = false;
  #wanted = false;
  #failed = false;
  #question = 0;

  constructor(task, onProblem) {
    this.#task = task;
    this.#onProblem = onProblem;
  }

  async refresh() {
    this.#wanted = true;
    if (this.#running) return;
    this.#running = true;
    while (this.#wanted) {
      this.#wanted = false;
      this.#failed = false;
      const asked = this.#question;
      const current = () => asked === this.#question;
      try {
        await this.#task(current);
      } catch (problem) {
        this.#failed = problem.passing === true;
        if (current()) this.#onProblem(problem);
      }
      await new Promise((resume) => setTimeout(resume, PAUSE_MILLIS));
    }
    this.#running = false;
  }

  /** The question has changed, so an answer that is on its way is of no use. */
  restart() {
    this.#question++;
    this.refresh();
  }

  /** Runs it again if it last failed for a reason that may have passed. */
  retry() {
    if (this.#failed) this.refresh();
  }
}
