package throng.checker;

import com.google.common.math.IntMath;
import java.io.Closeable;
import java.io.IOException;
import java.math.RoundingMode;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Log;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.Reports;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.TimeInterval;
import throng.checker.load.FeedReportSender;
import throng.checker.load.JsonReportSender;
import throng.checker.load.PartnerLoad;
import throng.checker.load.PhoneLoad;
import throng.checker.load.Questions;
import throng.checker.load.ReportSender;
import throng.checker.promise.CountCheck;
import throng.checker.promise.CoverageCheck;
import throng.checker.promise.Findings;
import throng.checker.promise.LeakCheck;
import throng.checker.promise.Promise;
import throng.checker.promise.ReportCheck;
import throng.checker.promise.RouteCheck;
import throng.checker.promise.ServiceCheck;
import throng.checker.scan.StoredObjects;
import throng.city.City;
import throng.city.Simulation;
import throng.cluster.admin.AdminClient;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.Addresses;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Uses a running cluster as phones and a partner do, writes down all that they see, and checks it
 * against what storage holds. It neither knows nor causes the faults.
 */
final class CheckedWorkload implements Closeable {
  private static final int PHONES_PER_FEED = 1_000_000;

  /** The unruly feed carries this share of the others' phones again, and as many of its own. */
  private static final int UNRULY_ONE_IN = 100;

  /** As many again, from the other end and up to this number, are sent a second time as JSON. */
  private static final int MAX_JSON_PHONES = 1_000;

  /** Epochs that are sent before anything is demanded, while the JVMs warm up. */
  private static final int WARM_UP_EPOCHS = 2;

  private static final long TIME_TO_START_MILLIS = 120_000;
  private static final long POLL_MILLIS = 100;

  private final LoadPlan plan;
  private final OldHours oldHours;
  private final AdminClient admin;
  private final Parameters parameters;
  private final Epochs epochs;
  private final RunClock clock;
  private final Findings findings;
  private final Reports reports;
  private final Log<Exchange> exchanges;
  private final List<PhoneLoad> feeds = new ArrayList<>();
  private final List<long[]> hashes = new ArrayList<>();
  private final Catalog catalog;
  private final PartnerLoad partnerLoad;
  private final NavigableMap<Long, StoredEpoch> stored = new TreeMap<>();
  private long firstEpoch;
  private long askingSinceMillis;

  /** Where a cluster's users find it. */
  record Access(
      AdminClient admin, Path feed, Path unrulyFeed, Function<URI, GatewayClient> partners) {}

  CheckedWorkload(
      LoadPlan plan,
      Access access,
      OldHours oldHours,
      Path folder,
      RunClock clock,
      Findings findings)
      throws IOException {
    this.plan = plan;
    this.oldHours = oldHours;
    this.clock = clock;
    this.findings = findings;
    admin = access.admin();
    parameters = admin.parameters();
    epochs = parameters.epochs();
    catalog = admin.catalog();
    reports = new Reports(folder.resolve("reports"), epochs);
    exchanges = new Log<>(folder.resolve("answers.jsonl"), Exchange.class);
    Simulation city = simulation(plan.seed(), plan.phones());
    for (int i = 0; i < IntMath.divide(plan.phones(), PHONES_PER_FEED, RoundingMode.UP); i++) {
      int first = i * PHONES_PER_FEED;
      int phones = Math.min(PHONES_PER_FEED, plan.phones() - first);
      FeedSpec lane = new FeedSpec("feed-" + (i + 1), first, phones, false);
      carry(lane, listener -> new FeedReportSender(access.feed(), lane, hashes, listener), city);
    }
    int twice = IntMath.divide(plan.phones(), UNRULY_ONE_IN, RoundingMode.UP);
    FeedSpec unruly = new FeedSpec("unruly-feed", plan.phones() - twice, 2 * twice, true);
    Simulation elsewhere = simulation(~plan.seed(), unruly.endPhone());
    carry(
        unruly,
        listener -> new FeedReportSender(access.unrulyFeed(), unruly, hashes, listener),
        elsewhere);
    FeedSpec json =
        new FeedSpec("json", 0, Math.min(MAX_JSON_PHONES, plan.phones() / UNRULY_ONE_IN), true);
    List<Node> proxies = catalog.nodes(Role.PROXY);
    if (json.phones() > 0) {
      carry(
          json,
          listener -> new JsonReportSender(access.feed(), proxies, epochs, listener),
          elsewhere);
    }
    Map<String, GatewayClient> gateways = new LinkedHashMap<>();
    for (Node gateway : catalog.nodes(Role.GATEWAY)) {
      gateways.put(gateway.name(), access.partners().apply(Addresses.url(gateway)));
    }
    Questions questions =
        new Questions(plan.seed(), parameters, catalog.places(), city, clock.now());
    partnerLoad = new PartnerLoad(plan.seed(), gateways, questions, epochs, clock, exchanges);
  }

