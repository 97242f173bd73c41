package throng.cluster.backup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.admin.StorageHeads;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.CallException;
import throng.storage.backup.BackupFolder;
import throng.storage.backup.BackupIndex.CheckedSpan;
import throng.storage.backup.BackupSpan;

/**
 * Brings a {@link BackupFolder} up to the newest published epoch. It follows the chain back from
 * the signed manifest, a span at a time, and fetches whatever the folder lacks.
 */
public final class Backup {
  /** Files that seem unchanged are read again after this, since a disk can rot unseen. */
  public static final Duration RECHECK = Duration.ofDays(7);

  /** Bounds the blocks in memory. */
  private static final int EPOCHS_AT_ONCE = 30;

  /**
   * What the backup holds.
   *
   * @param hours those that have a manifest
   * @param bytes of blocks, that this run copied
   */
  public record Result(long newest, int hours, long bytes) {}

  private final AdminClient admin;
  private final Epochs epochs;
  private final Path path;
  private final BackupFolder folder;
  private final PartitionTasks partitions;
  private final Consumer<String> progress;
  private final ManifestId earlier;
  private final Map<ManifestId, CheckedSpan> checked = new HashMap<>();
  private final AtomicLong copied = new AtomicLong();

  private Backup(
      AdminClient admin,
      Path path,
      BackupFolder folder,
      PartitionTasks partitions,
      Consumer<String> progress) {
    this.admin = admin;
    this.epochs = admin.parameters().epochs();
    this.path = path;
    this.folder = folder;
    this.partitions = partitions;
    this.progress = ProgressThrottle.throttled(progress);
    Signed manifest = folder.index().manifest();
    earlier = manifest == null ? ManifestId.NONE : StorageHeads.manifestIn(manifest).id();
  }

  /**
   * Returns once the backup is complete and synced; otherwise the one before it stands.
   *
   * @param recheck files that were last read back longer ago than this are read again
   */
  public static Result run(
      AdminClient admin, Path path, Duration recheck, Consumer<String> progress)
      throws IOException {
    StorageHeads tips = askStorage(admin);
    try (PartitionTasks partitions = new PartitionTasks();
        BackupFolder folder =
            BackupFolder.forWriting(
                path, admin.endpoint().credentials().publisherKeys(), admin.parameters())) {
      Backup backup = new Backup(admin, path, folder, partitions, progress);
      long since = System.currentTimeMillis() - recheck.toMillis();
      folder.index().spans().stream()
          .filter(span -> span.checkedMillis() > since)
          .forEach(span -> backup.checked.put(span.last(), span));
      Result result = backup.complete(tips);
      // After a rotation, this folder must vouch for the backup, with no node left to ask.
      admin.rememberEpoch(result.newest());
      admin.status();
      return result;
    }
  }

  private static StorageHeads askStorage(AdminClient admin) throws IOException {
    StorageHeads tips = StorageHeads.ask(admin, admin.knownCatalog()).caughtUp().requireMajority();
    if (tips.signedManifest().isEmpty()) {
      throw new IOException("the cluster holds no epoch, so there is nothing to back up");
    }
    return tips;
  }

  /** An hour may expire while a long run is on its way to it. The run then takes a newer head. */
  private Result complete(StorageHeads tips) throws IOException {
    Attempt attempt = new Attempt(tips);
    while (true) {
      try {
        return attempt.run();
      } catch (CallException e) {
        Attempt next = new Attempt(askStorage(admin));
        if (next.firstKeptSpan <= attempt.span) {
          throw new IOException(
              "can't copy the hour of %s: %s. %s is as complete as it was before; see 'throng status'"
                  .formatted(attempt.hour(), e.getMessage(), path),
              e);
        }
        attempt = next;
      }
    }
  }

  /** One walk back from one newest manifest. */
  private final class Attempt {
    private final Signed signed;
    private final Optional<Signed> signedCatalog;
    private final ManifestId head;
    private final Catalog catalog;
    private final Placement spans;
    private final BackupSource source;
    private final long firstKeptSpan;
    private long span;

    Attempt(StorageHeads tips) {
      signed = tips.signedManifest().orElseThrow();
      signedCatalog = tips.signedCatalog();
      Manifest newest = StorageHeads.manifestIn(signed);
      head = newest.id();
      // Only gaps that a restore will know of may be stepped over.
      catalog = signedCatalog.map(StorageHeads::catalogIn).orElse(tips.catalog());
      spans = new Placement(catalog, epochs);
      source = new BackupSource(admin, tips.catalog(), head);
      firstKeptSpan = spans.span(SpanChain.firstKept(newest));
    }

