package throng.kafka;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportLayout;
import throng.kafka.format.Format;
import throng.model.LocalPaths;

/** The file of {@code feed --kafka}: a consumer's properties, and a few of Throng's own. */
public final class TopicSettings {
  private static final int MAX_BYTES = 1 << 20;

  /** The others are properties of a registry's own deserializer. */
  private static final Pattern SCHEMA_OF_ID =
      Pattern.compile("schema\\.(?!(?:registry|reflection|format|id)\\b)([\\w.-]+)");

  /** Where Kafka's own defaults would cost counts. {@code journal/reading-kafka.md} says why. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic"),
          Map.entry(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest"),
          Map.entry(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false"),
          Map.entry(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed"),
          Map.entry(ConsumerConfig.METADATA_MAX_AGE_CONFIG, "2000"),
          Map.entry(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "2000"),
          Map.entry(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG, "10000"),
          Map.entry(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, "131072"),
          Map.entry(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, "8388608"),
          Map.entry(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, "65536"),
          Map.entry(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "100"),
          Map.entry(ConsumerConfig.RECEIVE_BUFFER_CONFIG, "-1"));

  /** Under the other protocol, the broker sets these. */
  private static final Map<String, String> CLASSIC_DEFAULTS =
      Map.of(
          ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG,
              CooperativeStickyAssignor.class.getName(),
          ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "6000",
          ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, "500");

  private final Path file;
  private final Map<String, String> properties = new TreeMap<>();
  private final String topic;
  private final Format format;

  /** Throws an {@link IllegalArgumentException} that says what is wrong with the file. */
  public TopicSettings(Path file, InputStream in) throws IOException {
    this.file = file;
    byte[] bytes = in.readNBytes(MAX_BYTES + 1);
    String text = new String(bytes, StandardCharsets.UTF_8).replace("\uFEFF", "");
    check(bytes.length <= MAX_BYTES && text.indexOf(0) < 0, "it is not a properties file in UTF-8");
    Properties given = new Properties();
    given.load(new StringReader(text));
    given
        .stringPropertyNames()
        .forEach(name -> properties.put(name, given.getProperty(name).strip()));

    topic = Objects.requireNonNullElse(take("topic"), "");
    check(topic.matches("[\\w.-]{1,249}"), "'topic' must name one topic, as in topic=locations");
    check(
        properties.containsKey(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
        "'bootstrap.servers' must name a broker, as in bootstrap.servers=kafka1:9092");
    format = takeFormat();
  }

  private Format takeFormat() {
    String name = Objects.requireNonNullElse(take("format"), "json");
    Format.Kind kind =
        Enums.getIfPresent(Format.Kind.class, Ascii.toUpperCase(name))
            .toJavaUtil()
            .orElseThrow(() -> mistake("'format' must be one of " + List.of(Format.Kind.values())));
    Path schema = takePath("schema");
    Map<String, Path> schemas = new HashMap<>();
    for (String key : List.copyOf(properties.keySet())) {
      Matcher id = SCHEMA_OF_ID.matcher(key);
      Path path = id.matches() ? takePath(key) : null;
      if (path != null) {
        schemas.put(Format.schemaId(id.group(1)), path);
      }
    }
    boolean hasSchema = schema != null || !schemas.isEmpty();
    check(hasSchema || !kind.needsSchema(), "format=" + kind + " needs schema=FILE");
    check(!hasSchema || kind.needsSchema(), "'schema' needs format=avro or format=protobuf");
    String header = take("header");
    check(header == null || kind == Format.Kind.CSV, "'header' needs format=csv");
    String message = take("message");
    check(message == null || kind == Format.Kind.PROTOBUF, "'message' needs format=protobuf");
    String prefix = take("prefix");
    check(prefix == null || prefix.matches("(?i)true|false"), "'prefix' must be true or false");
    return new Format(
        kind, schema, schemas, message, header, prefix == null ? null : Boolean.valueOf(prefix));
  }

  private @Nullable String take(String name) {
    return Strings.emptyToNull(properties.remove(name));
  }

  private @Nullable Path takePath(String name) {
    String value = take(name);
    Path path = value == null ? null : file.resolveSibling(LocalPaths.parse(value));
    check(
        path == null || Files.isRegularFile(path),
        "'%s' names %s, which is not a file".formatted(name, path));
    return path;
  }

  public String topic() {
    return topic;
  }

  public Format format() {
    return format;
  }

  /** What the user should know of properties that have no effect. A plug-in may still read them. */
  List<String> cautions() {
    List<String> cautions = new ArrayList<>();
    Set<String> unknown = Sets.difference(properties.keySet(), ConsumerConfig.configNames());
    if (!unknown.isEmpty()) {
      cautions.add(
          file
              + ": Kafka's consumer has no property "
              + unknown.stream().map(ReportLayout::quoted).collect(Collectors.joining(", ")));
    }
    if (Boolean.parseBoolean(properties.get(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG))) {
      cautions.add(
          file + ": 'enable.auto.commit' is ignored; offsets are committed after verdicts");
    }
    return cautions;
  }

  /** The consumer's properties, with this group unless they name one. */
  Map<String, Object> consumer(String group) {
    Map<String, Object> all = new HashMap<>(DEFAULTS);
    all.put(ConsumerConfig.GROUP_ID_CONFIG, group);
    if (properties
        .getOrDefault(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic")
        .equalsIgnoreCase("classic")) {
      all.putAll(CLASSIC_DEFAULTS);
    }
    all.putAll(properties);
    all.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    return all;
  }

  /** Those of a client that joins no group. */
  Map<String, Object> withoutGroup() {
    Map<String, Object> all = consumer("");
    all.remove(ConsumerConfig.GROUP_ID_CONFIG);
    all.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    return all;
  }

  /** Those of a {@link LogProbe}'s consumer, which waits for nothing and stays where it is put. */
  Map<String, Object> probe() {
    Map<String, Object> all = withoutGroup();
    all.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-probe");
    all.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    all.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, "1");
    all.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "5");
    all.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, LogProbe.SAMPLE_RECORDS);
    return all;
  }

  /** For a {@link Rereader}. */
  Map<String, Object> rereading() {
    Map<String, Object> all = withoutGroup();
    all.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-reread");
    all.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    return all;
  }

  KafkaConsumer<byte[], byte[]> open(Map<String, Object> consumer) throws IOException {
    return open(consumer, new ByteArrayDeserializer());
  }

  KafkaConsumer<byte[], byte[]> open(Map<String, Object> consumer, ByteArrayDeserializer values)
      throws IOException {
    return start(() -> new KafkaConsumer<>(consumer, new ByteArrayDeserializer(), values));
  }

  Admin openAdmin() throws IOException {
    Map<String, Object> all = withoutGroup();
    all.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-admin");
    // Unlike a consumer, it refuses a value that is under the timeout of a request.
    all.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    return start(() -> Admin.create(all));
  }

  private <T> T start(Supplier<T> client) throws IOException {
    try {
      return client.get();
    } catch (KafkaException e) {
      String cause = file + ": " + KafkaErrors.describe(e);
      // systemd does not restart a feed whose settings are wrong.
      if (KafkaErrors.isOutage(e)) {
        throw new IOException(cause, e);
      }
      throw new IllegalArgumentException(cause, e);
    }
  }

  private void check(boolean holds, String rule) {
    if (!holds) {
      throw mistake(rule);
    }
  }

  private IllegalArgumentException mistake(String rule) {
    return new IllegalArgumentException(file + ": " + rule);
  }
}
