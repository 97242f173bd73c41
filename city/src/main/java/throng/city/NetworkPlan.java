package throng.city;

import java.time.LocalTime;
import java.util.Locale;

/** A mobile network's cells, and how often it hears from a phone. Both are made up. */
public enum NetworkPlan {
  /** An event every two minutes. The rules and ranges were tuned on it. */
  USUAL(LocalTime.of(16, 0), 350, 4000, 0.15, 0.30, 0.07, 0.255),

  /** An event every two and a half minutes, and other cells. It is for checking. */
  MIDDLING(LocalTime.of(11, 0), 400, 3000, 0.10, 0.33, 0.06, 0.21),

  /** Wider cells, fewer fine fixes, and an event every three minutes. */
  SPARSE(LocalTime.of(11, 0), 450, 6000, 0.05, 0.36, 0.055, 0.175);

  /** Cells are sized for the night and this hour. If a match is on then, its ground has its own. */
  final LocalTime busyHour;

  /** The side of the smallest cells, in metres. The largest are 16 times as wide. */
  final double smallestCell;

  /** A cell with more is split, in a city of 4 million or a country of 100 million. */
  final int peopleInACell;

  /** The share of fixes that are the phone's own, and not a cell's point. */
  final double fineShare;

  /** The share of spells in which a phone is idle. In half of the others it is busy. */
  final double idleShare;

  /** The chance of a burst in half a minute, for a phone that is in light use, and a busy one. */
  final double lightChance;

  final double busyChance;

  NetworkPlan(
      LocalTime busyHour,
      double smallestCell,
      int peopleInACell,
      double fineShare,
      double idleShare,
      double lightChance,
      double busyChance) {
    this.busyHour = busyHour;
    this.smallestCell = smallestCell;
    this.peopleInACell = peopleInACell;
    this.fineShare = fineShare;
    this.idleShare = idleShare;
    this.lightChance = lightChance;
    this.busyChance = busyChance;
  }

  /** The name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
