package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import throng.client.Verdict;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Rules;

/** Recordings, and a cluster to replay them into. */
abstract class Recordings {
  static final Parameters PARAMETERS = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
  static final long NOW = 179_916_840;
  static final long MINUTE = 6;
  static final long HOUR = 360;
  static final long DAY = 24 * HOUR;
  static final int ROOMY = 100_000;
  static final Survey.Stated END_NAMED = new Survey.Stated(false, true);

  /** Stands for the cluster: it takes a row for its current epoch or the next. */
  static final class Cluster implements Replay.Target {
    final Map<Long, Verdict> refused = new HashMap<>();
    final List<Long> visited = new ArrayList<>();
    final Map<Long, Integer> phones = new HashMap<>();
    final Survey survey;
    final Replay replay;
    final Losses losses = new Losses(1);
    final Totals totals = new Totals();
    TimeInDoubt doubt;
    long longerCarryFrom = Long.MAX_VALUE;
    long clock;
    long rows;
    long taken;

    Cluster(long clock, int capacity) {
      this(clock, capacity, new Survey.Stated(false, false));
    }

    Cluster(long clock, int capacity, Survey.Stated stated) {
      this.clock = clock;
      survey = new Survey(PARAMETERS, rules(), stated, NOW * 10_000);
      replay = new Replay(PARAMETERS.epochs(), this::rules, clock, survey, capacity, this);
    }

    private Rules rules() {
      return (clock < longerCarryFrom ? PARAMETERS : PARAMETERS.withCarry(120_000)).initialRules();
    }

    /** An epoch's first row is of phone 1, its second of phone 2, and so on. */
    Cluster add(List<Long> epochs) {
      epochs.forEach(epoch -> add(phones.merge(epoch, 1, Integer::sum), epoch));
      return this;
    }

    void add(long phone, long epoch) {
      replay.add(new Row(++rows, phone, epoch * 10_000, true, 45, 10, 0, 0));
    }

    void addUnplaced(long phone, long epoch, double latitude) {
      replay.add(new Row(++rows, phone, epoch * 10_000, false, latitude, 45, 0, 0));
    }

    Cluster replay(List<Long> epochs) {
      doubt = catchThrowableOfType(TimeInDoubt.class, add(epochs).replay::finish);
      assertThat(taken + refused.size()).as("rows accounted for").isEqualTo(rows);
      return this;
    }

    /** Ends the input, and tells whether {@code feed} would exit with 1. */
    boolean fails() {
      replay(List.of());
      return doubt != null || catchIOException(() -> losses.check(totals)) != null;
    }

    @Override
    public void advanceTo(long epoch) {
      assertThat(epoch).isGreaterThanOrEqualTo(clock);
      clock = epoch;
      visited.add(epoch);
    }

    @Override
    public void send(Row row) {
      long epoch = row.timeMillis() / 10_000;
      assertThat(epoch).isLessThanOrEqualTo(clock + 1);
      if (epoch < clock) {
        refuse(row, Verdict.LATE);
      } else {
        taken++;
        totals.add(Verdict.COUNTED);
      }
    }

    @Override
    public void stopped(TimeInDoubt why) {}

    @Override
    public void refuseStray(Row row, Verdict verdict) {
      assertThat(refused.put(row.number(), verdict)).isNull();
      totals.add(verdict);
      losses.noteUnwanted();
    }

    @Override
    public void refuse(Row row, Verdict verdict) {
      assertThat(refused.put(row.number(), verdict)).isNull();
      totals.add(verdict);
      losses.noteRefused(row, verdict);
    }
  }

  static List<Long> recording(long first, int epochs, int rowsEach) {
    List<Long> rows = new ArrayList<>();
    LongStream.range(first, first + epochs)
        .forEach(epoch -> rows.addAll(Collections.nCopies(rowsEach, epoch)));
    return rows;
  }
}
