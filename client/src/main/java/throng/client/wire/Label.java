package throng.client.wire;

/**
 * What a parcel's rows are, and who sent them.
 *
 * @param series see {@link Origin#series}
 */
public record Label(Kind kind, int series) {
  /** Of reports from a feed before cluster version 7. Their sender is only known as the source. */
  public static final Label NONE = new Label(Kind.UNLABELLED, 0);

  /** The order is the byte on the wire. */
  public enum Kind {
    UNLABELLED,
    REPORTS,
    /** Each says that its phone is on, though no report of it could be sent. None has a verdict. */
    MARKS,
    /** Each says where a report was that named no phone. Its phone only picks its shard. */
    NAMELESS;

    public boolean isReports() {
      return this == UNLABELLED || this == REPORTS;
    }
  }

  /** The {@linkplain Origin#sender sender} of a run's rows of part 0. */
  public int firstSender(long feed) {
    return kind == Kind.UNLABELLED ? Parcel.source(feed) : Origin.firstSender(feed, series);
  }
}
