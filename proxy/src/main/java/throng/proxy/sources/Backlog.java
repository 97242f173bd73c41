package throng.proxy.sources;

/**
 * A new sender's rows, until it is known how they usually come. If the first were a whole backlog,
 * the tables have had its phones since that began.
 *
 * @param sinceMillis the time of the oldest
 * @param pauseMillis the longest jump of their times
 * @param epochsUpToDate in how many it has since kept up
 */
public record Backlog(long sinceMillis, long rows, long pauseMillis, int epochsUpToDate) {
  /** It has at least this share of the rows that now come in as long a time. */
  private static final double LEAST_DENSITY = 0.9;

  Backlog plus(long more, Rhythm rhythm, boolean upToDate) {
    return new Backlog(
        sinceMillis,
        rows + more,
        Math.max(pauseMillis, rhythm.lastPause()),
        upToDate ? epochsUpToDate + 1 : 0);
  }

  /** Whether the rhythm has no sample of it left. */
  boolean isPast() {
    return epochsUpToDate > Rhythm.SAMPLES;
  }

  boolean wasWhole(Rhythm rhythm) {
    return wasWhole(rhythm, rhythm.newestMillis());
  }

  /** Takes the time of its newest row. */
  boolean wasWhole(Rhythm rhythm, long untilMillis) {
    return (double) rows >= LEAST_DENSITY * rhythm.rowsIn(untilMillis - sinceMillis)
        && !(pauseMillis > rhythm.longestUsualPause() && rhythm.tells(pauseMillis));
  }
}
