package throng.index.forecast;

/**
 * What makes two moments alike: the root of the people present, and how far it rose in the last 5,
 * 15 and 60 minutes. Any of the rises may be NaN.
 *
 * @param position in the rows that it is compared with
 */
record Moment(double position, double level, double in5, double in15, double in60) {
  static Moment of(double[] row, int index) {
    double level = row[index];
    return new Moment(
        index,
        level,
        level - Rows.at(row, index - 1),
        level - Rows.at(row, index - 3),
        level - Rows.at(row, index - 12));
  }
}
