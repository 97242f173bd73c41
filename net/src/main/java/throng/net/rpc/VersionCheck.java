package throng.net.rpc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.tls.Identity;

/**
 * Keeps a release out of a cluster, and off a disk, whose {@linkplain CatalogPart#CLUSTER_VERSION
 * version} it does not know.
 *
 * <p>A node records a raised version beside its data. An older release reads that before any other
 * file, since it might take a newer one for damage and replace it.
 */
public final class VersionCheck {
  static final String FILE = "cluster-version";
  static final Format FORMAT = new Format("record of the cluster's version", "THCV", 1);

  /** The greeting's fields. Every later release must keep them. */
  private static final String NEWEST = "newestVersion";

  private static final String CLUSTER = "clusterVersion";

  private static final int UNRAISED = CatalogPart.CLUSTER_VERSION.absent();

  private final Role self;
  private final Consumer<String> stop;

  /** The storage servers that have stated a version which this release does not know. */
  private final Set<String> ahead = new HashSet<>();

  private volatile int clusterVersion;
  private int recorded;
  private int servers;

  private VersionCheck(Role self, Catalog catalog, int recorded, Consumer<String> stop) {
    this.self = self;
    this.stop = stop;
    this.recorded = recorded;
    clusterVersion = recorded;
    learn(catalog);
  }

  public static VersionCheck ofClient(Role self, Catalog catalog) {
    return new VersionCheck(self, catalog, UNRAISED, why -> {});
  }

  /** Throws an {@link IllegalArgumentException} if {@code data} is too new for this release. */
  public static VersionCheck ofNode(Role self, Catalog catalog, Path data, Consumer<String> stop)
      throws IOException {
    int recorded = UNRAISED;
    try {
      recorded = FORMAT.read(Files.readAllBytes(data.resolve(FILE)), Input::count);
      Build.requireKnown(recorded);
    } catch (NoSuchFileException e) {
      // The version was never raised, or the disk is new.
    } catch (FormatException e) {
      // A damaged record is written again from the catalog.
      if (!e.isCorrupt()) {
        throw new IllegalArgumentException(data + ": " + e.getMessage(), e);
      }
    }
    return new VersionCheck(self, catalog, recorded, stop);
  }

  /** The highest that this process has seen in a catalog, or on its disk. */
  public int clusterVersion() {
    return clusterVersion;
  }

  /** Takes a catalog that the proxies have decided, on the loop. */
  public void learn(Catalog catalog) {
    int highest = Math.max(clusterVersion, catalog.get(CatalogPart.CLUSTER_VERSION));
    clusterVersion = highest;
    servers = catalog.nodes(Role.STORAGE).size();
  }

  /** Writes the record of a raised version, if it is behind or gone. */
  public void keepRecorded(Path data) throws IOException {
    Path file = data.resolve(FILE);
    if (clusterVersion > UNRAISED && (recorded < clusterVersion || Files.notExists(file))) {
      DurableFiles.write(file, FORMAT.wrap(new Output().unsigned(clusterVersion).toByteArray()));
      recorded = clusterVersion;
    }
  }

  ObjectNode stateIn(ObjectNode greeting) {
    return greeting.put(NEWEST, Build.newestVersion()).put(CLUSTER, clusterVersion);
  }

  Optional<String> refusal(Identity node, JsonNode greeting) {
    if (greeting.path(NEWEST).asInt() < clusterVersion) {
      return Optional.of(
          "its release is too old for the cluster's version, %d; upgrade it"
              .formatted(clusterVersion));
    }
    if (greeting.path(NEWEST).asInt() < Build.PREVIOUS_VERSION && self != Role.FEED) {
      return Optional.of("only the previous release can run beside this one; upgrade to it first");
    }
    int stated = greeting.path(CLUSTER).asInt();
    // A feed stores nothing, so it may go on for as long as the proxies answer its calls.
    if (stated <= Build.newestVersion() || self == Role.FEED) {
      return Optional.empty();
    }
    // Storage is not trusted, but most of its servers could stop the cluster anyway.
    if (node.role() == Role.STORAGE && ahead.add(node.name()) && ahead.size() > servers / 2) {
      stop.accept(Build.tooOldFor(stated));
    }
    return Optional.of(Build.tooOldFor(stated));
  }
}
