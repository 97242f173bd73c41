package throng.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.FlowCity.EAST;
import static throng.gateway.FlowCity.MIDNIGHT;
import static throng.gateway.FlowCity.QUAY;
import static throng.gateway.FlowCity.STADIUM;
import static throng.gateway.FlowCity.WEST;
import static throng.gateway.FlowCity.between;
import static throng.gateway.FlowCity.hour;
import static throng.gateway.FlowCity.row;
import static throng.gateway.FlowCity.slot;
import static throng.gateway.FlowCity.time;
import static throng.model.Completeness.WHOLE;
import static throng.model.flows.DurationBins.NONE;
import static throng.model.flows.FlowLevel.GROUP;
import static throng.model.flows.FlowLevel.REGION;
import static throng.model.flows.FlowLevel.ZONE;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.gateway.GatewayCluster.Reply;
import throng.index.area.GeoJson;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.FlowChange;
import throng.model.FlowProgress;
import throng.model.Grid;
import throng.model.KeyScope;
import throng.model.Place;
import throng.model.PositionDoubt;
import throng.model.ScaleChange;
import throng.model.VaguePhones;
import throng.model.Zoning;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;

/** What partners get from {@code /v1/flows}, {@code /v1/dwell} and {@code /v1/zones}. */
class FlowAnswerTest {
  private static final String PAIR = "'origins':'west','destinations':['east'],";
  private static final FlowRow COMMUTE = row(GROUP, WEST, EAST, 500, 20);
  private static final FlowRow[] RUSH = {
    COMMUTE,
    row(GROUP, EAST, WEST, 40, NONE),
    row(GROUP, WEST, STADIUM, 300, NONE),
    row(GROUP, EAST, QUAY, 60, NONE),
    row(GROUP, QUAY, STADIUM, 200, 24),
    new FlowRow(GROUP, FlowPairs.visit(1), 4000, 14, 21),
    row(REGION, 1, 1, 900, NONE)
  };

  private final FlowCity city = new FlowCity();

  @Test
  void hoursAddUpAndABlankOneRaisesOnlyTheBounds() {
    city.leadIn();
    city.release(0, RUSH);
    city.release(1);
    city.release(2, row(GROUP, WEST, EAST, 100, 30));

    JsonNode answer = city.flows(PAIR + between(10, 130));
    assertThat(answer.toString().replace('"', '\''))
        .isEqualTo(
            "{'from':'2027-01-04T00:00:00Z','to':'2027-01-04T03:00:00Z','level':'group','unit':'phones',"
                + "'closed':true,'closed_until':'2027-01-04T03:00:00Z','complete':true,'gaps':[],"
                + "'withheld_at_most':777,'rows':[{'time':'2027-01-04T00:00:00Z',"
                + "'origin':'west','origin_name':'west','origin_type':'group',"
                + "'destination':'east','destination_name':'east','destination_type':'group',"
                + "'trips':{'count':600,'min':600,'max':1299,'estimate':{'value':820,'low':763,'high':1160}},"
                + "'median_seconds':547,'withheld_at_most':259,'data_share':1,'complete':true,'closed':true}]}");
    assertThat(
            rows(
                city.flows(PAIR + between(0, 180) + ",'step':'1h'"),
                "/trips/max",
                "/median_seconds"))
        .containsExactly("720 547", "259 null", "320 1699");
    assertThat(rows(city.flows(between(0, 180) + ",'step':'2h'"), "/time", "/origin", "/trips/max"))
        .containsExactly(time(0) + " west 979", time(0) + " east 519", time(120) + " west 320");
    assertThat(city.flows("").get("from").asText()).isEqualTo(time(120));
  }

  @Test
  void aBlockWithAHigherKRaisesItsHoursBoundOnce() {
    city.prepare(0, hour(0), COMMUTE);
    FlowBlock first = city.publisher.flowBlocks.get(0);
    city.publisher.flowBlocks.set(
        0, new FlowBlock(0, first.period(), 0, new FlowRules(40, 1), 0, List.of()));
    city.publisher.publish(MIDNIGHT + 81);

    assertThat(city.flows("").get("withheld_at_most").asInt()).isEqualTo(299);
    assertThat(rows(city.flows(""), "/trips/max")).containsExactly("720");
  }

