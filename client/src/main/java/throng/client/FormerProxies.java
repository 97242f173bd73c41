package throng.client;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.FormatException;
import throng.model.Json;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.tls.Credentials;

/**
 * The proxies that a feed has seen leave the cluster. Their keys may be stolen, so they have no
 * voice in a {@link ProxyMembership}, even after a restart with settings that still name them.
 *
 * <p>A restore can bring one back. It has a voice again once the others list it.
 */
public final class FormerProxies {
  static final String FILE = "former-proxies.json";

  private static final Logger LOG = LoggerFactory.getLogger(FormerProxies.class);
  private static final int MAX_NAMES = 10_000;

  private final @Nullable Path file;
  private volatile Saved state;

  /**
   * @param authority the digest of its certificate, which a new cluster or a rotation changes
   * @param catalog the version that the feed knew then
   */
  record Saved(String authority, long catalog, Set<String> names) {
    Saved {
      names = Set.copyOf(names);
    }
  }

  private FormerProxies(@Nullable Path file, Saved state) {
    this.file = file;
    this.state = state;
  }

  /** For a feed with no folder of its own. */
  public static FormerProxies unsaved() {
    return new FormerProxies(null, new Saved("", 0, Set.of()));
  }

  /** Those that a feed's folder keeps. Settings that are as new take their place. */
  public static FormerProxies of(Path folder, Settings settings) throws IOException {
    byte[] certificate = Files.readAllBytes(folder.resolve(Credentials.AUTHORITY_FILE));
    Saved none = new Saved(Hashing.sha256().hashBytes(certificate).toString(), 0, Set.of());
    Path file = folder.resolve(FILE);
    Saved saved;
    try {
      saved = Files.notExists(file) ? none : Json.read(Files.readAllBytes(file), Saved.class);
    } catch (FormatException e) {
      throw new IOException(
          file + " is damaged; copy the newest settings.json beside it, and delete it", e);
    }
    boolean stands =
        none.authority.equals(saved.authority) && saved.catalog > settings.catalog().version();
    return new FormerProxies(file, stands ? saved : none);
  }

  boolean contains(String name) {
    return state.names.contains(name);
  }

  /** Takes the list that the proxies agree on, and the one that the feed had until now. */
  void follow(ProxyMembership before, ProxyMembership agreed, Loop loop) {
    Set<String> current = agreed.names();
    Set<String> names =
        Stream.concat(state.names.stream(), before.names().stream())
            .filter(name -> !current.contains(name))
            .limit(MAX_NAMES)
            .collect(toImmutableSet());
    if (names.equals(state.names)) {
      return;
    }
    state = new Saved(state.authority, agreed.version(), names);
    Path to = file;
    if (to != null) {
      loop.when(loop.offload(Executors.callable(() -> save(to), true)), done -> {}, stopping -> {});
    }
  }

  private synchronized void save(Path to) {
    try {
      DurableFiles.write(to, Json.write(state));
    } catch (IOException e) {
      LOG.warn(
          "can't note in {} which proxies have left ({}); give this feed the newest settings.json",
          to,
          e.toString());
    }
  }
}
