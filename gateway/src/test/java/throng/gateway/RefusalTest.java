package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.net.http.Request;

/** Each mistake gets its status, its field and its cause. The newest epoch ends at 16:00. */
class RefusalTest {
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.expiredBefore = START - 400 * 8640;
    cluster.publisher.publish(START - 1);
    cluster.world.runFor(100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'from':'2027-01-05T25:00:00'      | 400 | from          | is not an RFC 3339 time
          'from':'2027-02-30T15:00:00Z'     | 400 | from          | is not an RFC 3339 time
          'from':'2027-01-05'               | 400 | from          | the start of its day
          'from':'yesterday'                | 400 | from          | is not an RFC 3339 time
          'from':1799164800                 | 400 | from          | must be a string
          'from':'-15'                      | 400 | from          | length of time
          'from':'-1m','to':'-2m'           | 400 | to            | is before
          'to':'-2m'                        | 400 | from          | is needed
          'from':'now','to':'+61m'          | 400 | to            | horizon
          'from':'9999-01-01T00:00:00Z'     | 400 | from          | horizon
          'from':'+999999999d'              | 400 | from          | horizon
          'from':'-367d','to':'now'         | 400 | from          | at most 366d
          'from':'1970-01-01T00:00:00Z'     | 410 | from          | expired
          'from':'-401d','to':'-399d'       | 410 | from          | expired
          'from':'-999999999d','to':'now'   | 410 | from          | expired
          'step':'15s'                      | 400 | step          | multiple of the epoch
          'step':'0s'                       | 400 | step          | longer than zero
          'step':-10                        | 400 | step          | longer than zero
          'step':NaN                        | 400 | step          | length of time
          'step':[]                         | 400 | step          | length of time
          'from':'-2d','to':'now','step':10 | 400 | step          | 17280 points
          'max_staleness':'soon'            | 400 | max_staleness | length of time
          'form':'-1h'                      | 400 | form          | no such field
          'area':{}                         | 400 | area          | not both
          'from':'now','from':'-1h'         | 400 | body          | Duplicate field
          """)
  void aBadFieldIsNamed(String fields, int status, String field, String cause) {
    check(cluster.count("{'place':'Quay Station'," + fields + "}"), status, field, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                           | 400 | body        | JSON object
          []                                                           | 400 | body        | JSON object
          {'place':                                                    | 400 | body        | line 1
          {'place':'Quay Station'} x                                   | 400 | body        | not JSON
          {}                                                           | 400 | area        | 'place'
          {'place':'Key Station'}                                      | 400 | place       | 'Quay Station'
          {'area':{'type':'Circle','center':[45.05,10.1],'radius':99}} | 422 | area        | swap
          {'area':{'type':'Circle','center':[10.1,-96],'radius':99}}   | 400 | area.center | -96
          {'area':{'type':'Circle','center':[10.1,NaN],'radius':99}}   | 400 | area.center | area.center
          {'area':{'type':'Circle','center':[10.1,45.1],'radius':-1}}  | 400 | area.radius | area.radius
          """)
  void aBadBodyIsExplained(String body, int status, String field, String cause) {
    check(cluster.count(body), status, field, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'bbox':[10,45,10.1]}        | 400 | bbox    | four numbers
          {'bbox':[10.1,45,10,45.1]}   | 400 | bbox    | west < east
          {'bbox':[10,NaN,10.1,45.1]}  | 400 | bbox    | south < north
          {'bbox':[45,10,45.1,10.1]}   | 422 | bbox    | outside
          {'cell':300}                 | 400 | cell    | doubled
          {'time':'+2h'}               | 400 | time    | horizon
          {'time':'-401d'}             | 410 | time    | expired
          {'regions':'yes'}            | 400 | regions | true or false
          """)
  void aBadHeatMapIsExplained(String body, int status, String field, String cause) {
    check(cluster.post("/v1/grid", body), status, field, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | /v1/count?from=-1h&to=now        | from   | goes in the body
          POST | /v1/count?format=csv&format=json | format | more than once
          POST | /v1/count?format=xml             | format | json or csv
          POST | /v1/grid?format=xml              | format | or geojson
          POST | /v1/grid?time=now                | time   | no such parameter
          GET  | /v1/places?format=csv            | format | must be json
          GET  | /v1/places?name=Quay             | name   | no such parameter
          GET  | /v1/info?format=yaml             | format | must be json
          """)
  void anAddressIsNotIgnored(String method, String uri, String field, String cause) {
    check(
        cluster.call(GatewayCluster.request(GatewayCluster.KEY, method, uri, "")),
        400,
        field,
        cause);
  }