  @Test
  void aStarNeverCountsATripTwice() {
    city.release(0, RUSH);

    assertThat(pairs("")).containsExactly("west east 500", "east west 40");
    assertThat(pairs("'level':'region'")).containsExactly("all all 900");
    assertThat(pairs("'destinations':'=Stadium'")).containsExactly("west s2 300");
    assertThat(pairs("'destinations':'place:*'"))
        .containsExactly("west s2 300", "east Quay Station 60");
    assertThat(pairs("'origins':'Quay Station'")).containsExactly("Quay Station s2 200");
    assertThat(pairs("'origins':['place:*','zone:east'],'destinations':'place:s2'"))
        .containsExactly("Quay Station s2 200", "east s2 0");
    assertThat(
            rows(
                city.dwell(""),
                "/place",
                "/visits/estimate/value",
                "/median_seconds",
                "/p90_seconds"))
        .containsExactly("Quay Station 4490 277 613");
  }

  @Test
  void anAddressGivesTheSameAndCsvKeepsNamesAsText() {
    city.leadIn();
    city.release(0, RUSH);

    assertThat(city.get("/v1/flows?origins=west,east&destinations=s2&level=group").text())
        .isEqualTo(
            city.ask(0, "/v1/flows", "'origins':['west','east'],'destinations':'s2'").text());
    assertThat(city.get("/v1/flows?origins=west,east&destinations=s2&format=csv").text().lines())
        .containsExactly(
            "time,origin,origin_name,origin_type,destination,destination_name,destination_type,estimate,"
                + "low,high,count,min,max,median_seconds,withheld_at_most,data_share,complete,closed,blur,unit,scale",
            time(0)
                + ",west,west,group,s2,'=Stadium,place,522,377,762,300,300,630,,0,1,true,true,,phones,",
            time(0) + ",east,east,group,s2,'=Stadium,place,,,,,,369,,369,1,true,true,,phones,");
    assertThat(city.get("/v1/dwell?format=csv&time_zone=Europe/Rome").text().lines().skip(1))
        .containsExactly(
            "2027-01-04T01:00:00+01:00,Quay Station,Quay Station,4490,3818,4868,4000,4000,4330,277,613,0,1,true,true,,phones,");
    JsonNode zones = city.get("/v1/zones").json();
    assertThat(zones.findValuesAsText("id")).containsExactly("west", "east");
    assertThat(zones.get("places").toString()).isEqualTo("[\"Quay Station\",\"s2\"]");
    assertThat(GeoJson.shape(zones.at("/features/0/geometry"), "").getArea())
        .isCloseTo(0.014, within(1e-9));
  }

  @Test
  void anHourIsOpenUntilItIsReleasedOrGivenUpAndThenNeverChanges() {
    city.leadIn();
    city.release(0, COMMUTE);
    city.runUntil(130);
    String asked = PAIR + between(0, 180) + ",'step':'1h'";
    assertThat(rows(city.flows(asked), "/trips/count", "/closed", "/complete"))
        .containsExactly("500 true true", " false null", " false null");
    assertThat(city.flows(asked).get("closed_until").asText()).isEqualTo(time(60));

    // The second hour is passed over, and the third comes after its three hours.
    city.publisher.flowProgress = new FlowProgress(slot(120), Place.ALWAYS, Place.ALWAYS);
    city.publisher.publishGap(MIDNIGHT + 358);
    assertThat(rows(city.flows(asked), "/closed", "/complete"))
        .containsExactly("true true", "true false", "false null");
    city.runUntil(360);
    String closed = city.ask(0, "/v1/flows", asked).text();
    assertThat(city.flows(asked).get("gaps").toString()).contains(time(60), time(180));
    assertThat(city.flows(asked).get("closed").asBoolean()).isTrue();

    city.carry(360, 0, hour(2), COMMUTE);
    city.change(
        new FlowChange(
            slot(400), false, Zoning.of(List.of(FlowCity.zone("x", "y", FlowCity.A))), List.of()));
    city.cluster.servers.get(0).crash();
    city.publisher.publish(MIDNIGHT + 3000);
    city.cluster.world.runFor(3000);
    assertThat(List.of(city.ask(0, "/v1/flows", asked), city.ask(1, "/v1/flows", asked)))
        .allMatch(reply -> reply.text().equals(closed));
  }

