package throng.cluster.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.Polling;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.admin.SheetAdmin;
import throng.cluster.admin.StorageHeads;
import throng.cluster.folder.ClusterFolder;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Placement;
import throng.model.PublisherKeys;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.Settings;
import throng.net.rpc.Empty;
import throng.protocol.BackupProtocol;
import throng.storage.backup.BackupFolder;
import throng.storage.backup.BackupSpan;

/**
 * Gives storage what it lacks of a {@link BackupFolder}. It only adds, and only to the history that
 * the backup is of, so no closed answer changes. The proxies then go on from storage's newest
 * manifest, as they do whenever their ledger is behind it.
 */
public final class Restore implements Closeable {
  /** For a proxy that is starting. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** How the backup holds one partition of one span. */
  enum Copy {
    SEGMENT,
    LOG,
    DAMAGED
  }

  /**
   * How it went.
   *
   * @param hours those of which storage lacked something
   * @param leftOut the servers that did not take part
   * @param ahead whether the backup reached further than storage did
   * @param damage all that could not be restored, in words
   */
  public record Result(
      long newest, int hours, List<String> leftOut, boolean ahead, List<String> damage) {}

  /** Storage would cut this operator off in the middle of the restore. Nothing was changed. */
  public static final class RevokedOperatorException extends IOException {
    private static final long serialVersionUID = 1;

    private final ImmutableSet<String> revoked;

    RevokedOperatorException(String operator, List<String> revoked) {
      super(
          "the catalog to be restored revokes %s; restore with another operator's folder"
              .formatted(operator));
      this.revoked = ImmutableSet.copyOf(revoked);
    }

    /** Whether that catalog leaves an operator in place. */
    public boolean spares(Settings operator) {
      return !revoked.contains(operator.name());
    }
  }

  /** A span that has been read, by its newest manifest. */
  private record Hour(ManifestId last, List<Copy> copies) {}

  private final AdminClient admin;
  private final Epochs epochs;
  private final PublisherKeys keys;
  private final Path path;
  private final BackupFolder folder;
  private final Consumer<String> progress;
  private final Signed signed;
  private final Manifest head;
  private final Catalog saved;
  private final Placement spans;
  private final PartitionTasks partitions = new PartitionTasks();
  private final List<Hour> hours = new ArrayList<>();
  private final List<String> damagedBlocks = new ArrayList<>();

  /** The manifests that storage gave in place of damaged ones. */
  private final Map<Digest, Manifest> borrowed = new HashMap<>();

  /** The last manifest of the newest hour that has yet to be checked. */
  private ManifestId unchecked;

  /** Whether a sheet of places is damaged and, once the restore has begun, nobody else has it. */
  private boolean lacksPlaces;

  /** Whether that hour's manifests were found damaged. */
  private boolean stuck;

  /** Opens a backup of the operator's cluster. */
  public Restore(AdminClient admin, Path path, Consumer<String> progress) throws IOException {
    this.admin = admin;
    this.path = path;
    this.progress = ProgressThrottle.throttled(progress);
    epochs = admin.parameters().epochs();
    keys = admin.endpoint().credentials().publisherKeys();
    folder = BackupFolder.forReading(path, keys, admin.parameters());
    Signed newest = folder.index().manifest();
    if (newest == null) {
      folder.close();
      throw new IOException("no backup into " + path + " has ever been completed");
    }
    signed = newest;
    head = StorageHeads.manifestIn(newest);
    Signed catalog = folder.index().catalog();
    unchecked = head.id();
    saved = catalog == null ? admin.knownCatalog() : StorageHeads.catalogIn(catalog);
    spans = new Placement(saved, epochs);
  }

  /**
   * Reads all of the backup, and checks it against the signed manifest. It asks no node.
   *
   * @return what is damaged, in words
   */
  public List<String> check() throws IOException {
    return check(ChronoUnit.FOREVER.getDuration());
  }

  /** The same, from the newest hour back, for about so long. {@link #run} checks the rest. */
  public List<String> check(Duration limit) throws IOException {
    Stopwatch spent = Stopwatch.createStarted();
    lacksPlaces =
        !SheetAdmin.areIn(path, folder.index().catalog() == null ? saved.asCreated() : saved);
    boolean more = checkHour();
    while (more && spent.elapsed().compareTo(limit) < 0) {
      more = checkHour();
    }
    return damage();
  }

