package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.phones.RandomEpochs.SHARDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.client.Verdict;
import throng.proxy.flows.ShardFlows;
import throng.proxy.flows.ShardLegs;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.places.PlaceTally;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;

/**
 * Holds the product's tables, which settle only the phones that are due, to {@link PlainTable}s,
 * which settle them all. Two holders take each epoch in their own ways: ahead of the close or not,
 * as tallier or standby, with attempts that lose, and from each other's copies. A third follows
 * their journals, and now and then takes over.
 */
class SameBytesTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final BufferPool pool = new BufferPool(new MemoryAccount(1L << 40), Runnable::run);
  private final EpochScanner scanner = new EpochScanner(pool);
  private final List<PlainTable> reference =
      IntStream.range(0, SHARDS).mapToObj(PlainTable::new).toList();
  private final PlainCounts[] counts = new PlainCounts[SHARDS];
  private final RowOutcomes[] outcomes = new RowOutcomes[SHARDS];
  private final PhoneTable[][] holders = new PhoneTable[3][SHARDS];
  private final Journal[] journals = new Journal[SHARDS];

  /** By shard, the holder whose journal is followed. */
  private final int[] talliers = new int[SHARDS];

  /** One epoch in so many ends a rest, or changes its tallier. */
  private int restless;

  /** Of early passes that are cut short. */
  private final Random stops = new Random(1);

  /** Of scans that run out of room. */
  private final Random squeezes = new Random(2);

  private Random random;
  private RandomEpochs epochs;

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, Long.getLong("seeds", 60)) : LongStream.of(seed);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void talliesCountsAndVerdictsAreThoseOfPlainMaps(long seed) {
    random = new Random(HashCommon.murmurHash3(seed));
    boolean large = seed % 30 == 0;
    epochs =
        new RandomEpochs(random, large ? 20_000 : 1 + random.nextInt(seed % 3 == 1 ? 60 : 600));
    if (seed % 2 == 1) {
      epochs.turnFlowsOn();
    }
    restless = List.of(4, 30, 2000).get(random.nextInt(3));
    List<List<List<Integer>>> tasks = new ArrayList<>(List.of(tasks(), tasks()));
    for (int left = large ? 25 : seed % 3 == 1 ? 1100 : 120; left > 0; left--) {
      ScanContext context = epochs.next();
      List<List<HeldParcel>> parcels =
          IntStream.range(0, SHARDS).mapToObj(epochs::parcels).toList();
      Arrays.setAll(counts, shard -> new PlainCounts(context));
      Arrays.setAll(
          outcomes, shard -> reference.get(shard).scan(context, parcels.get(shard), counts[shard]));
      for (int holder = 0; holder < tasks.size(); holder++) {
        if (random.nextInt(10) == 0) {
          tasks.set(holder, tasks());
        }
        for (List<Integer> task : tasks.get(holder)) {
          take(holder, task, context, parcels);
        }
      }
      IntStream.range(0, SHARDS).forEach(shard -> rest(shard, context, parcels));
      assertAlike(table -> table.keptLegs().map(ShardLegs::bytes));
    }
    assertAlike(SameBytesTest::stays);
    Arrays.stream(holders).flatMap(Arrays::stream).forEach(PhoneTable::free);
    assertThat(pool.usedBytes()).isZero();
  }

  private void assertAlike(Function<PhoneTable, Object> of) {
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(of.apply(holders[0][shard]))
          .isEqualTo(of.apply(holders[1][shard]))
          .isEqualTo(of.apply(holders[2][shard]));
    }
  }

  /** The pairs of a stay and a pause, which end an image's flows, in any order. */
  private static Multiset<List<Long>> stays(PhoneTable table) {
    TableImage image = table.image();
    PrimitiveIterator.OfLong in = image.flows().stream().flatMapToLong(Arrays::stream).iterator();
    image.free();
    Multiset<List<Long>> stays = HashMultiset.create();
    if (in.hasNext()) {
      ShardFlows.read(in, new BufferPool(Runnable::run));
      for (long left = in.nextLong(); left > 0; left--) {
        stays.add(List.of(in.nextLong(), in.nextLong()));
      }
    }
    stays.setCount(List.of(0L, 0L), 0);
    return stays;
  }

  private List<List<Integer>> tasks() {
    List<Integer> shards = new ArrayList<>(IntStream.range(0, SHARDS).boxed().toList());
    Collections.shuffle(shards, random);
    return Lists.partition(shards, 1 + random.nextInt(SHARDS));
  }

  private void take(
      int holder, List<Integer> task, ScanContext context, List<List<HeldParcel>> parcels) {
    PhoneTable[] tables = holders[holder];
    if (holder == 1 && tables[task.get(0)] == null) {
      task.forEach(shard -> tables[shard] = scanner.emptyTable());
    }
    if (task.stream().allMatch(shard -> tables[shard] != null)) {
      workAhead(tables, task, parcels);
      if (holder == 0 && random.nextInt(200) == 0) {
        holders[1][task.get(0)].free();
        holders[1][task.get(0)] = tables[task.get(0)].image().toTable(pool);
      }
    }
    perhapsLose(tables, task, context);
    perhapsRunOutOfRoom(inputs(tables, task, parcels::get), context);
    boolean tally = holder == 0 || random.nextInt(3) > 0;
    EpochScanner.Output found = scanner.scan(context, inputs(tables, task, parcels::get), tally);
    perhapsLose(tables, task, context);

    for (int i = 0; i < task.size(); i++) {
      EpochScanner.Scanned shard = found.shards().get(i);
      boolean journaled = holder == talliers[task.get(i)] && random.nextInt(restless) > 0;
      int number = task.get(i);
      EpochScanner.Kept kept =
          scanner.keep(List.of(shard), index -> journaled, dense()).shards().get(0);
      kept.journal().ifPresent(journal -> journals[number] = journal);
      replace(tables, number, shard);
    }
    if (tally) {
      assertThat(Maps.transformValues(found.tallies(), ByteBuffer::wrap))
          .isEqualTo(Maps.transformValues(tallies(context, task), ByteBuffer::wrap));
      assertThat(tree(found.counts()))
          .isEqualTo(
              tree(ScanCounts.sum(task.stream().map(shard -> counts[shard].counts()).toList())));
    }
  }

  private void rest(int shard, ScanContext context, List<List<HeldParcel>> parcels) {
    Journal journal = journals[shard];
    journals[shard] = null;
    PhoneTable[] tables = holders[2];
    List<Integer> task = List.of(shard);
    if (journal == null || tables[shard] == null || random.nextInt(restless) == 0) {
      take(2, task, context, parcels);
    } else {
      if (random.nextInt(4 * restless) == 0) {
        PhoneTable copy = tables[shard].image().toTable(pool);
        boolean lent = random.nextBoolean();
        (lent ? holders[1] : tables)[shard].free();
        (lent ? holders[1] : tables)[shard] = lent ? catchUp(copy, shard, context, parcels) : copy;
      }
      if (random.nextInt(restless) < 4) {
        perhapsLose(tables, task, context);
      }
      EpochScanner.Input input = inputs(tables, task, parcels::get).get(0);
      replace(tables, shard, scanner.follow(context, input, journal).shard());
    }
    if (journal != null) {
      journal.free();
    }
    talliers[shard] ^= random.nextInt(Math.min(100, restless)) == 0 ? 1 : 0;
  }

  private PhoneTable catchUp(
      PhoneTable copy, int shard, ScanContext context, List<List<HeldParcel>> parcels) {
    EpochScanner.Input input = new EpochScanner.Input(shard, copy, parcels.get(shard));
    PhoneTable next = scanner.scan(context, List.of(input), false).shards().get(0).table();
    next.keep();
    copy.free();
    return next;
  }

  private void replace(PhoneTable[] tables, int shard, EpochScanner.Scanned made) {
    assertThat(made.vague()).isEqualTo(counts[shard].vague());
    assertThat(made.table().size()).isEqualTo(reference.get(shard).size());
    assertThat(verdicts(made.outcomes())).isEqualTo(verdicts(outcomes[shard]));
    if (tables[shard] != null) {
      tables[shard].free();
    }
    tables[shard] = made.table();
  }

  private void workAhead(PhoneTable[] tables, List<Integer> task, List<List<HeldParcel>> parcels) {
    for (double share : random.doubles(random.nextInt(4)).sorted().toArray()) {
      IntFunction<List<HeldParcel>> soFar =
          random.nextInt(30) == 0
              ? epochs::parcels
              : shard ->
                  Lists.reverse(parcels.get(shard))
                      .subList(0, (int) (share * parcels.get(shard).size()));
      ScanContext guess = random.nextInt(30) == 0 ? epochs.otherTerms() : epochs.earlierTerms();
      scanner.prepare(
          guess,
          inputs(tables, task, soFar),
          0,
          random.nextInt(3) == 0,
          () -> stops.nextInt(8) == 0);
    }
  }

  private void perhapsLose(PhoneTable[] tables, List<Integer> task, ScanContext context) {
    if (random.nextInt(30) == 0) {
      ScanContext terms = random.nextBoolean() ? context : epochs.otherTerms();
      scanner
          .scan(terms, inputs(tables, task, epochs::parcels), true)
          .shards()
          .forEach(shard -> shard.table().free());
    }
  }

  /** Leaves so little room that a scan stops at any of its steps. */
  private void perhapsRunOutOfRoom(List<EpochScanner.Input> inputs, ScanContext context) {
    if (squeezes.nextInt(5) > 0) {
      return;
    }
    boolean early = squeezes.nextBoolean() && inputs.stream().allMatch(each -> each.base() != null);
    long phones =
        1 + inputs.stream().mapToLong(each -> reference.get(each.shard()).size()).max().orElse(0);
    long room = squeezes.nextLong(phones << squeezes.nextInt(4, 9));
    MemoryAccount account = pool.account();
    long taken = 0;
    for (long step = 1L << 40; step > 0; step /= 2) {
      taken += account.fits(early ? Claim.EARLY_SCAN : Claim.TALLY, room + taken + step) ? step : 0;
    }
    account.add(Use.COPIES, taken);
    if (early) {
      scanner.prepare(context, inputs, 0, true);
    } else {
      scanner.scan(context, inputs, true).shards().forEach(shard -> shard.table().free());
    }
    account.add(Use.COPIES, -taken);
  }

  private static List<EpochScanner.Input> inputs(
      PhoneTable[] tables, List<Integer> task, IntFunction<List<HeldParcel>> parcels) {
    return task.stream()
        .map(shard -> new EpochScanner.Input(shard, tables[shard], parcels.apply(shard)))
        .toList();
  }

  private Map<Integer, byte[]> tallies(ScanContext context, List<Integer> task) {
    Map<Integer, byte[]> tallies = new HashMap<>();
    PlainCounts.cells(context, task.stream().map(shard -> counts[shard]).toList())
        .forEach((partition, cells) -> tallies.put(partition, cells.bytes()));
    PlaceTally places =
        PlaceTally.sum(task.stream().map(shard -> reference.get(shard).visits().tally()).toList());
    for (int partition : context.geography().places().partitions(context.epoch())) {
      tallies.put(partition, places.partition(partition).encode());
    }
    return tallies;
  }

  /** Every other tile is dense, so a verdict shows its row's tile. */
  private static BitSet dense() {
    return BitSet.valueOf(LongStream.generate(() -> 0x5555555555555555L).limit(8).toArray());
  }

  private static Object verdicts(RowOutcomes outcomes) {
    return JSON.valueToTree(outcomes.rule(dense(), new long[Verdict.values().length]));
  }

  /** As a tree, since records compare their arrays by identity. */
  private static Object tree(ScanCounts counts) {
    ObjectNode tree = JSON.valueToTree(counts);
    return tree.set(
        "senders", JSON.valueToTree(Maps.uniqueIndex(counts.senders(), SenderCount::sender)));
  }
}
