package throng.proxy.decisions;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import throng.model.Epochs;
import throng.model.Input;
import throng.model.Output;

/**
 * What one epoch's coverage hands on to the next. It is in the ledger, so it outlives the proxies'
 * phone tables. Its numbers by tile are held back like any count.
 *
 * @param released the newest epoch that was no gap
 * @param sources those whose phones the tables have, or should have, by rising id
 * @param unknownThrough no epoch up to this one has a coverage
 * @param crowds the phones, counted or missing, of each crowded tile when coverage was last known
 * @param dark the tiles whose crowd is missing, though no table remembers it any more
 */
public record CoverageMemory(
    long released,
    List<Source> sources,
    long unknownThrough,
    SortedMap<Integer, Integer> crowds,
    SortedMap<Integer, DarkTile> dark) {
  public static final CoverageMemory NONE =
      new CoverageMemory(
          Epochs.NONE, List.of(), Epochs.NONE, ImmutableSortedMap.of(), ImmutableSortedMap.of());

  /**
   * One source. Its phones are as if none had been shed.
   *
   * @param first the first epoch that had its reports
   * @param heard the last that had
   * @param owed for how many more epochs of reports its silent phones may be missing
   * @param lost the most reports that it has lost since it began to fail, or {@link #ANY_NUMBER}
   * @param hurt whether the trouble that it owes them for has really silenced phones
   * @param usualAbsent how many of its phones fell silent in the last epoch in which it was well
   * @param phones those that last came through it, counted or missing; if they are forgotten, as
   *     many as there were before
   * @param peak its phones before it began to fail
   * @param forgottenIn the epoch in which the tables lost some of its phones, until they are back
   */
  public record Source(
      int id,
      long first,
      long heard,
      int owed,
      int lost,
      boolean hurt,
      long usualAbsent,
      long phones,
      long peak,
      boolean closed,
      long forgottenIn) {
    public static final int ANY_NUMBER = Integer.MAX_VALUE;

    public boolean forgotten() {
      return forgottenIn != Epochs.NONE;
    }

    private Source asClosed() {
      return new Source(
          id, first, heard, owed, lost, hurt, usualAbsent, phones, peak, true, forgottenIn);
    }

    /** A source that is well. */
    public static Source of(int id, long first, long heard, long phones, boolean closed) {
      return new Source(id, first, heard, 0, 0, false, 0, phones, phones, closed, Epochs.NONE);
    }

    public Source owing(int epochs) {
      return new Source(
          id, first, heard, epochs, lost, hurt, usualAbsent, phones, peak, closed, forgottenIn);
    }

    public Source asRememberedWith(long phonesNow) {
      return new Source(
          id, first, heard, owed, lost, hurt, usualAbsent, phonesNow, peak, closed, Epochs.NONE);
    }

    public Source asForgottenIn(long epoch) {
      return new Source(
          id, first, heard, owed, lost, hurt, usualAbsent, phones, peak, closed, epoch);
    }
  }

  /**
   * A tile whose crowd is missing.
   *
   * @param back the epoch in which it reported again, or {@link Epochs#NONE}
   */
  public record DarkTile(int phones, long back) {}

  public CoverageMemory {
    sources = List.copyOf(sources);
    crowds = ImmutableSortedMap.copyOfSorted(crowds);
    dark = ImmutableSortedMap.copyOfSorted(dark);
  }

  public CoverageMemory withClosed(IntPredicate closed) {
    List<Source> others =
        sources.stream().map(each -> closed.test(each.id) ? each.asClosed() : each).toList();
    return new CoverageMemory(released, others, unknownThrough, crowds, dark);
  }

  public CoverageMemory withTiles(
      SortedMap<Integer, Integer> otherCrowds, SortedMap<Integer, DarkTile> otherDark) {
    return new CoverageMemory(released, sources, unknownThrough, otherCrowds, otherDark);
  }

  Set<Integer> openSources() {
    return sources.stream()
        .filter(each -> !each.closed)
        .map(Source::id)
        .collect(Collectors.toSet());
  }

  void write(Output out) {
    out.signed(released).signed(unknownThrough).unsigned(sources.size());
    for (Source each : sources) {
      out.signed(each.id)
          .signed(each.first)
          .signed(each.heard)
          .unsigned(each.owed)
          .unsigned(each.lost);
      out.unsigned(each.hurt ? 1 : 0).unsigned(each.usualAbsent);
      out.unsigned(each.phones).unsigned(each.peak).unsigned(each.closed ? 1 : 0);
      out.signed(each.forgottenIn);
    }
    out.unsigned(crowds.size());
    crowds.forEach((tile, phones) -> out.unsigned(tile).unsigned(phones));
    out.unsigned(dark.size());
    dark.forEach((tile, each) -> out.unsigned(tile).unsigned(each.phones).signed(each.back));
  }

  static CoverageMemory read(Input in) {
    long released = in.signed();
    long unknownThrough = in.signed();
    List<Source> sources = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      sources.add(
          new Source(
              (int) in.signed(),
              in.signed(),
              in.signed(),
              number(in),
              number(in),
              in.upTo(1) == 1,
              in.unsigned(),
              in.unsigned(),
              in.unsigned(),
              in.upTo(1) == 1,
              in.signed()));
    }
    SortedMap<Integer, Integer> crowds = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      crowds.put(number(in), number(in));
    }
    SortedMap<Integer, DarkTile> dark = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      dark.put(number(in), new DarkTile(number(in), in.signed()));
    }
    return new CoverageMemory(released, sources, unknownThrough, crowds, dark);
  }

  private static int number(Input in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
