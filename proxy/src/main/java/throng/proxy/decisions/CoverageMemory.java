package throng.proxy.decisions;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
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
 * @param catalog as it was in the {@code released} epoch
 * @param crowds the phones, counted or missing, of each crowded ground when coverage was last known
 * @param dark the ground whose crowd is missing, though no table remembers it any more
 */
public record CoverageMemory(
    long released,
    List<Source> sources,
    long unknownThrough,
    Certificates.Mark catalog,
    SortedMap<Ground, Integer> crowds,
    SortedMap<Ground, DarkTile> dark) {
  public static final CoverageMemory NONE =
      new CoverageMemory(
          Epochs.NONE,
          List.of(),
          Epochs.NONE,
          new Certificates.Mark(0, 0),
          ImmutableSortedMap.of(),
          ImmutableSortedMap.of());

  /**
   * One source. Its phones are as if none had been shed.
   *
   * @param certificate its {@linkplain Certificates number}
   * @param first the first epoch that had its reports
   * @param heard the last that had
   * @param phones those that last came through it, counted or missing; if they are forgotten, as
   *     many as there were before
   * @param peak its phones before it began to fail, or those of the run that it may follow
   * @param forgottenIn the epoch in which the tables lost some of its phones, until they are back
   */
  public record Source(
      int id,
      int certificate,
      long first,
      long heard,
      Trouble trouble,
      Usual usual,
      long phones,
      long peak,
      boolean closed,
      long forgottenIn) {
    private static final int HURT = 1;
    private static final int EVEN = 2;

    /** A source that is well. Until it names a certificate, it is taken for that one's JSON. */
    public static Source of(int id, long first, long heard, long phones, boolean closed) {
      return new Source(
          id, id, first, heard, Trouble.NONE, Usual.UNKNOWN, phones, phones, closed, Epochs.NONE);
    }

    public int owed() {
      return trouble.owed;
    }

    public boolean forgotten() {
      return forgottenIn != Epochs.NONE;
    }

    private Source asClosed() {
      return new Source(
          id, certificate, first, heard, trouble, usual, phones, peak, true, forgottenIn);
    }

    public Source owing(int epochs) {
      Trouble longer = new Trouble(epochs, trouble.lost, trouble.unnamed, trouble.hurt);
      return new Source(
          id, certificate, first, heard, longer, usual, phones, peak, closed, forgottenIn);
    }

    public Source asRememberedWith(long phonesNow) {
      return new Source(
          id, certificate, first, heard, trouble, usual, phonesNow, peak, closed, Epochs.NONE);
    }

    /** Whether it refuses reports that may be of a closed feed's phones. */
    public boolean followsClosedFeed() {
      return trouble.unnamed == Trouble.ANY_NUMBER;
    }

    public Source asFollowingClosedFeed(long due) {
      Trouble any = new Trouble(trouble.owed, trouble.lost, Trouble.ANY_NUMBER, trouble.hurt);
      return new Source(
          id, certificate, first, heard, any, usual, phones, due, closed, forgottenIn);
    }

    public Source asForgottenIn(long epoch) {
      return new Source(id, certificate, first, heard, trouble, usual, phones, peak, closed, epoch);
    }

    private void write(Output out) {
      out.signed(id).signed(certificate).signed(first).signed(heard);
      out.unsigned(trouble.owed).unsigned(trouble.lost).unsigned(trouble.unnamed);
      out.unsigned((trouble.hurt ? HURT : 0) | (usual.even ? EVEN : 0));
      out.unsigned(usual.absent).signed(usual.from).signed(usual.through).signed(usual.unnamed);
      out.unsigned(phones).unsigned(peak).unsigned(closed ? 1 : 0).signed(forgottenIn);
    }

    private static Source read(Input in) {
      int id = (int) in.signed();
      int certificate = (int) in.signed();
      long first = in.signed();
      long heard = in.signed();
      int owed = number(in);
      int lost = number(in);
      int unnamed = number(in);
      int flags = in.upTo(HURT | EVEN);
      return new Source(
          id,
          certificate,
          first,
          heard,
          new Trouble(owed, lost, unnamed, (flags & HURT) != 0),
          new Usual(
              in.unsigned(), in.signed(), in.signed(), (int) in.signed(), (flags & EVEN) != 0),
          in.unsigned(),
          in.unsigned(),
          in.upTo(1) == 1,
          in.signed());
    }
  }

  /**
   * A source's last trouble.
   *
   * @param owed for how many more epochs of reports its silent phones may be missing
   * @param lost the most reports that it has lost since it began to fail, or {@link #ANY_NUMBER}
   * @param unnamed the most phones that it keeps out by refusing reports without a notice, or
   *     {@link #ANY_NUMBER}
   * @param hurt whether the trouble has really silenced phones
   */
  public record Trouble(int owed, int lost, int unnamed, boolean hurt) {
    public static final int ANY_NUMBER = Integer.MAX_VALUE;

    /** Any number, unless the source turns out to have been closing. */
    public static final int UNLESS_IT_CLOSES = ANY_NUMBER - 1;

    private static final Trouble NONE = new Trouble(0, 0, 0, false);
  }

  /**
   * How a source is when it is well.
   *
   * @param absent how many of its phones fell silent in the last such epoch
   * @param from the first of its last run of such epochs. Once a run has lasted for a carry, it is
   *     a carry before the last trouble's end or hole, and so counts the even epochs since.
   * @param through the last of that run
   * @param unnamed the reports that it refuses without a notice, for 10,000 that it delivers;
   *     negative until it has delivered any
   * @param even whether it usually has reports from each tenth of every epoch
   */
  public record Usual(long absent, long from, long through, int unnamed, boolean even) {
    private static final Usual UNKNOWN = new Usual(0, Epochs.NONE, Epochs.NONE, -1, false);
  }

  /**
   * A crowd that is missing.
   *
   * @param back the epoch in which it reported again, or {@link Epochs#NONE}
   * @param certificates those of the sources that may have had the crowd
   */
  public record DarkTile(int phones, long back, Set<Integer> certificates) {
    public DarkTile {
      certificates = ImmutableSortedSet.copyOf(certificates);
    }

    public DarkTile plus(DarkTile other) {
      return new DarkTile(
          phones + other.phones, back, Sets.union(certificates, other.certificates));
    }

    public DarkTile backIn(long epoch) {
      return new DarkTile(phones, epoch, certificates);
    }

    private void write(Output out) {
      out.unsigned(phones).signed(back).unsigned(certificates.size());
      certificates.forEach(out::signed);
    }

    private static DarkTile read(Input in) {
      int phones = number(in);
      long back = in.signed();
      Set<Integer> certificates = new HashSet<>();
      for (int left = in.length(); left > 0; left--) {
        certificates.add((int) in.signed());
      }
      return new DarkTile(phones, back, certificates);
    }
  }

  public CoverageMemory {
    sources = List.copyOf(sources);
    crowds = ImmutableSortedMap.copyOfSorted(crowds);
    dark = ImmutableSortedMap.copyOfSorted(dark);
  }

  public CoverageMemory withClosed(IntPredicate closed) {
    List<Source> others =
        sources.stream().map(each -> closed.test(each.id) ? each.asClosed() : each).toList();
    return new CoverageMemory(released, others, unknownThrough, catalog, crowds, dark);
  }

  public CoverageMemory withTiles(
      SortedMap<Ground, Integer> otherCrowds, SortedMap<Ground, DarkTile> otherDark) {
    return new CoverageMemory(released, sources, unknownThrough, catalog, otherCrowds, otherDark);
  }

  Set<Integer> openSources() {
    return sources.stream()
        .filter(each -> !each.closed)
        .map(Source::id)
        .collect(Collectors.toSet());
  }

  byte[] encode() {
    Output out = new Output();
    out.signed(released).signed(unknownThrough).unsigned(sources.size());
    sources.forEach(each -> each.write(out));
    out.unsigned(catalog.revoked()).unsigned(catalog.nodes());
    writeByGround(crowds, out, phones -> out.unsigned(phones));
    writeByGround(dark, out, each -> each.write(out));
    return out.toByteArray();
  }

  private static <T> void writeByGround(
      SortedMap<Ground, T> values, Output out, Consumer<T> write) {
    out.unsigned(values.size());
    Ground last = Ground.NONE;
    for (Map.Entry<Ground, T> each : values.entrySet()) {
      each.getKey().write(out, last);
      write.accept(each.getValue());
      last = each.getKey();
    }
  }

  private static <T> SortedMap<Ground, T> readByGround(Input in, Function<Input, T> read) {
    SortedMap<Ground, T> values = new TreeMap<>();
    Ground last = Ground.NONE;
    for (int left = in.length(); left > 0; left--) {
      last = Ground.read(in, last);
      values.put(last, read.apply(in));
    }
    return values;
  }

  static CoverageMemory decode(byte[] bytes) {
    return read(new Input(bytes));
  }

  public static CoverageMemory read(Input in) {
    long released = in.signed();
    long unknownThrough = in.signed();
    List<Source> sources = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      sources.add(Source.read(in));
    }
    Certificates.Mark catalog = new Certificates.Mark(number(in), number(in));
    SortedMap<Ground, Integer> crowds = readByGround(in, CoverageMemory::number);
    SortedMap<Ground, DarkTile> dark = readByGround(in, DarkTile::read);
    return new CoverageMemory(released, sources, unknownThrough, catalog, crowds, dark);
  }

  private static int number(Input in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
