package throng.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import throng.cli.command.Inputs;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.partner.GatewayClient;
import throng.cluster.partner.GatewaySelector;
import throng.net.Settings;

/** Which gateway to ask, and with which key. */
final class PartnerOptions {
  private static final String KEY_VARIABLE = "THRONG_KEY";

  @Option(names = "--dir", paramLabel = "D", description = "The cluster's or an operator's folder.")
  private @Nullable Path dir;

  @Option(names = "--url", description = "A gateway's address, in place of --dir.")
  private @Nullable URI url;

  @Option(
      names = "--key",
      description = "A partner key. Default: " + KEY_VARIABLE + ", or the folder's partner.key.")
  private @Nullable String key;

  @Option(names = "--ca", paramLabel = "FILE", description = "The authority to trust for --url.")
  private @Nullable Path authority;

  /** Whether the user made the cluster, and could make one that holds fewer phones back. */
  boolean mayHoldBackLess() throws IOException {
    return dir != null
        && ClusterFolder.exists(dir)
        && Settings.read(FolderResolver.operator(dir)).parameters().holdback() > 0;
  }

  /** The same whenever the same cluster is meant in the same way. */
  String cluster() {
    return url != null || dir == null ? String.valueOf(url) : dir.toAbsolutePath().normalize() + "";
  }

  GatewayClient connect() throws IOException {
    String secret = key != null ? key : System.getenv(KEY_VARIABLE);
    if (secret == null && dir != null) {
      secret = FolderResolver.partnerKey(dir);
    }
    if (secret != null && url != null) {
      return authority == null
          ? new GatewayClient(url, secret)
          : new GatewayClient(url, secret, trust(authority));
    }
    if (secret != null && dir != null) {
      return GatewaySelector.partner(dir, secret);
    }
    throw new IllegalArgumentException("give --dir, or --url and --key");
  }

  private static SSLContext trust(Path certificate) throws IOException {
    try (InputStream in = Inputs.open(certificate)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(certificate + " is not a PEM certificate", e);
    }
  }
}
