package throng.protocol;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Role;
import throng.model.Signed;
import throng.net.Empty;
import throng.net.Method;

/**
 * What can be read from a storage server. Calls about slices are answered with one {@link Held} for
 * each, in order, and are meant to be made through {@link Replicas}. A call about an epoch after
 * the server's newest waits up to {@link #WATCH_MILLIS} for its manifest.
 */
public final class Reading {
  /** The most slices in one call. */
  public static final int MAX_SLICES = 64;

  /** The most epochs in one call for summaries. */
  public static final int MAX_SUMMARIES = 10_000;

  /** The most place counts in one answer: 32 slots of 2,000 places, or about 2 MB. */
  public static final int MAX_PLACE_COUNTS = 64_000;

  /** The longest that a server holds a {@link #WATCH} call before it answers with no news. */
  public static final long WATCH_MILLIS = 1000;

  private static final Set<Role> READERS = Set.of(Role.GATEWAY, Role.OPERATOR, Role.STORAGE);

  /**
   * What the caller already has.
   *
   * @param epoch its newest manifest's, or {@link Epochs#NONE}
   * @param catalog its catalog's version
   */
  public record Seen(long epoch, long catalog) {}

  /**
   * What a server has beyond what was {@link Seen}.
   *
   * @param manifest its newest, if that is newer
   * @param catalog its own, if that is newer
   * @param oldest the epoch of its oldest manifest, or {@link Epochs#NONE}. A server under repair
   *     may lack older ones, so take the least.
   * @param wallMillis its clock
   */
  public record News(
      @Nullable Signed manifest, @Nullable Signed catalog, long oldest, long wallMillis) {}

  /** The epochs {@code [from, to)}. */
  public record Range(long from, long to) {}

  /** Some epochs of one named place, by its id. */
  public record PlaceRange(int place, Range range) {}

  private static final Wire<Signed> SIGNED = new Wire<>(Signed::write, Signed::read);

  static final Wire<Seen> SEEN =
      new Wire<>(
          (seen, out) -> out.signed(seen.epoch).signed(seen.catalog),
          in -> new Seen(in.signed(), in.signed()));

  static final Wire<Range> RANGE =
      new Wire<>(
          (range, out) -> out.signed(range.from).signed(range.to),
          in -> new Range(in.signed(), in.signed()));

  private static final Wire<PlaceRange> PLACE_RANGE =
      new Wire<>(
          (asked, out) -> RANGE.put(asked.range, out.unsigned(asked.place)),
          in -> new PlaceRange(in.upTo(Integer.MAX_VALUE), RANGE.get(in)));

  static final Wire<News> NEWS =
      new Wire<>(
          (news, out) -> {
            SIGNED.putNullable(news.manifest, out);
            SIGNED.putNullable(news.catalog, out);
            out.signed(news.oldest).signed(news.wallMillis);
          },
          in -> new News(SIGNED.getNullable(in), SIGNED.getNullable(in), in.signed(), in.signed()));

  /**
   * Answers as soon as there is news, and otherwise after {@link #WATCH_MILLIS}, so it is also a
   * heartbeat. Any majority of the servers includes one with the newest published manifest: a
   * server that has just started is {@code UNAVAILABLE} until it has caught up.
   */
  public static final Method<Seen, News> WATCH = new Method<>(40, "watch", SEEN, NEWS, READERS);

  /**
   * Hands a server the newest manifest, which it has not shown. A proxy may fail when only one
   * server has it, and the others can't answer for its blocks until they do. The signature is the
   * proxies' own, so this lets a gateway publish nothing.
   */
  public static final Method<Signed, Empty> RELAY =
      Method.of(45, "relay-manifest", Signed.class, Empty.class, Role.GATEWAY);

  /**
   * The summary of each manifest in a range, in order, without place counts; an epoch with none is
   * a gap. Any server can answer, and one that can't account for every epoch of the range is {@code
   * UNAVAILABLE}.
   */
  public static final Method<Range, List<Summary>> SUMMARIES =
      new Method<>(47, "summaries", RANGE, Summary.WIRE, READERS);

  /** As {@link #SUMMARIES}, with the counts of one place. */
  public static final Method<PlaceRange, List<Summary>> PLACE_SUMMARIES =
      new Method<>(48, "place-summaries", PLACE_RANGE, Summary.WIRE, READERS);

  /**
   * As {@link #SUMMARIES}, with the counts of every place. A range with more than {@link
   * #MAX_PLACE_COUNTS} is {@code INVALID}.
   */
  public static final Method<Range, List<Summary>> FULL_SUMMARIES =
      new Method<>(41, "full-summaries", RANGE, Summary.WIRE, READERS);

  /**
   * Encoded blocks in order of epoch, the very bytes that were published. A server stops after a
   * few megabytes, and is then asked again for the rest.
   */
  public static final Method<List<Slice>, List<Held<List<byte[]>>>> BLOCKS =
      new Method<>(
          42, "read-blocks", Slice.LIST, Held.wire(Wire.BYTES.list(Slice.MAX_EPOCHS)), READERS);

  /**
   * The files of compacted copies. A server answers for nothing where it has none, or where its
   * answer would grow too large.
   */
  public static final Method<List<Slice>, List<Held<byte[]>>> SEGMENTS =
      new Method<>(46, "read-segments", Slice.LIST, Held.wire(Wire.BYTES), Set.of(Role.GATEWAY));

  private Reading() {}
}
