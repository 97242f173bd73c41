package throng.client.wire;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import throng.model.SourceNames;

/**
 * Whose rows a run of a feed sends.
 *
 * @param source its name, whose {@linkplain SourceNames#number number} starts the feed's id
 * @param certificate the name of the feed's
 * @param parts how many parts the source has; 0 if this run does not say which of them it is
 * @param request the run is for one JSON request. Those of a source that name no part are one part.
 * @param declared false for a JSON request that does not say how many rows its client received. Its
 *     accounts are only what the proxy saw.
 * @param log tells the partitions of one log from those of another; 0 if the run names none
 */
public record Origin(
    String source, String certificate, int parts, boolean request, boolean declared, int log) {
  public static final int MAX_PARTS = 1024;

  public Origin {
    SourceNames.check(source);
    SourceNames.check(certificate);
    Preconditions.checkArgument(
        parts >= 0 && parts <= MAX_PARTS, "a source has at most %s parts", MAX_PARTS);
  }

  /** Of a run that names no log. */
  public Origin(String source, String certificate, int parts, boolean request, boolean declared) {
    this(source, certificate, parts, request, declared, 0);
  }

  public Origin withParts(int count) {
    return new Origin(source, certificate, count, request, declared, log);
  }

  public Origin withLog(int other) {
    return new Origin(source, certificate, parts, request, declared, other);
  }

  /**
   * The id of the <em>sender</em> that a run's rows of a part are from, which each phone's entry
   * keeps. A log's partition and a JSON part are the same sender in every run. Any other run is a
   * sender of its own. The ids of a log's partitions are consecutive.
   */
  public int sender(long feed, int part) {
    return firstSender(feed, series()) + part;
  }

  /**
   * What the runs that are the same senders have in common: their log, -1 for JSON requests, or -2
   * for those that name a part. It is 0 for a run that is a sender of its own.
   */
  public int series() {
    if (request) {
      return parts == 0 ? -1 : -2;
    }
    return log;
  }

  static int firstSender(long feed, int series) {
    long whose = series != 0 ? series : (int) feed + (1L << 40);
    return Hashing.murmur3_32_fixed(Parcel.source(feed)).hashLong(whose).asInt();
  }

  /** The id of a run, which its parcels and calls carry. */
  public long feed(int run) {
    return (long) SourceNames.number(source) << Integer.SIZE | Integer.toUnsignedLong(run);
  }
}
