package throng.proxy.warming;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.client.wire.Shedding;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Parameters;
import throng.model.Source;
import throng.proxy.sources.EpochFacts;
import throng.proxy.sources.SourceMemory;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.SourceNews;
import throng.proxy.wire.TileCounts;

/** What the judge would be told of one source with so many phones in each tile. */
public final class MadeUpSource {
  private static final Origin ORIGIN = new Origin("country", "feed", 0, false, true);
  private static final long FEED = ORIGIN.feed(1);
  private static final int SENDER = ORIGIN.sender(FEED, 0);

  private final Parameters parameters;
  private final int[] byTile;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Catalog catalog =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7)
          .withSource(Source.named(ORIGIN.source(), ORIGIN.certificate()));

  /**
   * The shares of the phones that are missing, have no position, and have no velocity.
   *
   * @param easing half were shed until now, and the tables refill
   */
  public record Shares(double missing, double unplaced, double withoutVelocity, boolean easing) {}

  public MadeUpSource(Parameters parameters, int[] byTile) {
    this.parameters = parameters;
    this.byTile = byTile;
  }

  public EpochFacts facts(long epoch, SourceMemory memory, Shares shares) {
    TileCounts all = share(shares.easing ? 0.7 : 1 - shares.missing);
    ScanCounts counts = counts(all, memory, shares);
    return new EpochFacts(
        epoch,
        epoch - 1,
        parameters,
        parameters.initialRules(),
        catalog,
        Shedding.ALL,
        shares.easing ? Shedding.ALL / 2 : Shedding.ALL,
        false,
        List.of(news(epoch, shares.missing > 0 ? 15_000 : 0, all.total())),
        counts,
        Maps.uniqueIndex(counts.senders(), SenderCount::sender),
        all,
        List.of(),
        all.total(),
        EpochFacts.Tally.WHOLE);
  }

  private SourceNews news(long epoch, long lagMillis, long rows) {
    long end = parameters.epochs().endMillis(epoch);
    Span arrivals = new Span(parameters.epochs().startMillis(epoch), end - 1);
    Span times = new Span(arrivals.first() - lagMillis, arrivals.last() - lagMillis);
    Account account =
        new Account(
            epoch,
            0,
            rows,
            0,
            0,
            0,
            0,
            0,
            arrivals,
            List.of(times),
            false,
            false,
            false,
            false,
            times,
            0,
            0,
            null);
    return new SourceNews(
        List.of(new Progress(FEED, epoch, epoch + 1, false, ORIGIN, List.of(), List.of(account))),
        List.of());
  }

  private ScanCounts counts(TileCounts all, SourceMemory memory, Shares shares) {
    boolean easing = shares.easing;
    TileCounts missing = share(0.0002 + shares.missing);
    TileCounts unplaced = share(shares.unplaced);
    long phones = all.total();
    long neverShed = easing ? phones * 5 / 7 : phones;
    long ranOut = phones / 5000;
    SenderCount count =
        new SenderCount(
            SENDER,
            phones,
            neverShed,
            neverShed,
            unplaced.total(),
            0,
            missing.total(),
            ranOut,
            0,
            0,
            0,
            phones,
            0,
            0,
            0,
            0,
            0,
            0,
            new long[0]);
    List<ScanCounts.Ground> grounds =
        memory.doubts().find(SENDER).map(Doubts.Doubt::group).stream()
            .map(group -> new ScanCounts.Ground(group, TileCounts.NONE, missing))
            .toList();
    TileCounts none = TileCounts.NONE;
    return new ScanCounts(
        Map.of(),
        List.of(count),
        grounds,
        grounds.isEmpty() ? missing : none,
        share(0.0005),
        none,
        none,
        share(0.0002),
        unplaced,
        share(shares.withoutVelocity),
        easing ? share(0.3) : none,
        none,
        0,
        0,
        false);
  }

  /** About some share of each tile's phones, as by chance. */
  private TileCounts share(double share) {
    int[] counts = new int[byTile.length];
    Arrays.setAll(
        counts,
        tile -> {
          double mean = share * byTile[tile];
          double noise = mean < 3 ? 0 : random.nextGaussian() * Math.sqrt(mean * (1 - share));
          return (int) Math.max(0, mean + noise + random.nextDouble());
        });
    return new TileCounts(IntStream.range(0, counts.length).toArray(), counts).withoutZeros();
  }
}
