package throng.net.rpc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import throng.model.Catalog;
import throng.model.Role;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/**
 * Keeps feeds and proxies to one phone key. A phone that is hashed under two keys is two of a
 * group's k users.
 *
 * <p>A proxy states its key's fingerprint as each link opens, and a caller with another key hangs
 * up. A proxy stops if most proxies have another.
 */
public final class PhoneKeyCheck {
  /** The greeting's field. Releases up to 0.5.0 lack it. */
  private static final String FINGERPRINT = "phoneKeyFingerprint";

  private final Optional<String> own;
  private final int proxies;
  private final Consumer<String> stop;
  private final Set<String> dissenters = new TreeSet<>();

  public PhoneKeyCheck(Credentials credentials, Catalog catalog, Consumer<String> stop) {
    own = credentials.phoneKeyFingerprint();
    proxies = catalog.nodes(Role.PROXY).size();
    this.stop = stop;
  }

  ObjectNode stateIn(ObjectNode greeting) {
    own.ifPresent(fingerprint -> greeting.put(FINGERPRINT, fingerprint));
    return greeting;
  }

  Optional<String> refusal(Identity node, JsonNode greeting) {
    if (own.isEmpty() || greeting.path(FINGERPRINT).asText(own.get()).equals(own.get())) {
      dissenters.remove(node.name());
      return Optional.empty();
    }
    String remedy = "; copy the current one from the cluster's folder";
    // One node's word must not be enough to stop another.
    if (dissenters.add(node.name()) && dissenters.size() == Math.max(2, proxies / 2 + 1)) {
      stop.accept("its phone.pem is not that of " + String.join(" and ", dissenters) + remedy);
    }
    return Optional.of("its phone.pem differs from this folder's" + remedy);
  }
}
