package throng.checker;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Log;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.Reports;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.TimeInterval;
import throng.checker.fault.FeedControl;
import throng.checker.fault.LoadControl;
import throng.checker.fault.TestBed;
import throng.checker.load.FeedReportSender;
import throng.checker.load.JsonReportSender;
import throng.checker.load.PartnerLoad;
import throng.checker.load.PhoneLoad;
import throng.checker.load.Population;
import throng.checker.load.Questions;
import throng.checker.load.ReportSender;
import throng.checker.load.Traffic;
import throng.checker.load.UnrulyCorner;
import throng.checker.promise.CarryModel;
import throng.checker.promise.CompletenessCheck;
import throng.checker.promise.CompletenessCheck.Area;
import throng.checker.promise.CompletenessCheck.Ground;
import throng.checker.promise.CountCheck;
import throng.checker.promise.CountedCheck;
import throng.checker.promise.ExclusionCheck;
import throng.checker.promise.Findings;
import throng.checker.promise.LeakCheck;
import throng.checker.promise.ManifestPartCheck;
import throng.checker.promise.PatchCheck;
import throng.checker.promise.Promise;
import throng.checker.promise.ReportCheck;
import throng.checker.promise.RouteCheck;
import throng.checker.promise.ServiceCheck;
import throng.checker.scan.ScanArea;
import throng.checker.scan.StoredObjects;
import throng.client.wire.Shedding;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.SourceAdmin;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.Addresses;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.model.Source;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Uses a running cluster as phones and a partner do, writes down all that they see, and checks it
 * against what storage holds. It neither knows nor causes the faults.
 */
final class CheckedWorkload implements Closeable, LoadControl {
  /** Epochs that are sent before anything is demanded, while the JVMs warm up. */
  private static final int WARM_UP_EPOCHS = CountedCheck.WARM_UP_EPOCHS;

  private static final long TIME_TO_START_MILLIS = 120_000;
  private static final long POLL_MILLIS = 100;

  private final LoadPlan plan;
  private final OldHours oldHours;
  private final Exclusions exclusions;
  private final AdminClient admin;
  private final Parameters parameters;
  private final Epochs epochs;
  private final RunClock clock;
  private final Findings findings;
  private final Reports reports;
  private final Log<Exchange> exchanges;
  private final List<PhoneLoad> feeds = new ArrayList<>();
  private final PhoneLoad western;
  private final UnrulyCorner corner;
  private final long[] hashes;
  private final Catalog catalog;
  private final List<Place> places;
  private final Questions questions;
  private final Population population;
  private final PartnerLoad partnerLoad;
  private final NavigableMap<Long, StoredEpoch> stored = new TreeMap<>();
  private long firstEpoch;
  private long askingSinceMillis;

  /** Where a cluster's users find it. */
  record Access(
      AdminClient admin, Function<String, Path> feeds, Function<URI, GatewayClient> partners) {}

  CheckedWorkload(
      LoadPlan plan,
      int surgePhones,
      Access access,
      OldHours oldHours,
      Exclusions exclusions,
      Path folder,
      RunClock clock,
      Findings findings)
      throws IOException {
    this.plan = plan;
    this.oldHours = oldHours;
    this.exclusions = exclusions;
    this.clock = clock;
    this.findings = findings;
    admin = access.admin();
    epochs = admin.parameters().epochs();
    catalog = admin.catalog();
    // Flows raise the holdback.
    parameters =
        admin
            .parameters()
            .withHoldback(catalog.rulesAt(admin.parameters(), epochs.at(clock.now())).holdback());
    places = admin.sheets().places(catalog);

    exchanges = new Log<>(folder.resolve("answers.jsonl"), Exchange.class);
    long now = clock.now();
    population =
        new Population(parameters, plan.scenario(), plan.seed(), plan.phones(), surgePhones, now);
    if (plan.network()) {
      population.useNetworkEvents();
    }
    population.setOptedOut(exclusions::optedOut);
    hashes = new long[population.unrulyFeed().getKey().endPhone()];
    reports = new Reports(folder.resolve("reports"), epochs, phone -> hashes[phone]);
    for (Map.Entry<FeedSpec, Traffic> feed : population.mainFeeds().entrySet()) {
      connect(feed, access.feeds().apply(TestBed.FEED));
    }
    western = connect(population.westernFeed(), access.feeds().apply(TestBed.WESTERN_FEED));
    corner = UnrulyCorner.of(parameters);
    if (plan.unruly()) {
      connectUnrulyFeeds(access);
    }
    Map<String, GatewayClient> gateways = new LinkedHashMap<>();
    for (Node gateway : catalog.nodes(Role.GATEWAY)) {
      gateways.put(gateway.name(), access.partners().apply(Addresses.url(gateway)));
    }
    questions = new Questions(plan.seed(), parameters, places, population, now);
    questions.alsoAsk(corner.south());
    partnerLoad = new PartnerLoad(plan.seed(), gateways, questions, epochs, clock, exchanges);
  }

