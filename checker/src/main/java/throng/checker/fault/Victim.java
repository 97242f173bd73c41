package throng.checker.fault;

import static throng.checker.fault.FaultKind.CLOCK;
import static throng.checker.fault.FaultKind.CUT_FROM_PROXIES;
import static throng.checker.fault.FaultKind.CUT_FROM_STORAGE;
import static throng.checker.fault.FaultKind.DEAFEN;
import static throng.checker.fault.FaultKind.DELETED_FOLDER;
import static throng.checker.fault.FaultKind.FLAP;
import static throng.checker.fault.FaultKind.ISOLATE;
import static throng.checker.fault.FaultKind.KILL;
import static throng.checker.fault.FaultKind.MUTE;
import static throng.checker.fault.FaultKind.NO_DESCRIPTORS;
import static throng.checker.fault.FaultKind.PAUSE;
import static throng.checker.fault.FaultKind.RESTART;
import static throng.checker.fault.FaultKind.SPLIT;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** Whom a fault is aimed at. Which node that is, is settled just before the fault. */
enum Victim {
  LEADER,
  FOLLOWER,
  /** A storage server that is a home of the newest blocks. */
  STORAGE,
  /** Another home of the same blocks. */
  OTHER_STORAGE,
  GATEWAY,
  /** The unruly feed. Mute, it stalls and resends through every proxy; deaf, it never reads. */
  FEED,
  /** The well-behaved feed, which carries most phones. */
  MAIN_FEED,
  /** The well-behaved feed of one district. */
  WESTERN_FEED,
  /** One part of the main feed. */
  MAIN_PART,
  /** The well-behaved feeds and their phones, which change but stay healthy. */
  HEALTHY_FEEDS,
  /** The proxies and storage servers of one site. */
  SITE,
  /** The proxies' room for reports. */
  INTAKE,
  /** Any two proxies. Split from the others, they can still give a feed its receipts. */
  TWO_PROXIES,
  /** All the proxies, and so the whole ledger. */
  PROXIES,
  /** Over half of the proxies, or all. */
  MOST_PROXIES,
  /** All the storage servers. */
  SERVERS,
  EVERYONE;

  /** What can happen to it, besides being replaced and faults in turn. */
  Set<FaultKind> kinds() {
    return switch (this) {
      case LEADER, FOLLOWER -> ofAnyNode(Set.of(), Set.of());
      case STORAGE, OTHER_STORAGE ->
          ofAnyNode(
              Set.of(FaultKind.FOREIGN_FILES, FaultKind.FORKED_DISK), Set.of(CUT_FROM_STORAGE));
      case GATEWAY ->
          EnumSet.of(
              KILL,
              PAUSE,
              RESTART,
              DEAFEN,
              CUT_FROM_STORAGE,
              CLOCK,
              NO_DESCRIPTORS,
              DELETED_FOLDER);
      case MOST_PROXIES -> EnumSet.of(FaultKind.CLOCK_JUMP);
      case SERVERS -> EnumSet.of(NO_DESCRIPTORS, FaultKind.LOST_HOUR);
      case FEED, MAIN_FEED -> EnumSet.of(MUTE, DEAFEN, FLAP, ISOLATE);
      case TWO_PROXIES -> EnumSet.of(KILL, SPLIT);
      case WESTERN_FEED ->
          EnumSet.of(
              FaultKind.DEAD_FEED, FaultKind.TAKEOVER, FaultKind.CLOSED_FEED, FaultKind.NO_FIX);
      case MAIN_PART -> EnumSet.of(FaultKind.DEAD_PRODUCER, FaultKind.LAPSE);
      case HEALTHY_FEEDS -> EnumSet.of(FaultKind.DEPLOY, FaultKind.SWITCH_OFF);
      case SITE -> EnumSet.of(FaultKind.SITE);
      case INTAKE -> EnumSet.of(FaultKind.OVERLOAD);
      case PROXIES -> EnumSet.of(FaultKind.EMPTY_DISK, FaultKind.OLD_DISK);
      case EVERYONE -> EnumSet.of(KILL, PAUSE, SPLIT, CUT_FROM_PROXIES);
    };
  }

  private static Set<FaultKind> ofAnyNode(Set<FaultKind> more, Set<FaultKind> fewer) {
    Set<FaultKind> kinds = EnumSet.range(KILL, CLOCK);
    kinds.remove(SPLIT);
    kinds.addAll(Set.of(NO_DESCRIPTORS, DELETED_FOLDER, FaultKind.SLOW, FaultKind.SLOW_LINK));
    kinds.addAll(more);
    kinds.removeAll(fewer);
    return kinds;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