  @Test
  void aDeclaredGapTakesItsFlowsFromTheCache() {
    city.release(0, COMMUTE);
    city.runUntil(90);
    assertThat(pairs("")).containsExactly("west east 500");

    city.publisher.declareGap(MIDNIGHT + 81, MIDNIGHT + 83);
    assertThat(pairs("")).isEmpty();
    assertThat(city.flows("").get("gaps")).hasSize(1);
  }

  /** Its riders may have boarded where the fault was, and so seem to come from the next stop. */
  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void aLegToAPlaceIsIncompleteAfterAFaultAnywhere(int estimator, boolean complete) {
    city.publisher.nameEstimator(estimator);
    city.leadIn();
    city.runUntil(10);
    city.publisher.completeness = deadInTheEast();
    city.runUntil(11);
    city.publisher.completeness = Completeness.COMPLETE;
    city.release(0);
    String fromWest = between(0, 60) + ",'origins':'west','destinations':";

    assertThat(city.flows(fromWest + "'Quay Station'").findValuesAsText("complete"))
        .containsExactly(String.valueOf(complete), String.valueOf(complete));
    assertThat(city.flows(fromWest + "'west'").findValuesAsText("complete")).containsOnly("true");
    assertThat(city.dwell(between(0, 60) + ",'places':'Quay Station'").findValuesAsText("complete"))
        .containsOnly("true");
  }

  private Completeness deadInTheEast() {
    Grid grid = city.publisher.grid();
    int dead = grid.nearestTile((int) grid.x(10.16), (int) grid.y(45.1));
    return new Completeness(
        WHOLE,
        WHOLE,
        new Patch(0, 9000, 3000, State.COMPLETE),
        List.of(new Patch(grid.district(dead), 9000, 3000, State.COMPLETE)),
        List.of(new Patch(Grid.tileOfPatch(grid.quarterPatch(dead)), 0, 3000, State.COMPLETE)),
        List.of(new Patch(dead, 0, 3000, State.SHORT)));
  }

  @Test
  void aFaultShowsOnlyWhereItWasAndForAsLongAsATripLasts() {
    city.leadIn(-196);
    city.release(0);
    city.release(1);
    city.runUntil(201);
    city.carry(201, 1, hour(2));
    city.runUntil(250);
    city.publisher.completeness = deadInTheEast();
    city.runUntil(251);
    city.publisher.completeness = Completeness.COMPLETE;
    city.release(3);
    city.publisher.completeness = Completeness.everywhere(State.UNDECLARED);
    city.release(4);
    city.publisher.completeness = Completeness.COMPLETE;
    city.publisher.publishGap(MIDNIGHT + 322);
    city.release(5);

    String hours = between(0, 360) + ",'step':'1h'";
    assertThat(rows(city.flows(PAIR + hours), "/complete"))
        .containsExactly("false", "true", "false", "false", "false", "false");
    assertThat(rows(city.flows("'origins':'west','destinations':'west'," + hours), "/complete"))
        .containsExactly("false", "true", "false", "true", "null", "false");
    assertThat(city.flows(between(180, 240)).get("complete").toString()).isEqualTo("false");
  }

  @Test
  void coarsePositionsGiveNoTimes() {
    city.publisher.state(doubt(3, 700));
    city.release(0, COMMUTE);
    city.publisher.state(doubt(100, 700));
    city.release(1, RUSH);
    city.publisher.state(doubt(60, 20));
    city.release(2, row(GROUP, WEST, EAST, 500, 30));

    assertThat(city.flows(PAIR + between(60, 120)).findValue("estimate").toString())
        .isEqualTo("{\"value\":610,\"low\":448,\"high\":790}");
    assertThat(city.get("/v1/dwell?format=csv&from=" + time(60)).text())
        .contains(",4165,3272,,4000,");
    assertThat(
            rows(city.flows(PAIR + between(0, 180) + ",'step':'1h'"), "/median_seconds", "/blur"))
        .containsExactly("547 ", "null 700", "1699 ");
  }

  /** With 20% of the positions old, phones report about once a minute. With 80%, every three. */
  @ParameterizedTest
  @CsvSource({"4, 20, 20, 547", "4, 80, 20, null", "4, 80, 30, 1699", "3, 80, 20, 547"})
  void aTimeThatIsShortBesideTheReportsIntervalIsWithheld(
      int estimator, int old, int bin, String seconds) {
    city.publisher.state(doubt(old, 0));
    city.runUntil(81);
    city.publisher.nameEstimator(estimator);
    city.release(0, row(GROUP, WEST, EAST, 500, bin));

    assertThat(city.flows(PAIR + between(0, 60)).findValuesAsText("median_seconds"))
        .containsExactly(seconds);
  }