    Result run() throws IOException {
      if (head.epoch() < earlier.epoch()) {
        throw refusal("the cluster's history ends at " + epochs.start(head.epoch()));
      }
      List<CheckedSpan> kept = new ArrayList<>();
      ManifestId next = head;
      while (next.epoch() != Epochs.NONE && spans.span(next.epoch()) >= firstKeptSpan) {
        span = spans.span(next.epoch());
        BackupSpan files = folder.span(span);
        CheckedSpan done = checked.get(next);
        // Where the chain crosses a gap depends on the catalog, which no stamp covers.
        if (done == null || done.stamp() != files.stamp() || crossesGap(done)) {
          progress.accept("copying the hour of " + hour() + ", and going back");
          done = copy(files, next);
          checked.put(next, done);
        }
        kept.add(done);
        next = done.before();
      }
      requireNothingDropped(kept);
      requireNoLaterCatalog();
      admin.sheets().copyTo(path, catalog);
      folder.commit(signed, signedCatalog.orElse(null), kept);
      return new Result(head.epoch(), kept.size(), copied.get());
    }

    /** The cluster may have given that up in a restore, or have lost it and need it back. */
    private void requireNoLaterCatalog() throws IOException {
      Signed saved = folder.index().catalog();
      long live = signedCatalog.isPresent() ? catalog.version() : Catalog.FIRST_VERSION;
      if (saved != null && StorageHeads.catalogIn(saved).version() > live) {
        throw refusal("has changes to nodes, keys, places or settings that the cluster lacks");
      }
    }

    private boolean crossesGap(CheckedSpan done) {
      return catalog
          .gapEpochs()
          .intersects(Range.openClosed(done.before().epoch(), done.last().epoch()));
    }

    /** The commit deletes the hours that were not visited, which may be the only copies. */
    private void requireNothingDropped(List<CheckedSpan> kept) throws IOException {
      Set<Long> visited =
          kept.stream().map(each -> spans.span(each.last().epoch())).collect(toSet());
      for (CheckedSpan held : folder.index().spans()) {
        long hour = spans.span(held.last().epoch());
        if (hour >= firstKeptSpan
            && !visited.contains(hour)
            && !catalog.gapEpochs().contains(held.last().epoch())) {
          throw refusal(
              "holds the hour of %s, which the cluster's history lacks"
                  .formatted(Placement.start(hour)));
        }
      }
    }

    private CheckedSpan copy(BackupSpan files, ManifestId last) throws IOException {
      long first = spans.firstEpoch(span);
      Map<Digest, Manifest> manifests = files.manifests();
      int before = manifests.size();
      SpanChain found = SpanChain.follow(last, first, manifests, catalog);
      while (found.before().epoch() >= first) {
        manifests.putAll(source.manifests(found.before()));
        found = SpanChain.follow(last, first, manifests, catalog);
      }
      SpanChain chain = found;
      if (chain.before().epoch() < earlier.epoch()
          && earlier.epoch() <= last.epoch()
          && !chain.contains(earlier)
          && !catalog.gapEpochs().contains(earlier.epoch())) {
        throw refusal("the cluster's history does not go on from there");
      }
      if (manifests.size() > before || (before > 0 && !files.hasManifestsTwice())) {
        files.writeManifests(
            manifests.values().stream().sorted(Comparator.comparingLong(Manifest::epoch)).toList());
      }
      partitions
          .each(chain.partitions(), partition -> copy(files, chain, partition))
          .forEach(copied::addAndGet);
      return new CheckedSpan(last, chain.before(), files.stamp(), System.currentTimeMillis());
    }

    /** Returns the bytes that it fetched. */
    private long copy(BackupSpan files, SpanChain chain, int partition) throws IOException {
      if (span < spans.span(head.epoch())) {
        if (files.hasSegment(partition, chain.manifests())) {
          return 0;
        }
        Optional<byte[]> segment =
            source.segment(
                span, partition, bytes -> files.checked(partition, bytes, chain.manifests()));
        if (segment.isPresent()) {
          files.writeSegment(partition, segment.get());
          return segment.get().length;
        }
      }
      BackupSpan.Log log = files.log(partition);
      Set<Digest> held = log.digests();
      List<Manifest> lacking =
          chain.released().stream()
              .filter(manifest -> manifest.blocks().containsKey(partition))
              .filter(manifest -> !held.contains(manifest.blocks().get(partition)))
              .toList();
      long bytes = 0;
      for (List<Manifest> some : Lists.partition(lacking, EPOCHS_AT_ONCE)) {
        List<byte[]> blocks = source.blocks(partition, some);
        log.append(blocks);
        bytes += blocks.stream().mapToLong(block -> block.length).sum();
      }
      files.settleOnLog(partition);
      return bytes;
    }

    private String hour() {
      return epochs.start(spans.firstEpoch(span)).toString();
    }

    private IOException refusal(String why) {
      return new IOException(
          "the backup in %s reaches %s, and %s. It is kept as it is: restore it, or give another folder"
              .formatted(path, epochs.start(earlier.epoch()), why));
    }
  }
}