  /** Returns false if none is left, or its manifests are damaged. */
  private boolean checkHour() throws IOException {
    if (isChecked()) {
      return false;
    }
    progress.accept("checking the hour of " + hourOf(unchecked) + ", and going back");
    BackupSpan files = filesOf(unchecked);
    SpanChain chain = chainOf(unchecked);
    stuck = chain.before().epoch() >= spans.firstEpoch(files.number());
    if (stuck) {
      return false;
    }
    List<Copy> copies =
        partitions.each(chain.partitions(), partition -> copyIn(files, chain, partition));
    if (copies.contains(Copy.DAMAGED)) {
      damagedBlocks.add("blocks of " + hourOf(unchecked));
    }
    if (!chain.manifests().isEmpty()) {
      hours.add(new Hour(unchecked, copies));
    }
    unchecked = chain.before();
    return true;
  }

  private boolean isChecked() {
    return unchecked.epoch() == Epochs.NONE
        || spans.span(unchecked.epoch()) < spans.span(SpanChain.firstKept(head));
  }

  private List<String> damage() {
    List<String> damage = new ArrayList<>(damagedBlocks);
    if (lacksPlaces) {
      damage.add(
          "the outlines of some named places, without which nobody is counted until 'throng place give-up'");
    }
    if (stuck) {
      damage.add("the manifests of " + hourOf(unchecked));
      folder.index().spans().stream()
          .filter(span -> span.last().epoch() < unchecked.epoch())
          .map(span -> "all of " + hourOf(span.last()) + ", since only those vouch for it")
          .forEach(damage::add);
    }
    return damage;
  }

  /** As {@link #checkHour}, but past damaged manifests too, if storage still has them. */
  private boolean checkHourWith(BackupSource storage) throws IOException {
    try {
      while (!checkHour()) {
        if (isChecked()) {
          return false;
        }
        borrowed.putAll(storage.manifests(chainOf(unchecked).before()));
      }
      return true;
    } catch (CallException storageLacksThem) {
      // The result names what is left out.
      return false;
    }
  }

  private Copy copyIn(BackupSpan files, SpanChain chain, int partition) throws IOException {
    if (files.number() < spans.span(head.epoch())
        && files.hasSegment(partition, chain.manifests())) {
      return Copy.SEGMENT;
    }
    return files.log(partition).digests().containsAll(chain.blocks(partition))
        ? Copy.LOG
        : Copy.DAMAGED;
  }

  /** Hears that storage has the backup's newest hour, so that the cluster can count again. */
  public interface Begun {
    /** {@code ahead} is as in the {@link Result}, and {@code more} says that older hours follow. */
    void begun(boolean ahead, boolean more) throws IOException;
  }

  /** Restores what is sound, newest first. Any refusal comes before the first change. */
  public Result run() throws IOException {
    return run("");
  }

  /** With the {@link Trust} by which the operator gives an {@link Endorsement}. */
  public Result run(String trusted) throws IOException {
    return run(trusted, (ahead, more) -> {});
  }

