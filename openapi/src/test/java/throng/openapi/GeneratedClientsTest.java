package throng.openapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import okhttp3.Response;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.JSON;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Answer;
import org.openapitools.client.model.Answers;
import org.openapitools.client.model.BatchQuestion;
import org.openapitools.client.model.DensityQuestion;
import org.openapitools.client.model.DensityQuestionV1;
import org.openapitools.client.model.DeviceCountQuestion;
import org.openapitools.client.model.DwellQuestion;
import org.openapitools.client.model.FlowQuestion;
import org.openapitools.client.model.GridQuestion;
import org.openapitools.client.model.Question;
import org.openapitools.client.model.Unit;
import org.openapitools.client.model.WatchQuestion;
import throng.client.Feed;
import throng.client.Report;
import throng.cluster.LocalCluster;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ParameterAdmin;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Parameters;

/**
 * Each question of {@code questions.json} goes through a generated client's own types, and so does
 * its answer. Both must be left as they are when they are sent by hand.
 */
class GeneratedClientsTest {
  private static final Path QUESTIONS = Path.of("src/test/typescript/questions.json");
  private static final long START = Instant.parse("2027-01-05T17:00:00Z").toEpochMilli();
  private static final String QUAY =
      "POLYGON ((10 45, 10.003 45, 10.003 45.002, 10 45.002, 10 45))";

  @TempDir static Path home;
  private static LocalCluster cluster;

  @BeforeAll
  static void feedACrowd() throws IOException {
    Parameters parameters = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
    cluster =
        LocalCluster.create(
            home.resolve("c"),
            ClusterSpec.of(parameters)
                .withFlows()
                .withPlaces(Map.of("Quay", new PlaceDefinition("Quay", QUAY, 0))));
    cluster.tether();
    cluster.start(progress -> {});
    try (AdminClient admin = AdminClient.open(home.resolve("c"))) {
      new ParameterAdmin(admin).setScale(List.of(2.5), List.of());
    }
    try (Feed feed = Feed.connect(cluster.feedFolder(), (tag, epoch, verdict, sent, at) -> {})) {
      // An earlier visit, whose hour closes with the first epochs from the start.
      stand(feed, parameters, START - 4_000_000, 45.001);
      stand(feed, parameters, START - 3_880_000, 45.02);
      stand(feed, parameters, START, 45.001);
    }
  }

  private static void stand(Feed feed, Parameters parameters, long from, double latitude)
      throws IOException {
    for (long time = from; time < from + 120_000; time += 10_000) {
      feed.advanceTo(parameters.epochs().at(time));
      for (int phone = 0; phone < 500; phone++) {
        feed.send(phone, new Report("p" + phone, time + 3000, latitude, 10.001, 0, 0));
      }
    }
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.stop();
    cluster.close();
  }

  @Test
  void theJavaClientLosesNothing() throws Exception {
    ApiClient client = new ApiClient().setBasePath(cluster.partner().url().toString());
    client.setBearerToken(cluster.partnerKey());
    DefaultApi api = new DefaultApi(client.setReadTimeout(60_000));

    for (JsonNode question : questions()) {
      Object answer = ask(api, question.get("path").asText(), question.get("body").toString());
      assertSame(question, Json.MAPPER.readTree(JSON.getGson().toJson(answer)));
    }
    assertOutline(Json.MAPPER.readTree(api.places(null, null).toJson()));
    assertThat(api.metrics(List.of("Quay"), Unit.PEOPLE, null)).contains("unit=\"people\"");
    assertThat(api.zones(null, null, null).getPlaces()).containsExactly("Quay");
    assertThat(api.dwell(new DwellQuestion(), null).getRows().get(0).getMedianSeconds())
        .isNotNull();
    assertThat(api.info().getK()).isEqualTo(Parameters.DEFAULT_K);
  }

  @Test
  void theJavaClientTakesFieldsThatALaterReleaseAdds() throws IOException {
    JsonNode question =
        Json.MAPPER.valueToTree(Map.of("place", "Quay", "from", "-5m", "to", "+5m", "step", "1m"));
    JsonNode answer = cluster.partner().post("/v1/count", question).join().json();
    addToEveryObject(answer);
    assertThat(Answer.fromJson(answer.toString()).getSeries()).hasSize(10);
  }

  private static void addToEveryObject(JsonNode json) {
    json.forEach(GeneratedClientsTest::addToEveryObject);
    if (json instanceof ObjectNode object) {
      object.put("from_a_later_release", 1);
    }
  }