  @Test
  void legsAtPlacesMakeUpForTheVisitsBetweenReports() {
    FlowRow[] rows = {
      COMMUTE,
      row(GROUP, WEST, QUAY, 835, NONE),
      row(GROUP, WEST, STADIUM, 835, NONE),
      row(GROUP, QUAY, STADIUM, 835, NONE),
      new FlowRow(GROUP, FlowPairs.visit(1), 835, 9, NONE),
      new FlowRow(GROUP, FlowPairs.visit(2), 835, 45, NONE)
    };
    city.release(0, rows);
    city.publisher.state(doubt(25, 0));
    city.release(1, rows);
    city.carry(
        1461,
        0,
        new FlowPeriod(slot(0), slot(1440), true),
        row(ZONE, 1, QUAY, 835, NONE),
        row(ZONE, 1, STADIUM, 835, NONE));
    String hours = between(0, 120) + ",'step':'1h'";
    String value = "/trips/estimate/value";

    // Half of the quay's visits last under 157 s, and of the stadium's under 2.6 hours.
    assertThat(rows(city.dwell(hours), "/place", "/visits/estimate/value"))
        .containsExactly("Quay Station 1142", "s2 1002", "Quay Station 1191", "s2 1003");
    assertThat(rows(city.flows(hours + ",'destinations':'Quay Station'"), value))
        .containsExactly("1142", "1191");
    assertThat(rows(city.flows(between(0, 60) + ",'origins':'Quay Station'"), value))
        .containsExactly("1144");
    assertThat(rows(city.flows(between(0, 60) + ",'destinations':'east'"), value))
        .containsExactly("610");
    String day = between(0, 1440) + ",'level':'zone','origins':'a','destinations':";
    assertThat(rows(city.flows(day + "['Quay Station','s2']"), "/destination", value))
        .containsExactly("Quay Station 1158", "s2 1002");

    city.use(new KeyScope(GatewayCluster.wkt(FlowCity.A), List.of(), 0, 0, 0, List.of()));
    assertThat(rows(city.flows(day + "'s2'"), value))
        .as("it does not give away the dwell time of a place outside the key's area")
        .containsExactly("1136");
  }

  @Test
  void aDayIsLocalAndAnIdOutlastsNewZonesAndAChangeOfScale() {
    city.publisher.setTimeZone(ZoneId.of("Europe/Rome"));
    city.publisher.addScale(new ScaleChange(Place.ALWAYS, List.of(2.0), List.of()));
    city.publisher.addScale(new ScaleChange(slot(1380), List.of(3.0), List.of()));
    city.change(
        new FlowChange(
            slot(600),
            null,
            Zoning.of(
                List.of(FlowCity.zone("c", "g", FlowCity.C), FlowCity.zone("a", "g", FlowCity.A))),
            null));
    city.carry(
        1401,
        0,
        new FlowPeriod(slot(-60), slot(1380), true),
        row(ZONE, 1, 3, 90, NONE),
        row(ZONE, 2, 3, 50, NONE));
    city.carry(2841, 0, new FlowPeriod(slot(1380), slot(2820), true), row(ZONE, 2, 1, 190, NONE));

    String days = "'level':'zone','from':'2027-01-04','to':'2027-01-06'";
    assertThat(rows(city.flows(days), "/origin", "/destination", "/trips/count", "/data_share"))
        .containsExactly("a c 280 1", "b c 50 0.5");
    assertThat(
            rows(
                city.flows(days + ",'origins':'a','step':'1d','unit':'people'"),
                "/time",
                "/trips/count",
                "/trips/estimate/value",
                "/scale"))
        .containsExactly(
            "2027-01-04T00:00:00+01:00 90 400 2", "2027-01-05T00:00:00+01:00 190 900 3");
    assertThat(city.get("/v1/zones?level=zone&time=2027-01-04").json().findValuesAsText("id"))
        .containsExactly("a", "b", "c");
  }

