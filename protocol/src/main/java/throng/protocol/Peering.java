package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.model.Role;
import throng.net.Empty;
import throng.net.Method;

/** The calls by which storage servers keep each other whole. */
public final class Peering {
  private static final Set<Role> PEERS = Set.of(Role.STORAGE);

  /** As {@link Reading#WATCH}, but answered at once, and also by a server that is catching up. */
  public static final Method<Reading.Seen, Reading.News> NEWS =
      new Method<>(50, "peer-news", Reading.SEEN, Reading.NEWS, PEERS);

  /** Says that a server is alive, how far it has got, and whether its disk works. */
  public record CheckIn(String server, Reading.Seen seen, boolean writable) {}

  /**
   * The answer to a {@link CheckIn}.
   *
   * @param absent the servers that have been silent or unable to write so long that others take
   *     over their share
   */
  public record Roll(List<String> absent, Reading.News news) {}

  public static final Method<CheckIn, Roll> CHECK_IN =
      Method.of(51, "check-in", CheckIn.class, Roll.class, Role.STORAGE);

  /**
   * The encoded manifests that a server has in a range, newest first, no further back than the
   * start of the span in which the range ends.
   */
  public static final Method<Reading.Range, List<byte[]>> MANIFESTS =
      new Method<>(
          52,
          "read-manifests",
          Reading.RANGE,
          Wire.BYTES.list(Slice.MAX_EPOCHS),
          Set.of(Role.STORAGE, Role.OPERATOR));

  /**
   * A copy that the caller would like to drop.
   *
   * @param catalog the version by which it is not the caller's to keep
   */
  public record Spare(Slice slice, long catalog) {}

  /**
   * Succeeds only if the server has the same catalog, and has just read all of the slice back from
   * its disk. Two servers with different catalogs could each leave a block to the other.
   */
  public static final Method<Anchored<Spare>, Empty> VOUCH =
      new Method<>(
          53,
          "vouch",
          Anchored.wire(
              new Wire<Spare>(
                  (spare, out) -> {
                    Slice.WIRE.put(spare.slice, out);
                    out.signed(spare.catalog);
                  },
                  in -> new Spare(Slice.WIRE.get(in), in.signed()))),
          new Wire<>((empty, out) -> {}, in -> Empty.VALUE),
          PEERS);

  private Peering() {}
}
