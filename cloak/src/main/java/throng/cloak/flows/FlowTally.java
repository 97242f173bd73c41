package throng.cloak.flows;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.ZoneTree;

/**
 * The exact legs of one part of a period, by table, pair and bin of duration. It names no phone,
 * but has no noise, so it never leaves the proxies. Tallies of different shards add up.
 */
public final class FlowTally {
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  /** Takes a number's legs by bin. The array is used again. */
  @FunctionalInterface
  interface Visitor {
    void visit(FlowLevel level, long pair, int[] byBin);
  }

  /** An empty tally for each {@linkplain FlowPairs#part part}. */
  public static List<FlowTally> parts() {
    return Stream.generate(FlowTally::new).limit(FlowPairs.PARTS).toList();
  }

  /**
   * Each part of some shards, {@linkplain #encode encoded}. A tally takes up to 32 bytes a leg,
   * twice what the logs do. So only one shard's are held at a time, and then one part's.
   *
   * @param count adds a shard's legs to some {@link #parts}
   */
  public static <S> List<byte[]> encodeAll(List<S> shards, BiConsumer<S, List<FlowTally>> count) {
    List<List<byte[]>> byShard = new ArrayList<>();
    for (S shard : shards) {
      List<FlowTally> parts = parts();
      count.accept(shard, parts);
      byShard.add(parts.stream().map(FlowTally::encode).toList());
    }
    List<byte[]> sums = new ArrayList<>();
    for (int part = 0; part < FlowPairs.PARTS; part++) {
      FlowTally sum = new FlowTally();
      for (List<byte[]> parts : byShard) {
        sum.add(parts.get(part));
      }
      sums.add(sum.encode());
    }
    return sums;
  }

  /** Adds a leg of a period, which its phone's {@link Ration} has allowed. */
  public static void count(List<FlowTally> parts, FlowPeriod period, ZoneTree zones, Leg leg) {
    for (FlowLevel level : period.levels()) {
      if (leg.kind().isCountedAt(level)) {
        long pair = zones.pairAt(level, leg.pair());
        int bin = leg.kind().hasMedianAt(level) ? DurationBins.of(leg.seconds()) : 0;
        long key = FlowRow.key(level, pair) << DurationBins.BITS | bin;
        parts.get(FlowPairs.part(pair)).counts.addTo(key, 1);
      }
    }
  }

  public byte[] encode() {
    Output out = new Output();
    long last = 0;
    for (long key : keys()) {
      out.unsigned(key - last).unsigned(counts.get(key));
      last = key;
    }
    return out.toByteArray();
  }

  /** Adds what another tally of the same part {@linkplain #encode encoded}. */
  public void add(byte[] other) {
    long key = 0;
    for (Input in = new Input(other); in.remaining() > 0; ) {
      key += in.unsigned();
      if (!FlowRow.isKey(key >>> DurationBins.BITS)) {
        throw FormatException.corrupt("a tally of flows has a row of no table");
      }
      counts.addTo(key, in.count());
    }
  }

  /** In the order of the rows' keys. */
  void forEach(Visitor visitor) {
    long[] keys = keys();
    int[] byBin = new int[DurationBins.COUNT];
    for (int i = 0; i < keys.length; i++) {
      long number = keys[i] >>> DurationBins.BITS;
      byBin[(int) keys[i] & (DurationBins.COUNT - 1)] = counts.get(keys[i]);
      if (i + 1 == keys.length || keys[i + 1] >>> DurationBins.BITS != number) {
        visitor.visit(FlowRow.levelOf(number), FlowRow.pairOf(number), byBin);
        Arrays.fill(byBin, 0);
      }
    }
  }

  private long[] keys() {
    long[] keys = counts.keySet().toLongArray();
    Arrays.sort(keys);
    return keys;
  }
}