  private void connectUnrulyFeeds(Access access) throws IOException {
    for (String name : List.of(population.unrulyFeed().getKey().source(), FeedSpec.JSON)) {
      new SourceAdmin(admin).set(name, source -> source.withArea(corner.declared()));
    }
    connect(population.unrulyFeed(), access.feeds().apply(TestBed.UNRULY_FEED));
    Path json = access.feeds().apply(TestBed.FEED);
    carry(
        population.jsonFeed(),
        listener -> new JsonReportSender(json, catalog.nodes(Role.PROXY), epochs, listener));
  }

  private PhoneLoad connect(Map.Entry<FeedSpec, Traffic> feed, Path folder) throws IOException {
    return carry(
        feed,
        listener ->
            new FeedReportSender(folder, feed.getKey(), hashes, exclusions.optOuts(), listener));
  }

  private PhoneLoad carry(Map.Entry<FeedSpec, Traffic> feed, ReportSender.Opener opener)
      throws IOException {
    PhoneLoad load =
        new PhoneLoad(feed.getKey(), opener, feed.getValue(), epochs, reports, clock, findings);
    feeds.add(load);
    return load;
  }

  /** Starts the load, and returns its first epoch once the cluster is warm and counting. */
  long start() throws IOException {
    firstEpoch = epochs.at(clock.now()) + 1;
    population.start(firstEpoch);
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

  @Override
  public FeedControl westernFeed() {
    return western.control();
  }

  @Override
  public FeedControl mainPart() {
    return feeds.get(1).control();
  }

  @Override
  public void switchOff() {
    population.switchOff(clock.now());
  }

  @Override
  public void setFixless(boolean fixless) {
    population.setFixless(fixless);
  }

  @Override
  public void setDozing(boolean dozing) {
    population.setDozing(dozing);
  }

  @Override
  public void setSurging(boolean surging) {
    population.setSurging(surging);
    if (!surging) {
      long due = epochs.endMillis(epochs.at(clock.now()));
      feeds.forEach(feed -> feed.awaitSent(due));
    }
  }

  @Override
  public void setTakenOver(boolean takenOver) {
    population.setTakenOver(takenOver);
  }

  @Override
  public long newestAnswered() {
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
    // The other checks go through every epoch up to the newest, which after a jump takes hours.
    if (!stored.isEmpty() && epochs.startMillis(stored.lastKey()) > clock.now()) {
      findings.add(
          Promise.P4, "storage has %s, which has not begun", epochs.start(stored.lastKey()));
      throw new IOException("the cluster's time has jumped");
    }
  }

  /**
   * Checks the record, and returns when each epoch's first report was acknowledged.
   *
   * @param usedBefore whether the cluster may have had phones before the run
   */
  Map<Long, Long> check(FaultTimes times, boolean usedBefore) throws IOException {
    List<Exchange> asked = new ArrayList<>();
    exchanges.replay(asked::add);
    StoredObjects history = new StoredObjects(parameters);
    oldHours.epochs().forEach(history::add);
    stored.values().forEach(history::add);
    NavigableMap<Long, EpochPhones> phones =
        new CarryModel(parameters, reports, times, shed(), exclusions, findings)
            .phones(stored.isEmpty() ? firstEpoch : stored.lastKey());
    new ReportCheck(parameters, findings).check(reports, phones, stored);
    new ManifestPartCheck(parameters, findings).check(phones, stored);
    if (!usedBefore) {
      BitSet declared =
          plan.unruly()
              ? ScanArea.read(corner.declared()).tiles(parameters.grid(parameters.initialRules()))
              : new BitSet();
      new PatchCheck(parameters, declared, findings).check(reports, phones, stored);
    }
    CountCheck counts = new CountCheck(history, places, phones, findings);
    ExclusionCheck excluded = new ExclusionCheck(exclusions, findings);
    excluded.check(reports, stored.values(), asked);
    List<Exchange> scannable = excluded.scannable(asked);
    counts.check(scannable);
    counts.checkPlaces(usedBefore);
    new RouteCheck(history, findings).check(scannable);
    List<Source> sources =
        catalog.sources().stream().filter(each -> !each.endedIn(catalog)).toList();
    new CompletenessCheck(history, reports, phones, times, sources, usedBefore, findings)
        .check(areas());
    new CountedCheck(history, times, findings).check(phones, population, reports.epochs().last());
    List<TimeInterval> unpromised = new ArrayList<>(times.beyondBudget());
    unpromised.add(
        new TimeInterval(Long.MIN_VALUE, epochs.startMillis(firstEpoch + WARM_UP_EPOCHS) - 1));
    ServiceCheck service =
        new ServiceCheck(epochs, plan.freshWithin(), unpromised, times.lossless(), findings);
    Map<Long, Long> acknowledged =
        service.checkVerdicts(reports, epoch -> !history.isStored(epoch));
    service.checkAnswers(asked, askingSinceMillis);
    return acknowledged;
  }

  private List<Area> areas() {
    List<Area> areas = new ArrayList<>();
    questions
        .areas()
        .forEach(
            (name, shape) ->
                areas.add(
                    new Area(
                        name,
                        shape,
                        ground(shape),
                        exclusions.justOpened(
                            shape.tiles(exclusions.grid()), parameters.carryMillis()))));
    return areas;
  }

  private Ground ground(ScanArea area) {
    if (plan.unruly() && area.meets(corner.tile())) {
      return Ground.UNDECLARED;
    }
    return area.holds(parameters.bounds()) ? Ground.CLEAN_WHOLE : Ground.CLEAN;
  }

  /** Ends the sources that the run added, which a cluster that goes on would else wait for. */
  void retireSources() throws IOException {
    for (String name : feeds.stream().map(feed -> feed.lane().source()).distinct().toList()) {
      if (catalog.source(name).isEmpty() && admin.catalog().source(name).isPresent()) {
        new SourceAdmin(admin).retire(name);
      }
    }
  }

  private CarryModel.Shed shed() {
    NavigableMap<Long, Integer> admitted = new TreeMap<>(Comparator.reverseOrder());
    stored.forEach(
        (epoch, release) -> {
          if (release.summary().totals() instanceof EpochTotals.V2 totals
              && totals.coverage().admitted() < Completeness.WHOLE) {
            admitted.put(epoch, totals.coverage().admitted());
          }
        });
    return (phone, epoch) -> {
      for (Map.Entry<Long, Integer> then : admitted.entrySet()) {
        if (then.getKey() <= epoch && !Shedding.admits(hashes[phone], then.getValue())) {
          return then.getKey();
        }
      }
      return Epochs.NONE;
    };
  }

  NavigableMap<Long, StoredEpoch> stored() {
    return stored;
  }

  LeakCheck newLeakCheck() {
    LeakCheck leaks = new LeakCheck(List.of(hashes), reports, findings);
    places.forEach(place -> leaks.allowCornersOf(place.shape()));
    return leaks;
  }

  @Override
  public void close() throws IOException {
    feeds.forEach(feed -> feed.stopAfter(Epochs.NONE));
    partnerLoad.stop();
    exchanges.close();
  }
}