  @Test
  void aRedrawnPlaceKeepsItsIdAndLacksTheRestOfThatDay() {
    Place old = FlowCity.PLACES.get(0);
    Place redrawn =
        new Place(4, old.name(), GatewayCluster.wkt(FlowCity.C), slot(30), Place.FOREVER);
    city.replacePlaces(List.of(old.retiredAt(slot(30)), FlowCity.PLACES.get(1), redrawn));
    city.change(new FlowChange(slot(30), null, null, List.of(2, 4)));
    city.release(0, new FlowRow(GROUP, FlowPairs.visit(1), 400, NONE, NONE));
    city.release(1);
    city.carry(1521, 0, hour(24), new FlowRow(GROUP, FlowPairs.visit(4), 50, NONE, NONE));

    String place = "'places':'Quay Station',";
    assertThat(
            rows(city.dwell(place + between(0, 120) + ",'step':'1h'"), "/visits/max", "/complete"))
        .containsExactly("730 false", " false");
    assertThat(rows(city.dwell(place + between(0, 1500)), "/visits/count")).containsExactly("450");
  }

  @Test
  void aKeyNeedsFlowsAndOneEndInItsScope() {
    city.release(0, RUSH);
    city.key = GatewayCluster.KEY;
    assertThat(List.of(city.get("/v1/flows"), city.get("/v1/dwell"), city.get("/v1/zones")))
        .allMatch(reply -> reply.status() == 403 && reply.text().contains("--flows"));

    city.use(new KeyScope("", List.of("s2"), 0, 0, 0, List.of()));
    assertThat(city.get("/v1/info").json().at("/scope/flows").asBoolean()).isTrue();
    assertThat(pairs("'origins':['*','place:*'],'destinations':['*','place:*']"))
        .containsExactly("west s2 300", "Quay Station s2 200");
    assertThat(city.dwell("").get("rows")).isEmpty();
    assertThat(city.get("/v1/zones").json().get("places")).hasSize(1);
    assertRefused(403, "destinations", "");
    assertRefused(403, "destinations", "'origins':'west','destinations':['s2','Quay Station']");
    assertThat(
            List.of(
                city.get("/v1/dwell?places=Quay+Station"),
                city.get("/v1/dwell?places=s2,Quay+Station")))
        .allMatch(reply -> reply.text().equals(city.get("/v1/dwell?places=none").text()));

    city.use(new KeyScope(GatewayCluster.wkt(FlowCity.A), List.of(), 0, 0, 0, List.of()));
    assertThat(pairs("'destinations':'place:*'")).containsExactly("east Quay Station 60");
    assertRefused(403, "destinations", "");
    city.use(new KeyScope(GatewayCluster.wkt(FlowCity.C), List.of(), 0, 0, 0, List.of()));
    assertThat(pairs("")).containsExactly("west east 500", "east west 40");
  }

  @Test
  void aKeyWhoseStepEndsInsideAnHourGetsNoHourAlone() {
    city.release(0, COMMUTE);
    city.release(1, COMMUTE);
    city.use(new KeyScope("", List.of(), 0, 90 * 60_000, 0, List.of()));
    city.runUntil(190);

    assertThat(pairs(between(0, 180))).isEmpty();
    city.release(2, COMMUTE);
    assertThat(pairs(between(0, 180))).containsExactly("west east 1500");
  }

  @Test
  @ExpectedToFail("api-28: flows expire 4 h 15 min before their window does")
  void aClosedHourIsAnsweredForAsLongAsItIsKept() {
    city.leadIn();
    city.release(0, COMMUTE);
    String closed = city.ask(0, "/v1/flows", between(0, 60)).text();

    city.publisher.expiredBefore = FlowCity.MIDNIGHT - 60;
    city.runUntil(90);
    city.cluster.world.runFor(1000);

    assertThat(city.ask(0, "/v1/flows", between(0, 60)).text()).isEqualTo(closed);
  }

  @Test
  void aKeySeesNothingOlderOrFinerThanItMay() {
    city.release(0, COMMUTE);
    city.release(1, COMMUTE);
    city.release(2, COMMUTE);
    city.runUntil(250);

    city.use(new KeyScope("", List.of(), 3 * 3_600_000, 0, 0, List.of()));
    assertRefused(403, "from", between(80, 180));
    assertThat(city.flows("'from':'-3h','to':'now'").get("from").asText()).isEqualTo(time(120));

    city.use(new KeyScope("", List.of(), 0, 2 * 3_600_000, 0, List.of()));
    assertRefused(403, "step", between(0, 240) + ",'step':'1h'");
    assertRefused(403, "from", between(0, 60));
    assertThat(pairs(between(0, 240)))
        .as("without the third hour")
        .containsExactly("west east 1000");
    assertThat(pairs("")).containsExactly("west east 1000");
  }

