package throng.checker.fault;

/** What the faults need of a run's load. */
public interface LoadControl {
  /** The newest epoch in which the first feed had a report counted, or refused as sparse. */
  long newestAnswered();

  /** The western feed, which names no parts. */
  FeedControl westernFeed();

  /** One of the main feed's named parts, whose phones are spread evenly among the others'. */
  FeedControl mainPart();

  /** Switches a tenth of the phones off for good. */
  void switchOff();

  /** Moves the western feed's phones to another feed, or back. */
  void setTakenOver(boolean takenOver);

  /** Takes the fix of a fifth of the western feed's phones, or gives it back. */
  void setFixless(boolean fixless);

  /** Silences a seventh of the station's crowd, or ends that. */
  void setDozing(boolean dozing);

  /** Makes many more phones report, or ends that and returns once their last report is sent. */
  void setSurging(boolean surging);
}