  public Result run(String trusted, Begun listener) throws IOException {
    Trust trust = Trust.parse(trusted);
    Catalog known = admin.knownCatalog();
    StorageHeads tips =
        StorageHeads.ask(
                admin,
                saved.version() > known.version() ? saved : known,
                tip -> Endorsement.isPossible(tip, keys))
            .requireMajority();
    RestoreTarget target = new RestoreTarget(admin, tips, partitions);
    Optional<Manifest> theirs = tips.signedManifest().map(StorageHeads::manifestIn);
    boolean ahead = theirs.isEmpty() || theirs.get().epoch() < head.epoch();
    long firstKeptSpan =
        theirs.map(each -> spans.span(SpanChain.firstKept(each))).orElse(Long.MIN_VALUE);
    if (spans.span(head.epoch()) < firstKeptSpan) {
      throw new IOException("all that " + path + " holds has expired in the cluster");
    }
    BackupSource storage = new BackupSource(admin, tips.catalog(), head.id());
    // Only what shows that both have one history need be known before the first change.
    long meeting = theirs.map(each -> Math.min(each.epoch(), head.epoch())).orElse(head.epoch());
    boolean more = true;
    while (more && unchecked.epoch() >= meeting) {
      more = checkHourWith(storage);
    }
    if (!target.contradicting(head.id()).isEmpty()
        || (ahead && theirs.isPresent() && !holds(theirs.get().id()))) {
      throw anotherHistory();
    }
    CatalogChoice choice =
        new CatalogChoice(
            known,
            admin.signedCatalog().readRival(),
            tips,
            admin.parameters(),
            head,
            folder.index().catalog());
    Optional<Signed> catalog =
        choice.newest(
            Stream.of(
                    Optional.ofNullable(folder.index().catalog()),
                    tips.signedCatalog(),
                    admin.signedCatalog().read(),
                    trust.catalog(keys))
                .flatMap(Optional::stream)
                .sorted(Comparator.comparing(keys::isRetired))
                .toList());
    if (choice.wasGivenUp(known)) {
      progress.accept(
          "the cluster went on without some of this folder's changes, so storage is not given them."
              + " A proxy whose settings have them brings them back, unless they alter stored epochs");
    }
    List<Node> proxies = running(tips.catalog().nodes(Role.PROXY));
    if (ahead && admin.parameters().clock() == ClockSource.WALL && !proxies.isEmpty()) {
      throw new IOException(
          "the proxies could begin another history at any moment; stop them, and restore again");
    }

    Endorsement endorsement = endorsementFor(tips, target, catalog, choice.wasGivenUp(known));
    endorsement.require(
        trust.fingerprint(),
        trust
            .folder()
            .or(
                () ->
                    catalog
                        .filter(each -> isOnlyInOperatorsFolder(each, tips))
                        .map(each -> admin.dir().toAbsolutePath())));
    List<String> revoked =
        catalog.map(StorageHeads::catalogIn).map(Catalog::revoked).orElse(List.of());
    if (revoked.contains(admin.name())) {
      throw new RevokedOperatorException(admin.name(), revoked);
    }
    begin(tips, target, catalog, endorsement);
    Catalog restored = catalog.map(StorageHeads::catalogIn).orElse(saved.asCreated());
    lacksPlaces =
        !restored.sheets().isEmpty()
            && !admin.sheets().restore(path, restored, List.copyOf(tips.tips().keySet()));
    for (Node proxy : proxies) {
      if (!Polling.until(TIMEOUT, () -> reconciles(proxy))) {
        throw new IOException(
            proxy.name() + " can't be told of the restore; stop it, and restore again");
      }
    }
    int filled = fill(target, storage, firstKeptSpan, older -> listener.begun(ahead, older));
    return new Result(head.epoch(), filled, target.leftOut(), ahead, damage());
  }

  private interface AfterFirstHour {
    void run(boolean more) throws IOException;
  }

  /** Checks the hours that are left as it goes, and returns how many storage lacked. */
  private int fill(
      RestoreTarget target, BackupSource storage, long firstKeptSpan, AfterFirstHour begun)
      throws IOException {
    boolean more = true;
    int filled = 0;
    for (int next = 0; next < hours.size(); next++) {
      Hour hour = hours.get(next);
      if (spans.span(hour.last.epoch()) >= firstKeptSpan) {
        progress.accept("restoring the hour of " + hourOf(hour.last) + ", and going back");
        filled += target.fill(filesOf(hour.last), chainOf(hour.last), hour.copies) ? 1 : 0;
      }
      if (next == 0) {
        begun.run(hours.size() > 1 || !isChecked());
      }
      while (more && next + 1 == hours.size()) {
        more = checkHourWith(storage);
      }
    }
    if (hours.isEmpty()) {
      begun.run(false);
    }
    target.end();
    return filled;
  }

  private Endorsement endorsementFor(
      StorageHeads tips, RestoreTarget target, Optional<Signed> catalog, boolean folderGivenUp)
      throws IOException {
    Endorsement endorsement = new Endorsement(admin);
    if (!keys.accepts(signed) && !target.allHold(head.id())) {
      endorsement.addManifest(signed, path.toString());
    }
    tips.signedManifest()
        .filter(each -> !keys.accepts(each))
        .filter(each -> StorageHeads.manifestIn(each).epoch() >= head.epoch())
        .ifPresent(each -> endorsement.addManifest(each, holderOf(each, tips)));
    catalog
        .filter(each -> keys.isRetired(each) && (folderGivenUp || !isInSettings(each)))
        .ifPresent(each -> endorsement.addCatalog(each, holderOf(each, tips)));
    return endorsement;
  }

