package throng.index.forecast;

/**
 * What makes two moments alike: the root of the people present, and how far it rose in the last 5,
 * 15 and 60 minutes. Any of the rises may be NaN.
 *
 * @param position in the rows that it is compared with
 */
record Moment(double position, double level, double in5, double in15, double in60) {
  static Moment of(Days days, int day, int slot) {
    double level = days.root(slot, day);
    return new Moment(
        slot,
        level,
        level - days.root(slot - 1, day),
        level - days.root(slot - 3, day),
        level - days.root(slot - 12, day));
  }
}
