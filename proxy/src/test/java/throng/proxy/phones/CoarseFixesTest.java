package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;
import throng.client.wire.CoarseFix;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.cloak.Doubt;
import throng.index.area.ExcludedGround;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.Exclusion;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.ProxyProtocol.Terms;

/** What a scan makes of coarse and old positions. */
class CoarseFixesTest {
  private static final int SHARD = 5;
  private static final int LATITUDE = 450_500_000;
  private static final int MIDDLE = 100_500_000;

  /** Of longitude. */
  private static final int UNITS_A_METRE = 127;

  private static final int EAST_AT_20_MPS = 2000 << Short.SIZE | 9000;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.1, 45.1), ClockSource.WALL);
  private static final Grid GRID = PARAMETERS.grid(PARAMETERS.initialRules());
  private static final long[] PHONES =
      new Random(1).longs().filter(phone -> Shards.of(phone) == SHARD).limit(1000).toArray();

  private final BufferPool pool = new BufferPool(Runnable::run);
  private Rules rules = PARAMETERS.withCarry(300_000).initialRules();
  private List<Exclusion> exclusions = List.of();
  private int phones = 1;
  private long epoch = 1000;
  private PhoneTable table;
  private final Map<Verdict, Long> verdicts = new EnumMap<>(Verdict.class);

  /** So many metres east of the middle, and milliseconds into its epoch. */
  private record Fix(int east, int word, int millis) {
    static Fix coarse(int east, int accuracy) {
      return new Fix(east, CoarseFix.word(accuracy), 5000);
    }

    static Fix fine(int east, int velocity) {
      return new Fix(east, velocity, 5000);
    }
  }

  @Test
  void aCellsPhonesFillItAndNoneFlickers() {
    phones = 1000;
    List<Long> first = scan(Fix.coarse(0, 1000));

    // Half of a normal offset is within 0.674 deviations, on each axis.
    assertThat(first.stream().filter(key -> Math.abs(east(key)) < 0.674 * 1000 / 1.51).count())
        .isBetween(400L, 600L);
    assertThat(scan(Fix.coarse(0, 1000))).isEqualTo(first);
    assertThat(scan()).isEqualTo(first);
  }

  @Test
  void nobodyIsSpreadOutOfTheServiceAreaOrOntoExcludedGround() {
    phones = 1000;
    exclusions =
        List.of(
            new Exclusion(
                1,
                "a",
                "POLYGON ((10.02 45, 10.1 45, 10.1 45.1, 10.02 45.1, 10.02 45))",
                0,
                Place.FOREVER));

    assertThat(scan(Fix.coarse(-3500, 1000))).hasSize(1000).allMatch(key -> east(key) < -2300);
    assertThat(scan(Fix.coarse(-2000, 1000))).isEmpty();
    assertThat(verdicts).containsOnlyKeys(Verdict.EXCLUDED);
    assertThat(scan(Fix.coarse(-4000, 1000))).isEmpty();
    assertThat(verdicts).containsOnlyKeys(Verdict.OUTSIDE);
  }

  @Test
  void aVelocityMovesAPhoneFor30SecondsAtMost() {
    scan(Fix.fine(0, EAST_AT_20_MPS));

    assertThat(after(3)).containsExactly(moving(600));
    assertThat(after(1)).containsExactly(doubtful(600, 0, 40));
    assertThat(after(20)).containsExactly(doubtful(600, 0, 240));
  }

  @Test
  void aCoarseFixSoonAfterAFineOneKeepsItsVectorAndRenewsItsTime() {
    rules = PARAMETERS.initialRules();
    scan(Fix.fine(0, EAST_AT_20_MPS));

    assertThat(scan(Fix.coarse(-3000, 400))).containsExactly(moving(200));
    assertThat(verdicts).containsOnlyKeys(Verdict.COUNTED);
    assertThat(after(3)).containsExactly(doubtful(600, 0, 40));
    assertThat(scan()).isEmpty();
  }

  @Test
  void coarseFixesThatDisagreeTakeOverAfter30Seconds() {
    scan(Fix.fine(0, 0));
    for (int i = 0; i < 3; i++) {
      assertThat(scan(Fix.coarse(-3000, 400))).containsExactly(CellTally.key(cell(0), 0));
    }

    assertThat(east(scan(Fix.coarse(-3000, 400)).get(0))).isLessThan(-1900);
  }

  @Test
  void aCoarseFixThatAgreesKeepsThePositionButNotItsCertainty() {
    scan(Fix.fine(0, 0));
    for (int i = 0; i < 3; i++) {
      after(20);
      assertThat(scan(Fix.coarse(500, 400))).containsExactly(doubtful(0, 400, 0));
    }
  }

  @Test
  void aPositionThatHasRunOutIsNotRenewed() {
    List<Long> spread = scan(Fix.coarse(1500, 1000));
    scan(Fix.fine(0, 0));
    after(30);

    assertThat(scan(Fix.coarse(1500, 1000))).isEqualTo(spread);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneEpochsFineAndCoarseFixGiveTheSameInEitherOrder(boolean fineFirst) {
    Fix fine = new Fix(0, 0, 1000);
    Fix coarse = Fix.coarse(2000, 400);

    assertThat(fineFirst ? scan(fine, coarse) : scan(coarse, fine))
        .containsExactly(CellTally.key(cell(0), 0));
    assertThat(verdicts).isEqualTo(Map.of(Verdict.COUNTED, 1L, Verdict.DUPLICATE, 1L));
  }

  private static long cell(int east) {
    return GRID.cellAt(MIDDLE + east * UNITS_A_METRE, LATITUDE);
  }

  private static long moving(int east) {
    return CellTally.key(cell(east), PARAMETERS.motions().classify(2000, 9000));
  }

  private long doubtful(int east, int accuracy, int seconds) {
    return Doubt.key(
        GRID,
        HeldParcel.rank(PHONES[0]),
        cell(0),
        cell(east),
        accuracy,
        1000 * seconds,
        rules.carryMillis());
  }

  private static double east(long key) {
    Box box = GRID.box(GRID.regionOfCell(key >>> Motions.BITS, 1));
    return (GRID.longitude((box.west() + box.east()) / 2.0) * 1e7 - MIDDLE) / UNITS_A_METRE;
  }

  private List<Long> after(int epochs) {
    for (int i = 1; i < epochs; i++) {
      scan();
    }
    return scan();
  }

  /** Scans the next epoch, with these fixes of each phone, and gives a key for each that counts. */
  private List<Long> scan(Fix... fixes) {
    List<HeldParcel> parcels = new ArrayList<>();
    for (Fix fix : fixes) {
      Rows rows = new Rows(new byte[phones * Rows.BYTES]);
      for (int row = 0; row < phones; row++) {
        rows.set(
            row,
            PHONES[row],
            LATITUDE,
            MIDDLE + fix.east * UNITS_A_METRE,
            fix.word >>> Short.SIZE,
            (char) fix.word,
            fix.millis);
      }
      parcels.add(
          HeldParcel.keep(new Parcel(1, parcels.size(), SHARD, rows.bytes()), pool.arena()));
    }
    Geography geography =
        new Geography(
            rules,
            GRID,
            PARAMETERS.motions(),
            new PlaceIndex(PARAMETERS.epochs(), List.of()),
            new ExcludedGround(GRID, exclusions));
    ScanContext context =
        new ScanContext(
            new Terms(epoch++, rules, 1, Shedding.ALL, new int[0]), PARAMETERS.epochs(), geography);
    EpochScanner.Output output =
        new EpochScanner(pool)
            .scan(context, List.of(new EpochScanner.Input(SHARD, table, parcels)), true);
    table = output.shards().get(0).table();
    noteVerdicts(output.shards().get(0).outcomes());
    List<Long> keys = new ArrayList<>();
    for (byte[] tally : output.tallies().values()) {
      new CellTally(tally)
          .forEach(
              (cell, motion, users) ->
                  keys.addAll(Collections.nCopies(users, CellTally.key(cell, motion))));
    }
    return keys;
  }

  private void noteVerdicts(RowOutcomes outcomes) {
    BitSet everyTile = new BitSet();
    everyTile.set(0, GRID.tiles());
    long[] totals = new long[Verdict.values().length];
    outcomes.rule(everyTile, totals);
    Arrays.stream(Verdict.values()).forEach(each -> verdicts.put(each, totals[each.code()]));
    verdicts.values().removeIf(rows -> rows == 0);
  }
}
