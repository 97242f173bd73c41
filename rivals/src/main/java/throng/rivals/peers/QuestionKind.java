package throng.rivals.peers;

/** The three kinds of question. */
enum QuestionKind {
  /** A station: the count in each epoch of 20 minutes. */
  Q1(300, 200, 120),

  /** A district: the count in each epoch of the hour. */
  Q2(5000, 5000, 360),

  /** Who meets a square in the 15 minutes after the hour. */
  Q3(1000, 1000, 90);

  final int metresEast;
  final int metresNorth;
  final int epochs;

  QuestionKind(int metresEast, int metresNorth, int epochs) {
    this.metresEast = metresEast;
    this.metresNorth = metresNorth;
    this.epochs = epochs;
  }

  boolean predicted() {
    return this == Q3;
  }
}
