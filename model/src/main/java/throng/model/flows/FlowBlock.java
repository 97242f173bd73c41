package throng.model.flows;

import java.util.ArrayList;
import java.util.List;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Partitions;

/**
 * One {@linkplain FlowPairs#part part} of a period's tables. It is stored among the blocks of the
 * epoch that released it.
 *
 * <pre>
 * epoch | partition | the period's first slot | its slots | k | holdback | partial shards | rows
 * each row: its key, less the last one's | its number, less 2k
 *   | its median, plus 1 | its 90th percentile, plus 1 (each only if its kind and level have one)
 * </pre>
 *
 * @param partialShards how many shards are left out, or were not followed through all the period
 * @param rows by rising key
 */
public record FlowBlock(
    long epoch,
    FlowPeriod period,
    int part,
    FlowRules rules,
    int partialShards,
    List<FlowRow> rows) {
  public static final Format FORMAT = new Format("block of flows", "THFB", 1);

  /** Throws a {@link FormatException} if a row is one that may not be released. */
  public FlowBlock {
    rows = List.copyOf(rows);
    require(part >= 0 && part < FlowPairs.PARTS && rules.k() > 0, "no such part, or no k");
    require(period.fromSlot() < period.untilSlot(), "an empty period");
    long last = -1;
    for (FlowRow row : rows) {
      LegKind kind = LegKind.of(row.pair());
      require(row.key() > last, "rows that are out of order");
      require(
          FlowRow.isKey(row.key())
              && period.levels().contains(row.level())
              && FlowPairs.part(row.pair()) == part,
          "a row of another table or part");
      require(row.stored() >= rules.leastStored(), "a number that does not prove k phones");
      require(
          isBin(row.median(), kind.hasMedianAt(row.level()))
              && isBin(row.ninetiethPercentile(), kind.hasNinetiethPercentile()),
          "a time that its row can't have");
      last = row.key();
    }
  }

  /**
   * With k doubled until at most so many rows are left, so that no epoch grows too large for the
   * ledger. That goes by the released numbers alone.
   */
  public FlowBlock withAtMost(int most) {
    FlowBlock block = this;
    while (block.rows.size() > most) {
      FlowRules raised = new FlowRules(2 * block.rules.k(), rules.holdback());
      List<FlowRow> left =
          rows.stream().filter(row -> row.stored() >= raised.leastStored()).toList();
      block = new FlowBlock(epoch, period, part, raised, partialShards, left);
    }
    return block;
  }

  public FlowBlock inEpoch(long other) {
    return new FlowBlock(other, period, part, rules, partialShards, rows);
  }

  public int partition() {
    return Partitions.FIRST_OF_FLOWS + (period.daily() ? FlowPairs.PARTS : 0) + part;
  }

  public byte[] encode() {
    Output out = new Output().signed(epoch).unsigned(partition());
    out.signed(period.fromSlot()).unsigned(period.untilSlot() - period.fromSlot());
    out.unsigned(rules.k()).decimal(rules.holdback()).unsigned(partialShards).unsigned(rows.size());
    long last = 0;
    for (FlowRow row : rows) {
      LegKind kind = LegKind.of(row.pair());
      out.unsigned(row.key() - last).unsigned(row.stored() - rules.leastStored());
      if (kind.hasMedianAt(row.level())) {
        out.unsigned(row.median() + 1);
      }
      if (kind.hasNinetiethPercentile()) {
        out.unsigned(row.ninetiethPercentile() + 1);
      }
      last = row.key();
    }
    return FORMAT.wrap(out.toByteArray());
  }

  public static FlowBlock decode(byte[] bytes) {
    return FORMAT.read(bytes, FlowBlock::read);
  }

  private static FlowBlock read(Input in) {
    long epoch = in.signed();
    int index = in.upTo(Partitions.FLOWS_END - 1) - Partitions.FIRST_OF_FLOWS;
    long from = in.signed();
    require(index >= 0 && Epochs.isTime(epoch) && Epochs.isTime(from), "no such part or time");
    FlowPeriod period = new FlowPeriod(from, from + in.count(), index >= FlowPairs.PARTS);
    FlowRules rules = new FlowRules(in.upTo(Parameters.MAX_K), in.decimal());
    require(rules.holdback() >= 0 && Double.isFinite(rules.holdback()), "no holdback");
    int partialShards = in.count();
    List<FlowRow> rows = new ArrayList<>();
    long key = 0;
    for (int left = in.length(); left > 0; left--) {
      key += in.unsigned();
      require(FlowRow.isKey(key), "a row of no table");
      FlowLevel level = FlowRow.levelOf(key);
      LegKind kind = LegKind.of(FlowRow.pairOf(key));
      int stored = rules.leastStored() + in.upTo(Integer.MAX_VALUE - rules.leastStored());
      int median = readBin(in, kind.hasMedianAt(level));
      int high = readBin(in, kind.hasNinetiethPercentile());
      rows.add(new FlowRow(level, FlowRow.pairOf(key), stored, median, high));
    }
    return new FlowBlock(epoch, period, index % FlowPairs.PARTS, rules, partialShards, rows);
  }

  private static int readBin(Input in, boolean stored) {
    return stored ? in.upTo(DurationBins.COUNT) - 1 : DurationBins.NONE;
  }

  private static boolean isBin(int bin, boolean allowed) {
    return bin == DurationBins.NONE || (allowed && bin >= 0 && bin < DurationBins.COUNT);
  }

  private static void require(boolean condition, String fault) {
    if (!condition) {
      throw FormatException.corrupt("a block of flows has " + fault);
    }
  }
}