  private void carry(FeedSpec lane, ReportSender.Opener opener, Simulation city)
      throws IOException {
    feeds.add(new PhoneLoad(lane, opener, city, epochs, reports, clock, findings));
  }

  private Simulation simulation(long seed, int phones) {
    return new Simulation(City.HALVERN, plan.scenario(), seed, phones, clock.now());
  }

  /** Starts the load, and returns its first epoch once the cluster is warm and counting. */
  long start() throws IOException {
    firstEpoch = epochs.at(clock.now()) + 1;
    feeds.forEach(feed -> feed.start(firstEpoch, partnerLoad::acknowledged));
    long deadline = epochs.endMillis(firstEpoch + WARM_UP_EPOCHS) + TIME_TO_START_MILLIS;
    while (admin.status().newest() < firstEpoch + WARM_UP_EPOCHS - 1) {
      if (clock.now() > deadline) {
        throw new IOException("the cluster has counted nothing, before any fault");
      }
      clock.sleep(POLL_MILLIS);
    }
    askingSinceMillis = clock.now();
    partnerLoad.start(oldHours, firstEpoch);
    return firstEpoch;
  }

  /** The newest epoch in which the first feed had a report counted, or refused as sparse. */
  long newestAnswered() {
    return feeds.get(0).newestAnswered();
  }

  /** Ends the load, asks the closed questions a last time, and reads all that storage holds. */
  void stop() throws IOException {
    long lastEpoch = epochs.at(clock.now()) + 1;
    feeds.forEach(feed -> feed.stopAfter(lastEpoch));
    feeds.forEach(PhoneLoad::finish);
    long deadline = clock.now() + plan.freshWithin().toMillis();
    while (partnerLoad.slowest() < lastEpoch && clock.now() < deadline) {
      clock.sleep(POLL_MILLIS);
    }
    partnerLoad.stop();
    partnerLoad.askAllAgain();
    try {
      // Relative windows reach back before the run.
      new StoredEpochs(admin)
          .read(
              Math.min(
                  epochs.slot(firstEpoch) * epochs.perSlot(),
                  firstEpoch - Questions.MAX_PAST_EPOCHS),
              Long.MAX_VALUE,
              epoch -> stored.put(epoch.summary().epoch(), epoch));
    } catch (IOException e) {
      findings.add(Promise.P1, "with every fault healed, storage can't be read: %s", e);
      throw e;
    }
  }

  /**
   * Checks the record.
   *
   * @param excused when the faults were beyond the budget
   * @param cutOff when they may have kept the feeds from the proxies
   * @param lossless when not one report may be lost
   * @return when each epoch's first report was acknowledged
   */
  Map<Long, Long> check(
      List<TimeInterval> excused, List<TimeInterval> cutOff, List<TimeInterval> lossless)
      throws IOException {
    List<Exchange> asked = new ArrayList<>();
    exchanges.replay(asked::add);
    StoredObjects history = new StoredObjects(parameters);
    oldHours.epochs().forEach(history::add);
    stored.values().forEach(history::add);
    new ReportCheck(parameters, reports, findings).check(stored);
    new CountCheck(history, catalog.places(), reports, findings).check(asked);
    new RouteCheck(history, findings).check(asked);
    new CoverageCheck(parameters, reports, excused, cutOff, findings).check(stored.values());
    List<TimeInterval> unpromised = new ArrayList<>(excused);
    unpromised.add(
        new TimeInterval(Long.MIN_VALUE, epochs.startMillis(firstEpoch + WARM_UP_EPOCHS) - 1));
    ServiceCheck service =
        new ServiceCheck(epochs, plan.freshWithin(), unpromised, lossless, findings);
    Map<Long, Long> acknowledged = service.checkVerdicts(reports, plan.phones(), stored);
    service.checkAnswers(asked, askingSinceMillis);
    return acknowledged;
  }

  NavigableMap<Long, StoredEpoch> stored() {
    return stored;
  }

  LeakCheck newLeakCheck() {
    return new LeakCheck(hashes, reports, findings);
  }

  @Override
  public void close() throws IOException {
    feeds.forEach(feed -> feed.stopAfter(Epochs.NONE));
    partnerLoad.stop();
    exchanges.close();
  }
}
