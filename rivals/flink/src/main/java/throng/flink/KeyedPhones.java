package throng.flink;

import static java.util.Objects.requireNonNull;
import static throng.flink.TallyRule.EPOCHS;
import static throng.flink.TallyRule.NO_KEY;

import java.nio.ByteBuffer;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/** Each phone's newest report in Flink's own keyed state, with one lazy timer to end it. */
final class KeyedPhones extends KeyedProcessFunction<Long, long[], Long> {
  /**
   * A report's fields. The state has the first two. Flink writes an array faster than an object.
   */
  private static final int TIME = 0;

  private static final int KEY = 1;
  static final int PHONE = 2;

  private transient @Nullable ValueState<long[]> newest;

  /** Splits a record into its reports. */
  static final class Reports implements FlatMapFunction<TallyJob.Rows, long[]> {
    private final long[] report = new long[3];

    @Override
    public void flatMap(TallyJob.Rows record, Collector<long[]> reports) {
      ByteBuffer rows = ByteBuffer.wrap(record.bytes);
      for (int at = 0; at < rows.limit(); at += TallyRule.ROW_BYTES) {
        report[TIME] = TallyRule.time(rows, at);
        report[KEY] = TallyRule.key(rows, at);
        report[PHONE] = TallyRule.phone(rows, at);
        reports.collect(report);
      }
    }
  }

  @Override
  public void open(OpenContext context) {
    newest = getRuntimeContext().getState(new ValueStateDescriptor<>("newest", long[].class));
  }

  @Override
  public void processElement(long[] report, Context context, Collector<Long> changes)
      throws Exception {
    long epoch = EPOCHS.at(context.timestamp());
    long[] held = requireNonNull(newest).value();
    if (held == null) {
      newest.update(new long[] {report[TIME], report[KEY]});
      context.timerService().registerEventTimeTimer(endOf(report));
      Changes.move(NO_KEY, report[KEY], epoch, changes);
    } else if (report[TIME] > held[TIME]) {
      long ranOut = TallyRule.runsOutIn(held[TIME]);
      if (ranOut < epoch) {
        // Its timer still waits for a slower partition.
        Changes.move(held[KEY], NO_KEY, ranOut, changes);
        held[KEY] = NO_KEY;
      }
      Changes.move(held[KEY], report[KEY], epoch, changes);
      // The heap backend hands out the state itself, or a copy while a snapshot reads it.
      held[TIME] = report[TIME];
      held[KEY] = report[KEY];
    }
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Long> changes) throws Exception {
    long[] held = requireNonNull(newest).value();
    if (endOf(held) > time) {
      context.timerService().registerEventTimeTimer(endOf(held));
    } else {
      Changes.move(held[KEY], NO_KEY, TallyRule.runsOutIn(held[TIME]), changes);
      newest.clear();
    }
  }

  private static long endOf(long[] report) {
    return EPOCHS.endMillis(TallyRule.runsOutIn(report[TIME])) - 1;
  }
}
