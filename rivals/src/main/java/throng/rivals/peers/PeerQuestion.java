package throng.rivals.peers;

import throng.model.Box;

/**
 * One question.
 *
 * @param box in units of the grid
 * @param hour which copy of the hour it is about
 * @param first the window's first epoch, counted from the start of the hour
 */
record PeerQuestion(QuestionKind kind, Box box, int hour, int first) {
  int end() {
    return first + kind.epochs;
  }
}
