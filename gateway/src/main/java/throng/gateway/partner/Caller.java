package throng.gateway.partner;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionWorker;
import throng.model.PartnerKey;

/** One request of a known partner. All work done for it is charged to its key. */
public final class Caller {
  private static final int FEW_ITEMS = 1000;

  private final Partners partners;
  private final PartnerKey key;
  private final KeyGround ground;
  private final Extent extent = new Extent();
  private double cost;
  private boolean monitors;
  private int items = 1;
  private @Nullable FairQueue dearItems;
  private @Nullable ScopeCheck scope;

  Caller(Partners partners, PartnerKey key, KeyGround ground) {
    this.ground = ground;
    this.partners = partners;
    this.key = key;
  }

  public PartnerKey key() {
    return key;
  }

  public KeyGround ground() {
    return ground;
  }

  /** What it has asked about so far. */
  public Extent extent() {
    return extent;
  }

  /**
   * What holds its questions to its key's scope. That is as of the first call, so that the key's
   * history does not move under a slow batch. Call this on the loop.
   */
  public ScopeCheck scope() {
    if (scope == null) {
      scope = partners.scopeOf(this);
    }
    return scope;
  }

  /** What it has been charged so far. */
  public double cost() {
    return cost;
  }

  /**
   * Charges for some work and does it in its turn, or throws a {@link Problem}. The work must not
   * itself call this, or it could wait for the lane that it holds.
   *
   * @param cost in units of one small count
   */
  public <T> CompletableFuture<T> spend(
      double cost, Function<QuestionWorker, CompletableFuture<T>> work) {
    return spend(cost, Footprint.ofOther(cost), work);
  }

  /** The same for work that knows about how many bytes it holds. */
  public <T> CompletableFuture<T> spend(
      double cost, long bytes, Function<QuestionWorker, CompletableFuture<T>> work) {
    QuestionScheduler scheduler = partners.scheduler();
    CompletableFuture<T> result =
        dearItems == null
            ? scheduler.run(key.hash(), cost, bytes, work)
            : scheduler.runItem(key.hash(), dearItems, cost, bytes, work);
    charge(cost);
    return result;
  }

  /**
   * Does all the work of a question in its turn, once the bytes that it holds between its steps are
   * reserved, or throws a {@link Problem}. The work must not itself call this.
   */
  public <T> CompletableFuture<T> holding(long bytes, Supplier<CompletableFuture<T>> work) {
    return bytes <= Footprint.OF_ANY_REQUEST
        ? work.get()
        : partners.scheduler().runWhole(key.hash(), bytes, monitors, work);
  }

  /** It is a scrape or a watch's event, which no slow board may hold up. */
  public void monitors() {
    monitors = true;
  }

  /** Joins, off the loop and in its turn, texts of so many bytes that have been charged for. */
  public <T> CompletableFuture<T> join(long bytes, Supplier<T> work) {
    return bytes <= Footprint.OF_ANY_REQUEST
        ? CompletableFuture.completedFuture(work).thenApply(Supplier::get)
        : spend(0, bytes, worker -> worker.offLoop().compute(work));
  }

  /** How many places or areas it asks the same of. */
  public int items() {
    return items;
  }

  public void asksAbout(int many) {
    items = many;
  }

  /** From now on, its work is that of a batch's many items. */
  public void asksMany() {
    if (dearItems == null) {
      dearItems =
          new FairQueue(QuestionScheduler.DEAR_ITEMS_AT_ONCE, QuestionScheduler.DEAR_ITEMS_AT_ONCE);
    }
  }

  /** Waits for its turn, or throws a {@link Problem}, where a body needs no {@link #read}. */
  public CompletableFuture<?> turn() {
    return partners.scheduler().turn(key.hash());
  }

  /** Does, off the loop and in its turn, a part of reading a body that has been charged for. */
  public <T> CompletableFuture<T> readOn(Supplier<T> work) {
    return spend(0, worker -> worker.offLoop().compute(work));
  }

  /** The same for a few steps with each of some items. For few, the hand-over would cost more. */
  public <T> CompletableFuture<T> readOn(int items, Supplier<T> work) {
    return items > FEW_ITEMS
        ? readOn(work)
        : CompletableFuture.completedFuture(work).thenApply(Supplier::get);
  }

  /** Charges for a body whose shape, if any, has few vertices, and parses it in its turn. */
  public <T> CompletableFuture<T> read(byte[] body, Function<byte[], T> parser) {
    return read(body, parser, question -> 0, CompletableFuture::completedFuture);
  }

  /** The same for any shape, whose memory is the key's until {@code use} has ended. */
  public <T, R> CompletableFuture<R> read(
      byte[] body,
      Function<byte[], T> parser,
      ToIntFunction<T> vertices,
      Function<T, CompletableFuture<R>> use) {
    return read(body.length, () -> parser.apply(body), vertices, use);
  }

  /** The same for a shape that is made from a few numbers of a body that has been read. */
  public <T, R> CompletableFuture<R> readShape(
      Supplier<T> maker, ToIntFunction<T> vertices, Function<T, CompletableFuture<R>> use) {
    return read(0, maker, vertices, use);
  }

  private <T, R> CompletableFuture<R> read(
      int bytes,
      Supplier<T> parser,
      ToIntFunction<T> vertices,
      Function<T, CompletableFuture<R>> use) {
    double ofBody = Cost.ofBody(bytes);
    charge(ofBody);
    return partners
        .scheduler()
        .read(
            key.hash(),
            ofBody,
            parser,
            question -> Footprint.ofShape(vertices.applyAsInt(question)),
            question -> {
              charge(Cost.ofShape(bytes, vertices.applyAsInt(question)));
              return use.apply(question);
            });
  }

  /** Charges for a part of some work under way, whose cost was not known before. */
  public void charge(double amount) {
    partners.charge(key, amount);
    cost += amount;
  }
}