  private static Object ask(DefaultApi api, String path, String body)
      throws ApiException, IOException {
    return switch (path) {
      case "/v1/count" -> api.count(Question.fromJson(body), null);
      case "/v1/grid" -> api.grid(GridQuestion.fromJson(body), null);
      case "/v1/counts" -> api.counts(BatchQuestion.fromJson(body), null);
      case "/v1/flows" -> api.flows(FlowQuestion.fromJson(body), null);
      case "/v1/dwell" -> api.dwell(DwellQuestion.fromJson(body), null);
      case "/v1/watch" -> firstEvent(api, WatchQuestion.fromJson(body));
      case "/region-device-count/v0.2/count" ->
          api.countDevices(DeviceCountQuestion.fromJson(body), null);
      case "/population-density-data/v0.3/retrieve" ->
          api.retrievePopulationDensity(DensityQuestion.fromJson(body), null);
      case "/population-density-data/v1/retrieve" ->
          api.retrievePopulationDensityV1(DensityQuestionV1.fromJson(body), null);
      default -> throw new IllegalArgumentException(path);
    };
  }

  private static Answers firstEvent(DefaultApi api, WatchQuestion question)
      throws ApiException, IOException {
    try (Response response = api.watchCall(question, null, null).execute()) {
      assertThat(response.body().source().readUtf8Line()).startsWith("id: ");
      return Answers.fromJson(response.body().source().readUtf8Line().substring("data: ".length()));
    }
  }

  @Test
  void theTypeScriptClientLosesNothing() throws Exception {
    Path folder = Path.of("target/typescript");
    Files.copy(
        Path.of("src/test/typescript/ask.mts"),
        folder.resolve("ask.mts"),
        StandardCopyOption.REPLACE_EXISTING);
    run(
        folder,
        List.of(
            "npx",
            "--yes",
            "--package=typescript@5.9.3",
            "tsc",
            "--strict",
            "--target",
            "es2022",
            "--module",
            "node16",
            "--outDir",
            "js",
            "ask.mts"));

    JsonNode answers =
        Json.MAPPER.readTree(
            run(
                folder,
                List.of(
                    "node",
                    "js/ask.mjs",
                    cluster.partner().url().toString(),
                    cluster.partnerKey(),
                    questions().toString())));

    for (int i = 0; i < questions().size(); i++) {
      assertSame(questions().get(i), answers.get("answers").get(i));
    }
    assertOutline(answers.get("places"));
    assertThat(answers.at("/zones/features/0/properties/id").asText()).isEqualTo("r0-0");
    assertThat(answers.get("fetched").findValuesAsText("scale")).containsExactly("2.5", "2.5");
    assertThat(answers.get("metrics").asText()).contains("throng_place_present{");
  }

  private static String run(Path folder, List<String> command) throws Exception {
    Process process;
    try {
      process =
          new ProcessBuilder(command)
              .directory(folder.toFile())
              .redirectError(home.resolve("errors").toFile())
              .start();
    } catch (IOException e) {
      assertThat(System.getenv("CI")).as(e.toString()).isNotEqualTo("true");
      return abort("the TypeScript client needs Node.js");
    }
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(out + Files.readString(home.resolve("errors"))).isZero();
    return out;
  }

  private static JsonNode questions() throws IOException {
    return Json.MAPPER.readTree(QUESTIONS.toFile());
  }

  private static void assertSame(JsonNode question, JsonNode answer) throws IOException {
    String path = question.get("path").asText();
    ObjectNode body = question.get("body").deepCopy();
    if (path.equals("/v1/watch")) {
      // But for its alert, an event is the batch's answer.
      JsonNode alert = ((ObjectNode) answer.at("/answers/0")).remove("alert");
      assertThat(alert.at("/forecast/state").asText()).isEqualTo("above");
      body.remove(List.of("above", "above_by_id"));
      path = "/v1/counts";
    }
    var reply = cluster.partner().post(path, body).join();
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    assertThat(
            withoutNulls(answer).equals(GeneratedClientsTest::compare, withoutNulls(reply.json())))
        .as("%s%ngot %s%nfor %s", question, answer, reply.body())
        .isTrue();
  }

  private static void assertOutline(JsonNode places) {
    assertThat(places.at("/features/0/geometry/coordinates/0"))
        .hasSize(5)
        .anyMatch(
            corner -> corner.get(0).asDouble() == 10.003 && corner.get(1).asDouble() == 45.002);
  }

  /** A client may write 1.0 for 1, and a time with its milliseconds. */
  private static int compare(JsonNode one, JsonNode other) {
    return one.isNumber() && other.isNumber()
        ? Double.compare(one.asDouble(), other.asDouble())
        : Comparator.comparing((JsonNode value) -> value.toString().replace(".000Z", "Z"))
            .compare(one, other);
  }

  /**
   * A client may leave out a member that is null, and give an empty list for one that is absent.
   */
  private static JsonNode withoutNulls(JsonNode json) {
    json.forEach(GeneratedClientsTest::withoutNulls);
    if (json.isObject()) {
      json.properties()
          .removeIf(
              member ->
                  member.getValue().isNull()
                      || (member.getValue().isArray() && member.getValue().isEmpty()));
    }
    return json;
  }
}
