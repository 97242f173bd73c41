package throng.proxy.warming;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import throng.client.Verdict;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.Journal;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceIndex;
import throng.proxy.sealing.CellCloak;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * Takes one shard of {@link MadeUpPhones} through the epochs of a cold start, on a tallier and a
 * resting standby. Compiled code is thrown away when it first meets a branch that it has not seen,
 * so these have all the usual ones.
 */
final class Drill {
  static final long START_MILLIS = 1_800_000_000_000L;

  /** The share of each epoch of a round, and then of all its others. */
  private static final int[] SHARES = {6000, 5000, 7000, 9000, Shedding.ALL};

  private static final int EPOCHS_A_ROUND = 14;
  private static final int CARRIED_EPOCHS = 3;
  private static final int PASSES = 4;
  private static final int EPOCHS_A_TAKEOVER = 7;
  private static final int EPOCHS_A_CLOAK = 4;

  private final Parameters parameters;
  private final Rules rules;
  private final Geography geography;
  private final MadeUpPhones phones;
  private final BufferPool pool = new BufferPool(Runnable::run);
  private final EpochScanner scanner = new EpochScanner(pool);
  private final BitSet dense = new BitSet();
  private long epoch;

  Drill(Parameters parameters) {
    this.parameters = parameters;
    rules = parameters.initialRules();
    phones = new MadeUpPhones(rules.bounds(), (int) parameters.epochMillis());
    geography =
        new Geography(
            rules,
            parameters.grid(rules),
            parameters.motions(),
            new PlaceIndex(parameters.epochs(), phones.places()));
    dense.set(0, geography.grid().tiles() / 2);
    epoch = parameters.epochs().at(START_MILLIS);
  }

  /** Runs one round from an empty table, and gives how many rows got each verdict, by its code. */
  long[] run() {
    long[] verdicts = new long[Verdict.values().length];
    PhoneTable tallier = scanner.emptyTable();
    PhoneTable standby = scanner.emptyTable();
    for (int turn = 0; turn < EPOCHS_A_ROUND; turn++) {
      BufferPool.Arena arena = pool.arena();
      List<HeldParcel> parcels = phones.parcels(++epoch, arena);
      EpochScanner.Kept kept = scan(tallier, turn, parcels);
      kept.shard().outcomes().rule(dense, verdicts);
      PhoneTable next = standBy(standby, turn, parcels, kept.journal());
      tallier.free();
      standby.free();
      tallier = kept.shard().table();
      standby = next;
      arena.release();
    }
    tallier.free();
    standby.free();
    return verdicts;
  }

  private PhoneTable standBy(
      PhoneTable base, int turn, List<HeldParcel> parcels, Optional<Journal> journal) {
    EpochScanner.Input input = new EpochScanner.Input(0, base, parcels);
    EpochScanner.Scanned made =
        journal.isEmpty() || (turn + 1) % EPOCHS_A_TAKEOVER == 0
            ? scanner.scan(context(turn), List.of(input), true).shards().get(0)
            : scanner.follow(context(turn), input, journal.get()).shard();
    made.table().keep();
    journal.ifPresent(Journal::free);
    return made.table();
  }

  private EpochScanner.Kept scan(PhoneTable base, int turn, List<HeldParcel> parcels) {
    // A first epoch's share falls after its early scans have begun.
    ScanContext guess = turn == 0 ? context(Shedding.ALL, Shedding.ALL) : context(turn);
    for (int pass = 1; pass <= PASSES; pass++) {
      List<HeldParcel> some = parcels.subList(0, parcels.size() * pass / (PASSES + 1));
      scanner.prepare(guess, List.of(new EpochScanner.Input(0, base, some)), 0, pass == PASSES);
    }
    EpochScanner.Output output =
        scanner.scan(context(turn), List.of(new EpochScanner.Input(0, base, parcels)), true);
    if (turn % EPOCHS_A_CLOAK == 0) {
      cloak(output);
    }
    return scanner.keep(output.shards(), shard -> true, dense).shards().get(0);
  }

  private ScanContext context(int turn) {
    int least =
        IntStream.rangeClosed(turn - CARRIED_EPOCHS, turn).map(Drill::share).min().orElseThrow();
    return context(share(turn), least);
  }

  private static int share(int turn) {
    return turn < 0 || turn >= SHARES.length ? Shedding.ALL : SHARES[turn];
  }

  private ScanContext context(int share, int least) {
    Terms terms =
        new Terms(epoch, rules, 1, share, new int[0], false, false, least, Doubts.NONE, 0);
    return new ScanContext(terms, parameters.epochs(), geography);
  }

  /** As if three talliers had the same phones, so that some tiles are crowded. */
  private void cloak(EpochScanner.Output output) {
    Holdback holdback = new Holdback(new byte[1], rules.holdback());
    CellCloak cells = new CellCloak(parameters, rules, geography.grid(), holdback, epoch);
    cells.reply(
        output.tallies().entrySet().stream()
            .filter(tally -> !Partitions.holdsPlaces(tally.getKey()))
            .map(
                tally ->
                    cells.cloak(
                        tally.getKey(),
                        Collections.nCopies(3, new CellTally(tally.getValue())),
                        false))
            .toList());
  }
}
