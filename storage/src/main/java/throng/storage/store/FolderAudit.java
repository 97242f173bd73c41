package throng.storage.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.net.loop.Loop;
import throng.storage.disk.StorageFiles;

/**
 * Keeps what a server believes about its files true, in both directions: a file that is gone is
 * given up, and so repaired, and one that was given up is read again until it is good or replaced.
 * So no error is taken for final. The {@link Scrubber} does the reading.
 */
public final class FolderAudit {
  private final Loop loop;
  private final LocalStore store;
  private final Scrubber scrubber;
  private final StorageFiles folder;
  private CompletableFuture<?> current = completedFuture(null);
  private long listAt;

  /** Whether files may be gone that the server still counts on. */
  private boolean inDoubt;

  public FolderAudit(Loop loop, LocalStore store, Scrubber scrubber) {
    this.loop = loop;
    this.store = store;
    this.scrubber = scrubber;
    folder = store.disk().folder();
    listAt = loop.elapsedMillis() + StoredFile.betweenLooksMillis(List.of());
  }

  public void round() {
    if (current.isDone()) {
      current =
          problem().isPresent() || loop.elapsedMillis() >= listAt ? audit() : check(retries());
    }
  }

  /** Completes, and never fails, after an audit that begins no sooner than now. */
  public CompletableFuture<?> now() {
    if (!current.isDone()) {
      return current.thenCompose(done -> now());
    }
    current = audit();
    return current;
  }

  public Optional<String> problem() {
    return inDoubt || store.disk().hasForeignChanges()
        ? Optional.of("checking its data folder, in which another program has changed files")
        : Optional.empty();
  }

  private CompletableFuture<?> audit() {
    inDoubt |= store.disk().hasForeignChanges();
    store.disk().forgetForeignChanges();
    List<StoredFile> used = StoredFile.inUse(store);
    listAt = loop.elapsedMillis() + StoredFile.betweenLooksMillis(used);
    List<StoredFile> setAside = store.blockStore().setAside();
    return loop.offload(() -> absent(Stream.concat(used.stream(), setAside.stream())))
        .thenCompose(absent -> check(suspects(absent, setAside)))
        .handle(
            (done, failure) -> {
              inDoubt &= failure != null;
              return inDoubt;
            });
  }

  private Set<StoredFile> suspects(Set<StoredFile> absent, List<StoredFile> setAside) {
    Set<StoredFile> suspects = new LinkedHashSet<>();
    if (inDoubt || !absent.isEmpty()) {
      // The server may have deleted a file itself meanwhile, and appending makes a log anew.
      List<StoredFile> used = StoredFile.inUse(store);
      inDoubt |= used.stream().anyMatch(absent::contains);
      used.stream()
          .filter(file -> absent.contains(file) || (inDoubt && file.isLog()))
          .forEach(suspects::add);
    }
    suspects.addAll(Sets.difference(new LinkedHashSet<>(setAside), absent));
    suspects.addAll(scrubber.unreadable());
    suspects.addAll(retries());
    return suspects;
  }

  /** The files that are cheap to try again in every round. */
  private Set<StoredFile> retries() {
    Set<StoredFile> files = new LinkedHashSet<>(store.chain().files().setAside());
    files.addAll(scrubber.unopened());
    return files;
  }

  private Set<StoredFile> absent(Stream<StoredFile> files) throws IOException {
    Set<Path> present = list();
    return files.filter(file -> !present.contains(file.path(folder))).collect(Collectors.toSet());
  }

  private Set<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(folder.root())) {
      return files.collect(Collectors.toSet());
    } catch (NoSuchFileException e) {
      return Set.of();
    }
  }

  /** One at a time, so that the checks that others wait for still get their turn. */
  private CompletableFuture<?> check(Collection<StoredFile> files) {
    CompletableFuture<?> steps = completedFuture(null);
    for (StoredFile file : files) {
      steps = steps.thenCompose(done -> scrubber.check(file).exceptionally(failure -> 0L));
    }
    return steps;
  }
}
