package throng.proxy.coverage;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import java.util.List;
import java.util.Optional;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.client.wire.Rows;
import throng.model.Epochs;
import throng.proxy.decisions.Certificates;

/** What one source makes of its reports, by the feed library's rules and with no network. */
final class ModelFeed {
  private static final Epochs EPOCHS = ModelTables.PARAMETERS.epochs();

  final int source;
  final String certificate;
  final boolean library;

  private final ListMultimap<Long, Row> rows = MultimapBuilder.hashKeys().arrayListValues().build();
  private final Table<Long, Integer, Boolean> noticed = HashBasedTable.create();
  private final Multiset<Long> unnamed = HashMultiset.create();
  private long closedIn = Long.MAX_VALUE;
  private long diedIn = Long.MAX_VALUE;

  /** A report, or a notice of one. */
  record Row(int phone, long timeMillis, int rowTime, int ageMillis) {}

  ModelFeed(int run, String certificate, boolean library) {
    source = library ? run : Certificates.number(certificate);
    this.certificate = certificate;
    this.library = library;
  }

  void offer(long now, int phone, long timeMillis) {
    long open = EPOCHS.at(now - ModelTables.PARAMETERS.graceMillis());
    long epoch = Math.max(open, EPOCHS.at(timeMillis));
    long start = EPOCHS.startMillis(epoch);
    if (timeMillis >= ModelTables.oldest(epoch)) {
      rows.put(epoch, new Row(phone, timeMillis, (int) (timeMillis - start), 0));
    } else if (now - timeMillis > ModelTables.CARRY_MILLIS + Rows.NOTICE_MILLIS) {
      unnamed.add(EPOCHS.at(now));
    } else if (noticed.put(epoch, phone, true) == null) {
      long refused = Math.min(now, EPOCHS.endMillis(epoch) - 1);
      int rowTime = Rows.NOTICE + (int) (refused - start);
      rows.put(epoch, new Row(phone, timeMillis, rowTime, (int) (refused - timeMillis)));
    }
  }

  void close(long now) {
    closedIn = rows.keySet().stream().reduce(EPOCHS.at(now) - 1, Math::max);
  }

  void crash(long now) {
    diedIn = EPOCHS.at(now);
  }

  List<Row> rows(long epoch) {
    return rows.get(epoch);
  }

  int unnamed(long epoch) {
    return unnamed.count(epoch);
  }

  /** A feed says that it has closed only once its last epoch is published. */
  Optional<Progress> progress(long epoch, long proxiesUpSince) {
    if (!library || Math.min(diedIn, closedIn) < proxiesUpSince) {
      return Optional.empty();
    }
    List<Due> due = List.of(new Due(epoch, rows(epoch).size()));
    return Optional.of(
        new Progress(
            feed(),
            epoch,
            Math.min(epoch + 1, diedIn),
            closedIn < epoch,
            new Origin("s" + source, String.valueOf(certificate), 0, false, true),
            due,
            List.of()));
  }

  long feed() {
    return (long) source << Integer.SIZE;
  }
}
