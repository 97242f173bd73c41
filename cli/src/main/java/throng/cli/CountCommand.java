package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.partner.GatewayClient;
import throng.cluster.partner.GatewaySelector;
import throng.model.Json;
import throng.net.Settings;

/** {@code throng count}. */
@Command(
    name = "count",
    description = "Ask a gateway how many people were, or will be, in an area.",
    footer = "%nA time is RFC 3339, now, or relative to now, such as -1h or +15m.")
final class CountCommand implements Callable<Integer> {
  private static final String CIRCLE = "LON,LAT,METRES";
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

  @ArgGroup(multiplicity = "1")
  private Where where;

  @Option(names = "--from", paramLabel = "T", description = "Default: the newest epoch.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Default: the one epoch at --from.")
  private @Nullable String to;

  @Option(names = "--step", paramLabel = "S", description = "Add a series, such as by 1m.")
  private @Nullable String step;

  @Option(
      names = "--forecast",
      description = "With --json, add the forecast fields, as --step does.")
  private @Nullable Boolean forecast;

  @Option(
      names = "--event",
      paramLabel = "START/END",
      description = "The coming event, or an earlier one of its kind. Give it once for each.")
  private List<String> events = List.of();

  @Mixin private OutputOption output;

  private static final class Where {
    @Option(names = "--area", paramLabel = "FILE", description = "An area, as GeoJSON.")
    @Nullable Path area;

    @Option(names = "--place", paramLabel = "NAME", description = "A named place.")
    @Nullable String place;

    @Option(names = "--circle", paramLabel = CIRCLE, description = "A centre and a radius.")
    @Nullable String circle;
  }

  @Override
  public Integer call() throws IOException {
    ObjectNode question = question();
    try {
      JsonNode answer = partner().count(question);
      output.print(answer, AnswerText.of(answer, mayHoldBackLess()));
    } catch (GatewayClient.Refusal refusal) {
      if (output.json()) {
        System.out.println(refusal.body());
      }
      throw refusal;
    }
    return ExitCode.OK;
  }

  private boolean mayHoldBackLess() throws IOException {
    return dir != null
        && ClusterFolder.exists(dir)
        && Settings.read(FolderResolver.operator(dir)).parameters().holdback() > 0;
  }

  private ObjectNode question() throws IOException {
    ObjectNode question = Json.MAPPER.createObjectNode();
    if (where.area != null) {
      question.set("area", Inputs.json(where.area));
    }
    if (where.circle != null) {
      List<Double> circle = Values.numbers(where.circle, CIRCLE);
      ObjectNode area = question.putObject("area").put("type", "Circle");
      area.putArray("center").add(circle.get(0)).add(circle.get(1));
      area.put("radius", circle.get(2));
    }
    for (String event : events) {
      List<String> times = Splitter.on('/').trimResults().splitToList(event);
      if (times.size() != 2) {
        throw new IllegalArgumentException("--event: '" + event + "' is not START/END");
      }
      question
          .withArrayProperty("events")
          .addObject()
          .put("start", times.get(0))
          .put("end", times.get(1));
    }
    question.put("place", where.place).put("from", from).put("to", to).put("step", step);
    return question.put("forecast", forecast).removeNulls();
  }

  private GatewayClient partner() throws IOException {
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
