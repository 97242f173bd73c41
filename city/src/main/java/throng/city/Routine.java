package throng.city;

/** How one kind of person spends the days. */
interface Routine {
  double MINUTE = 60;
  double HOUR = 3600;
  double DAY = 86_400;

  /** Leaves the trace where the person with these dice is at a story time. */
  void follow(long person, double now, Trace trace);

  /** The midnight before a story time. */
  static double midnight(double now) {
    return Math.floor(now / DAY) * DAY;
  }

  /** Dice for what a person does differently in the day, or other period, that starts then. */
  static long occasion(long person, double start) {
    return StatelessRandom.roll(~person, (long) start);
  }

  static double walkingSpeed(long person) {
    return StatelessRandom.between(person, 4, 1.05, 1.65);
  }
}
