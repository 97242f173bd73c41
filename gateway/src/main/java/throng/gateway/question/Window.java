package throng.gateway.question;

/**
 * The epochs {@code [first, end)}, of which those after {@code newest} are predicted.
 *
 * @param newest the newest epoch that was known when the question was asked
 */
public record Window(long first, long end, long newest) {
  public long length() {
    return end - first;
  }

  /** Whether every epoch is decided, so that the answer is the same for ever. */
  public boolean closed() {
    return end <= newest + 1;
  }

  /** How many epochs are predicted. The horizon bounds it. */
  public int predicted() {
    return (int) (end - split());
  }

  public Window predictedPart() {
    return new Window(split(), end, newest);
  }

  /** The end of the stored epochs and the start of the predicted ones; either part may be empty. */
  public long split() {
    return Math.max(first, Math.min(end, newest + 1));
  }

  /** How many of the epochs {@code [from, to)} it has. */
  public long shared(long from, long to) {
    return Math.max(0, Math.min(end, to) - Math.max(first, from));
  }
}
