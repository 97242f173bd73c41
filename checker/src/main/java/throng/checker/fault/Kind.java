package throng.checker.fault;

import java.util.EnumSet;
import java.util.Locale;

/** The kinds of fault. */
public enum Kind {
  KILL,
  PAUSE,
  /** An orderly stop and a start. */
  RESTART,
  /** Cut off from everyone, both ways. */
  ISOLATE,
  /** Hears everyone, and is heard by nobody. */
  MUTE,
  /** Is heard by everyone, and hears nobody. */
  DEAFEN,
  /** A proxy reaches no storage server, or a gateway only a minority of them. */
  CUT_FROM_STORAGE,
  /** Reaches everyone but the proxies. */
  CUT_FROM_PROXIES,
  /** Its connections break, again and again. */
  FLAP,
  /** The whole cluster falls into two sides, or two proxies lose the others. */
  SPLIT,
  EMPTY_DISK,
  /** Comes back with its disk as it was at the start of the run. */
  OLD_DISK,
  FLIPPED_BIT,
  TORN_WRITE,
  FULL_DISK,
  /** Runs with its clock off by 5 s, an hour or 40 days, either way. */
  CLOCK,
  /** A new node is added, and this one is drained and removed. */
  REPLACE;

  /** Whether it destroys what a node had stored. */
  boolean losesData() {
    return this == EMPTY_DISK || this == OLD_DISK || this == FLIPPED_BIT || this == TORN_WRITE;
  }

  boolean cutsLinks() {
    return EnumSet.range(ISOLATE, SPLIT).contains(this);
  }

  /** The name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