  @Test
  void aMistakeNamesItsField() {
    city.release(0, RUSH);

    assertThat(assertRefused(400, "origins", "'origins':'a'")).contains("'level' must be zone");
    assertRefused(400, "origins", "'origins':" + GatewayCluster.polygon(FlowCity.A));
    assertRefused(400, "origins", "'origins':[]");
    assertRefused(400, "area", "'area':" + GatewayCluster.polygon(FlowCity.A));
    assertRefused(400, "destinations", "'destinations':'Library'");
    assertRefused(400, "destinations", "'origins':'s2','destinations':'west'");
    assertRefused(400, "destinations", "'origins':'a','destinations':'a','level':'zone'");
    assertRefused(400, "level", "'level':'tile'");
    assertRefused(400, "level", "'origins':'s2','level':'region'");
    assertRefused(400, "step", "'step':'30m'");
    assertRefused(400, "step", "'step':'1h','level':'zone'");
    assertRefused(400, "unit", "'unit':'people'");
    assertRefused(410, "from", between(-99_900, 0));

    city.change(new FlowChange(slot(90), false, null, null));
    city.change(new FlowChange(slot(1500), true, null, null));
    city.publisher.publish(MIDNIGHT + 1450);
    assertThat(assertRefused(400, "from", "'from':'now'")).contains("on from " + time(2880));
  }

  @Test
  void countsAreTheSameAcrossAnEpochThatCarriesFlows() {
    List<String> without = counts(new FlowCity(), false);

    assertThat(counts(city, true))
        .isEqualTo(without)
        .allMatch(answer -> answer.contains("\"estimate\""));
    assertThat(pairs(between(0, 60))).contains("west east 500");
  }

  /** Asks as an epoch that may carry flows is the newest, and again once its hour is finished. */
  private static List<String> counts(FlowCity in, boolean carries) {
    Grid grid = in.publisher.grid();
    long region = grid.regionOfCell(grid.nearestCell((int) grid.x(10.08), (int) grid.y(45.055)), 0);
    in.publisher.state(VaguePhones.NONE);
    List<String> answers = new ArrayList<>();
    for (int minute = 60; minute < 190; minute++) {
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      objects.add(CloakedObjects.key(region, 0), 20 * minute);
      if (carries && minute == 81) {
        in.prepare(0, hour(0), RUSH);
      }
      in.publisher.publish(MIDNIGHT + minute, objects.build(), () -> null);
      if (minute == 81 || minute == 189) {
        in.cluster.world.runFor(1000);
        Stream.of(
                in.ask(
                    0, "/v1/count", "'place':'Quay Station','from':'-9m','to':'+5m','step':'1m'"),
                in.ask(0, "/v1/grid", "'cell':1600,'regions':true"),
                in.ask(1, "/v1/counts", "'places':'*'," + between(60, 120)),
                in.ask(1, "/v1/grid", "'cell':1600," + between(60, 82)))
            .forEach(reply -> answers.add(reply.text()));
      }
    }
    return answers;
  }

  private static PositionDoubt doubt(int percent, int metres) {
    return new PositionDoubt(
        ImmutableSortedMap.of(),
        new PositionDoubt.Square(3000, percent, metres, 0),
        List.of(),
        0,
        0);
  }

  private String assertRefused(int status, String field, String fields) {
    Reply reply = city.ask(0, "/v1/flows", fields);
    assertThat(reply.status() + " " + reply.json().path("field").asText())
        .as(reply.text())
        .isEqualTo(status + " " + field);
    return reply.text();
  }

  private List<String> pairs(String fields) {
    return rows(city.flows(fields), "/origin", "/destination", "/trips/count");
  }

  private static List<String> rows(JsonNode answer, String... fields) {
    return Streams.stream(answer.get("rows"))
        .map(
            row -> Arrays.stream(fields).map(field -> row.at(field).asText()).collect(joining(" ")))
        .toList();
  }
}