  /** Proxies take no retired key's catalog, which is no loss if their settings have all of it. */
  private boolean isInSettings(Signed retired) {
    Catalog catalog = StorageHeads.catalogIn(retired);
    Catalog known = admin.knownCatalog();
    return keys.accepts(retired)
        && known.mayFollow(catalog, admin.parameters())
        && !catalog.recordsMoreThan(known);
  }

  private boolean isOnlyInOperatorsFolder(Signed catalog, StorageHeads tips) {
    return !ClusterFolder.exists(admin.dir())
        && holderOf(catalog, tips).equals(admin.dir().toString());
  }

  private String holderOf(Signed unproven, StorageHeads tips) {
    if (unproven.equals(signed) || unproven.equals(folder.index().catalog())) {
      return path.toString();
    }
    List<String> servers = tips.holdersOf(unproven);
    return servers.isEmpty() ? admin.dir().toString() : String.join(", ", servers);
  }

  private void begin(
      StorageHeads tips, RestoreTarget target, Optional<Signed> chosen, Endorsement endorsement)
      throws IOException {
    Signed catalog = chosen.isPresent() ? endorsement.of(chosen.get()) : null;
    target.begin(new BackupProtocol.Head(endorsement.of(signed), catalog));
    Signed stored = tips.signedManifest().orElse(signed);
    if (endorsement.covers(stored)) {
      target.begin(new BackupProtocol.Head(endorsement.of(stored), catalog));
    }

    // The keys may be rotated next. Storage's word alone is not enough to change the settings.
    admin.rememberEpoch(head.epoch());
    if (chosen.isPresent()
        && (chosen.get().equals(folder.index().catalog()) || endorsement.covers(chosen.get()))) {
      Catalog restored = StorageHeads.catalogIn(chosen.get());
      if (!admin.knownCatalog().recordsMoreThan(restored)) {
        ClusterFolder.remember(admin.dir(), restored);
      }
    }
  }

  /** Whether the backup is of a cluster that was never changed, and its manifests don't say so. */
  public boolean showsOnlyTheFirstCatalog() {
    return folder.index().catalog() == null && head.stamp().isEmpty();
  }

  /** A proxy that has stopped asks storage when it starts, or is elected. */
  private boolean reconciles(Node proxy) {
    try {
      admin.call(proxy, BackupProtocol.RECONCILE, Empty.VALUE);
      return true;
    } catch (IOException e) {
      return admin.ask(proxy).answer() == null;
    }
  }

  private boolean holds(ManifestId manifest) throws IOException {
    for (Hour hour : hours) {
      if (spans.span(hour.last.epoch()) == spans.span(manifest.epoch())) {
        return chainOf(hour.last).contains(manifest);
      }
    }
    return false;
  }

  private List<Node> running(List<Node> nodes) {
    return admin.ask(nodes).stream()
        .filter(member -> member.answer() != null)
        .map(Member::node)
        .toList();
  }

  private IOException anotherHistory() {
    return new IOException(
        ("storage holds a history that %s is no part of, as when proxies have run on empty disks."
                + " To give that history up, stop every node, empty each one's data/, start only"
                + " the storage servers, and restore again")
            .formatted(path));
  }

  private BackupSpan filesOf(ManifestId last) {
    return folder.span(spans.span(last.epoch()));
  }

  private SpanChain chainOf(ManifestId last) throws IOException {
    BackupSpan files = filesOf(last);
    Map<Digest, Manifest> atHand = files.manifests();
    atHand.putAll(borrowed);
    return SpanChain.follow(last, spans.firstEpoch(files.number()), atHand, saved);
  }

  private String hourOf(ManifestId manifest) {
    return epochs.start(spans.firstEpoch(spans.span(manifest.epoch()))).toString();
  }

  @Override
  public void close() throws IOException {
    partitions.close();
    folder.close();
  }
}
