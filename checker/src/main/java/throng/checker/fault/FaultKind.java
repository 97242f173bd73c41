package throng.checker.fault;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The kinds of fault. */
public enum FaultKind {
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
  REPLACE,
  /** A storage server comes back with another cluster's files, under the names of its own. */
  FOREIGN_FILES,
  /** A storage server comes back with its disk of a history that a restore gave up. */
  FORKED_DISK,
  /** Can open no file or connection for a while. */
  NO_DESCRIPTORS,
  /** Its data folder is deleted while it runs. */
  DELETED_FOLDER,
  /** The clocks of most or all proxies jump 40 days ahead, and come back. */
  CLOCK_JUMP,
  /** Every copy of an old hour is deleted, and the operator declares it a gap. */
  LOST_HOUR,
  /** A proxy is killed and restarted, and as soon as all is well another is killed. */
  KILLS_IN_TURN,
  /** Three storage servers are killed and removed, each as soon as all is well. */
  REMOVALS_IN_TURN,
  /** Runs for only a sixth of the time. */
  SLOW,
  /** All that it sends and receives is delayed. */
  SLOW_LINK,
  /** The same, for a proxy that does not lead, and so has no lead to hand over. */
  SLOW_FOLLOWER,
  /** Such a proxy's connections carry less than its share of the reports. */
  THIN_FOLLOWER,
  /** The proxies and storage servers of one site of three are killed, paused or cut off. */
  SITE,
  /** Each proxy and storage server is stopped and started, as soon as all is well. */
  ROLLING_RESTART,
  /** Short faults of a proxy and a storage server, each as soon as all is well. */
  QUICK_SUCCESSION,
  /** A district's feed is cut off for longer than its phones are carried. */
  DEAD_FEED,
  /** The same, but another feed then takes its phones. */
  TAKEOVER,
  /** Twice as many phones report as the proxies can take. */
  OVERLOAD,
  /** A district's feed closes cleanly, and its next run starts after its phones have run out. */
  CLOSED_FEED,
  /** One part of the main feed runs on, but gets no reports for as long. */
  DEAD_PRODUCER,
  /** A feed's next run starts and shares its reports, and then the old one closes. */
  DEPLOY,
  /** A tenth of the phones switch off for good. */
  SWITCH_OFF,
  /** Some of the western feed's phones have no fix for longer than they are carried. */
  NO_FIX,
  /** Some of the station's phones run out, report, and run out again. */
  LAPSE;

  /** Whether a run with it starts with some old hours in storage. */
  public boolean needsOldHours() {
    return EnumSet.range(FOREIGN_FILES, DELETED_FOLDER).contains(this)
        || this == LOST_HOUR
        || this == REMOVALS_IN_TURN;
  }

  /** Whether it is several faults in a row, which have their round to themselves. */
  boolean inTurn() {
    return Set.of(KILLS_IN_TURN, REMOVALS_IN_TURN, ROLLING_RESTART, QUICK_SUCCESSION)
        .contains(this);
  }

  /** Whether it destroys what a node had stored. */
  boolean losesData() {
    return EnumSet.range(EMPTY_DISK, TORN_WRITE).contains(this)
        || Set.of(FOREIGN_FILES, FORKED_DISK, DELETED_FOLDER).contains(this);
  }

  /** The name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