  @Test
  void aMisplacedFieldIsNotIgnored() {
    String feature =
        "{'type':'Feature','geometry':" + GatewayCluster.polygon(GatewayCluster.STATION);
    check(cluster.count("{'area':" + feature + ",'from':'-1h'}}"), 400, "area.from", "beside");
    Request filter =
        GatewayCluster.request(GatewayCluster.KEY, "GET", "/v1/places", "{'name':'Quay'}");
    check(cluster.call(filter), 400, "name", "takes none");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/count | text/csv;q=0.1, application/json  | application/json
          /v1/count | application/json;q=0.5, Text/CSV  | text/csv
          /v1/count | text/csv, application/json        | text/csv
          /v1/count | application/json, text/csv        | application/json
          /v1/count | */*, text/csv; charset=utf-8      | text/csv
          /v1/count | text/csv;q=0                      | application/json
          /v1/count | text/csv;q=0, */*                 | application/json
          /v1/count | text/html, *; q=.2, */*; q=.2     | application/json
          /v1/count | text/plain                        | application/json
          /v1/count | application/geo+json, */*;q=0.1   | application/json
          /v1/count | application/geo+json              | application/problem+json
          /v1/grid  | application/geo+json              | application/geo+json
          """)
  void acceptIsWeighed(String path, String accept, String type) {
    String body = path.equals("/v1/grid") ? "{}" : "{'place':'Quay Station','step':'10s'}";
    Request request = GatewayCluster.request(GatewayCluster.KEY, "POST", path, body);
    request.headers().add("Accept", accept);

    assertThat(cluster.call(request).response().headers().get("Content-Type")).startsWith(type);
  }

  @Test
  void aBodyOfTooManyValuesIsRefusedBeforeItFillsTheHeap() {
    check(cluster.count("{'area':[" + "{},".repeat(600_000) + "{}]}"), 400, "body", "too large");
  }

  @Test
  void aNameIsFoundInAnySpellingThatLooksTheSame() {
    GatewayCluster own = new GatewayCluster(1, ClockSource.FEED);
    own.publisher.publish(START - 1);
    own.get("/v1/places");
    String shape = GatewayCluster.wkt(new Bounds(10.01, 45.01, 10.02, 45.02));
    Place hall = new Place(2, "Su\u0308d Hall", shape, Place.ALWAYS, Place.FOREVER);
    PartnerKey key = new PartnerKey("k", PartnerKey.hashOf(GatewayCluster.KEY), 1e6, 1e9, false);
    own.publisher.change(List.of(hall), List.of(key));
    own.world.runFor(3000);

    assertThat(own.get("/v1/places").text()).contains(hall.name());
    for (String name : List.of(hall.name(), "Süd Hall", " Süd\u00a0Hall")) {
      assertThat(own.count("{'place':'" + name + "'}").status()).as(name).isEqualTo(200);
    }
  }

  @Test
  void deepNestingIsRefused() {
    check(cluster.count("{'area':" + "[".repeat(100_000)), 400, "body", "nesting");
  }

  @Test
  void csvNeedsASeries() {
    check(cluster.post("/v1/count?format=csv", "{'place':'Quay Station'}"), 400, "step", "CSV");
  }

  private static void check(GatewayCluster.Reply reply, int status, String field, String cause) {
    JsonNode problem = reply.json();
    assertThat(reply.status()).as(reply.text()).isEqualTo(status);
    assertThat(reply.response().headers())
        .containsEntry("Content-Type", "application/problem+json");
    assertThat(problem.get("status").asInt()).isEqualTo(status);
    assertThat(problem.get("field").asText()).startsWith(field);
    assertThat(problem.get("detail").asText()).startsWith(field).contains(cause);
  }
}
