package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.cli.PartnerIT.DIR;
import static throng.cli.PartnerIT.EPOCHS_A_MINUTE;
import static throng.cli.PartnerIT.HORIZON;
import static throng.cli.PartnerIT.PLACE;
import static throng.cli.PartnerIT.clock;
import static throng.cli.PartnerIT.feed;
import static throng.cli.PartnerIT.key;
import static throng.cli.PartnerIT.now;
import static throng.cli.PartnerIT.pastPeak;
import static throng.cli.PartnerIT.present;
import static throng.cli.PartnerIT.reference;
import static throng.cli.PartnerIT.regionsNote;
import static throng.cli.PartnerIT.url;
import static throng.cli.Reference.range;
import static throng.cli.Reference.value;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import throng.model.Json;

/** The map page in a browser. {@link PartnerIT} runs these on its cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MapPageChecks {
  /** Leaflet gives a layer with nothing in it this path. */
  private static final String EMPTY = "[d='M0 0']";

  static final String DRAWN = ":not(" + EMPTY + ")";

  Browser browser;

  @BeforeEach
  void open() throws Exception {
    if (browser == null) {
      browser = new Browser();
      // The feed stands still between tests, for however long they take. The page is in
      // phones, as if there were no scale, unless its address has "scaled".
      browser.runFirst(
          """
          {
            const real = fetch;
            const plain = location.hash.includes('scaled') ? {} : {units: ['phones']};
            fetch = async (path, request) => {
              const response = await real(path, request);
              return path === 'v1/info' && response.ok
                ? Response.json({...await response.json(), ...plain, unchanged_for: '0s'}) : response;
            };
          }""");
    }
    browser.open(url + "/#key=" + key);
    browser.find(".heat" + DRAWN);
    browser.awaitText("#area-name", PLACE);
  }

  @AfterAll
  void close() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void theMapFollowsTheFeedAndLoadsNothingFromElsewhere() throws Exception {
    browser.awaitText("#moment", "At " + clock(now - 1), present(now - 1));

    feed(1);

    browser.awaitText("footer", clock(now - 1), "Live");
    browser.awaitText("#moment", "At " + clock(now - 1), present(now - 1));
    assertThat(browser.address()).startsWith(url + "/#").doesNotContain("key");
    assertThat((List<?>) browser.run("return performance.getEntries().map(e => e.name)"))
        .map(Object::toString)
        .filteredOn(name -> name.contains("://") && !name.startsWith(url + "/#"))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(name).startsWith(url + "/").doesNotContain(key));
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void aPlaceIsNamedAsTextAndHasItsPastAndFutureCharted() throws Exception {
    browser.awaitText(".place-name", PLACE);
    browser.find("#clear-area").click();
    browser.find("#counts[hidden]");
    browser.find(".place-name").click();
    browser.awaitText("#area-name", PLACE);
    browser.find("#clear-area").click();
    browser.choose("#places", PLACE);

    browser.awaitText("#area-name", PLACE);
    browser.awaitText("#past", pastPeak(), "Part of this time has no data");
    JsonNode future = reference.place(now, now + HORIZON, "10s");
    browser.awaitText(
        "#future",
        value(future.get("peak")) + "\nphones expected at the busiest",
        value(future.get("people")) + " will be here");
    browser.click("#chart .u-over", 100, 0);
    assertThat(browser.awaitText("#chart-readout", "At "))
        .containsAnyOf(
            IntStream.range(0, HORIZON)
                .mapToObj(i -> clock(now + i) + ": " + value(future.get("series").get(i)) + " (")
                .toArray(String[]::new));
    browser.awaitText("#mode", "Forecast");
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void theSliderShowsAGapAsAGapAndGoesFifteenMinutesAhead() throws Exception {
    int inTheGap = 8 * EPOCHS_A_MINUTE + 2;
    browser.find("#show-regions").click();
    browser.awaitText("#regions-note", regionsNote());

    browser.find("#slider").sendKeys(Keys.LEFT.toString().repeat(now - 1 - inTheGap));
    browser.awaitText("#map-note", "No data for " + clock(inTheGap));
    browser.awaitText("#moment", "At " + clock(inTheGap), "No data");
    browser.find(".known-ground" + EMPTY);
    browser.find("#regions-note:empty");

    browser.find("#slider").sendKeys(Keys.END);
    browser.awaitText("#map-note", "A forecast, from the counts of " + clock(now - 1));
    String expected = value(reference.place(now - 1 + HORIZON, now + HORIZON, "").get("mean"));
    browser.awaitText(
        "#moment", "At " + clock(now - 1 + HORIZON), expected + " phones expected to be present");

    browser.find("#go-live").click();
    browser.awaitText("#moment", "At " + clock(now - 1), present(now - 1));
  }

  @Test
  void regionsAndVectorsAreDrawnOnRequest() throws Exception {
    browser.find(".vectors" + EMPTY);
    browser.find("#show-regions").click();

    browser.awaitText("#regions-note", regionsNote());
    browser.find(".regions" + DRAWN);
    browser.find(".vectors" + DRAWN);
  }

  @Test
  void aDrawnPolygonIsCountedAndACircleOnBlankLandIsWithheld() throws Exception {
    alterAnswers(
        "(path === 'v1/count' && Object.keys(JSON.parse(request.body)).join() === 'area'"
            + " && response.ok && (window.drawn = await response.clone().text()), response)");
    drawAroundThePlace(new int[][] {{-40, -40}, {40, -40}, {40, 40}, {-40, 40}, {-40, -40}});
    Installed.await("it is counted", () -> browser.run("return window.drawn") != null);
    JsonNode people = Json.MAPPER.readTree((String) browser.run("return drawn")).get("people");
    Reference.assertHoldsTheCrowd(people);
    browser.awaitText("#area-name", "Drawn polygon");
    browser.awaitText("#moment", value(people) + " phones present", "Likely " + range(people));

    browser.find(".heat-withheld" + DRAWN);
    browser.find("#draw-circle").click();
    browser.click("#map", 0, 0);
    browser.click("#map", 20, 0);
    browser.awaitText("#area-name", "Circle, radius");
    assertThat(
            browser.awaitText(
                "#moment", "Withheld", "may be withheld for privacy", "a larger area"))
        .doesNotContain("present");
    browser.awaitText("#future", "Withheld");
    browser.click("#chart .u-over", 100, 0);
    browser.awaitText("#chart-readout", ": withheld");
  }

  @Test
  void aRefusalIsShownInAPartnersWords() throws Exception {
    drawAroundThePlace(new int[][] {{-40, -40}, {40, 40}, {40, -40}, {-40, 30}, {-40, -40}});

    browser.awaitText("#moment .problem", "the outline crosses or touches itself at");
    browser.find("#past .problem");
    browser.find("#future .problem");
    assertThat(browser.find("#counts").getText()).containsOnlyOnce("touches itself");
  }

  @Test
  void whileTheGatewayIsAwayNothingLooksLiveAndAfterwardsThePageCatchesUp() throws Exception {
    browser.awaitText("#moment", present(now - 1));

    PartnerIT.throng.ok("node", "stop", "gateway-1", "--dir", DIR);
    try {
      browser.awaitText("#service-problem", "No answer from the service");
      assertThat(browser.find("#mode").isDisplayed()).isFalse();
      assertThat(browser.find("#counts").getCssValue("filter")).contains("grayscale");
      browser.find("#slider").sendKeys(Keys.LEFT);
      browser.awaitText("#moment", "No answer from the service");
      browser.find(".known-ground" + EMPTY);
    } finally {
      PartnerIT.throng.ok("node", "start", "gateway-1", "--dir", DIR);
    }

    browser.awaitText("#moment", "At " + clock(now - 2), present(now - 2));
    browser.find("body:not(.stalled) .heat" + DRAWN);
  }

  @Test
  void lostCoverageIsNoted() throws Exception {
    alterAnswers("Response.json({...await response.json(), coverage: 0.75})");

    browser.awaitText("#map-note", "Not complete: about 75%");
    browser.awaitText("#moment", present(now - 1), "Not complete: about 75%");
  }

  @Test
  void aCountThatIsShortByAnUnknownNumberIsShownWithANote() throws Exception {
    alterAnswers("Response.json({...await response.json(), complete: false, coverage: null})");

    browser.awaitText("#map-note", "Not complete: nobody can tell");
    browser.awaitText("#moment", present(now - 1), "Not complete: nobody can tell");
  }

  @Test
  void unknownCoverageIsMissingData() throws Exception {
    alterAnswers("Response.json({...await response.json(), complete: null, coverage: null})");

    browser.awaitText("#map-note", "No data", "nobody can tell");
    browser.awaitText("#moment", "No data", "nobody can tell");
    browser.find(".known-ground" + EMPTY);
  }

  @Test
  void groundThatAnAnswerLeavesOutIsNotShownAsEmpty() throws Exception {
    int whole = browser.find(".known-ground" + DRAWN).getRect().width;
    alterAnswers(
        "path !== 'v1/grid' ? response : response.json().then(grid => Response.json({...grid,"
            + " longitudes: grid.longitudes.map(edge => (edge + grid.longitudes[0]) / 2)}))");

    Installed.await(
        "only the western half is known",
        () -> Math.abs(browser.find(".known-ground").getRect().width - whole / 2) < whole / 10);
  }

  @Test
  void staleDataIsNeitherDrawnNorCalledLive() throws Exception {
    alterAnswers("Response.json({field: 'max_staleness', detail: 'too old'}, {status: 503})");

    browser.awaitText("#map-problem", "out of date");
    browser.awaitText("#moment", "out of date");
    browser.find(".known-ground" + EMPTY);
    assertThat(browser.find("#mode").isDisplayed()).isFalse();
  }

  @Test
  void aNarrowScreenHoldsThePageAndTheLegendCoversNothing() throws Exception {
    browser.resize(390, 800);
    try {
      browser.awaitText("#future", "at the busiest");
      Rectangle map = browser.find("#map").getRect();
      assertThat(browser.find(".legend").getRect().y).isGreaterThanOrEqualTo(map.y + map.height);
      assertThat(browser.run("return document.body.scrollWidth <= innerWidth")).isEqualTo(true);
    } finally {
      browser.resize(Browser.WIDTH, Browser.HEIGHT);
    }
  }

  @Test
  void aCountWithNoEstimateIsNeverShownAsANumber() throws Exception {
    alterFigures(
        "name === 'withheld_at_most' && !value?.map ? 0 : value?.estimate && 'min' in value"
            + " && !value.min.map ? {...value, estimate: null, count: 12, min: 0} : value");

    assertThat(browser.awaitText("#moment", "Withheld")).doesNotContain("12 phones present");
    assertThat(browser.awaitText("#future", "Withheld")).doesNotContain("expected", "peak");
    browser.click("#chart .u-over", 100, 0);
    browser.awaitText("#chart-readout", ": withheld");
  }

  /** The answers are those of a gateway whose storage was too slow for a forecast. */
  @Test
  void aCrowdWithNoForecastIsNotCalledWithheld() throws Exception {
    alterFigures(
        "name === 'withheld_at_most' && !value?.map ? 0 : value?.over"
            + " ? {...value, estimate: null, count: 600, min: 0} : value");

    assertThat(browser.awaitText("#future", "No estimate")).doesNotContain("Withheld");
  }

  @Test
  void cellsWithNoEstimateAreHatchedAndNotColoured() throws Exception {
    alterFigures(
        "value?.map && ['value', 'withheld_at_most'].includes(name)"
            + " ? value.map(row => row.map(() => name === 'value' ? null : 0)) : value");

    Installed.await(
        "no cell is coloured",
        () -> browser.run("return document.querySelector(arguments[0])", ".heat" + DRAWN) == null);
    browser.find(".heat-withheld" + DRAWN);
  }

  @Test
  void aWithheldPeakIsNotZero() throws Exception {
    // A window that is not complete says nothing of how few are there.
    alterFigures(
        "value?.peak?.over ? {...value, complete: true, coverage: 1,"
            + " peak: {...value.peak, estimate: null, count: 0, min: 0}} : value");

    browser.awaitText("#past", "different phones", "Peak withheld");
  }

  @Test
  void eachHeadingNamesItsWindowToTheSecond() throws Exception {
    assertThat(browser.awaitText("#past", " to " + clock(now), pastPeak()))
        .doesNotContain(pastPeak() + " at");
    browser.awaitText("#future h3", clock(now) + " to " + clock(now + HORIZON));
    browser.click("#chart .u-over", 100, 0);
    browser.awaitText("#chart-readout", "At ");

    alterFigures("name === 'series' ? value.filter((_, i) => i % 2 === 0) : value");
    browser.click("#chart .u-over", 90, 0);
    browser.awaitText("#chart-readout", "Mean of ");
  }

  @Test
  void theFutureStartsAtTheGatewaysNowThoughThePageIsBehind() throws Exception {
    browser.run(
        """
          const real = fetch;
          const info = real('v1/info', {headers: {Authorization: 'Bearer ' + arguments[0]}});
          fetch = async (path, request) =>
            path === 'v1/info' ? (await info).clone() : real(path, request);
          return info.then(() => true);""",
        key);
    feed(1);
    chooseThePlaceAgain();

    browser.awaitText("#future", clock(now) + " to ", "at the busiest");
  }

  @Test
  void dataThatIsAboutToBeStaleIsNotCalledLive() throws Exception {
    browser.awaitText("footer", "Live");
    alterAnswers(
        "request.body.includes('max_staleness') ? Response.json({field: 'max_staleness', detail:"
            + " 'too old'}, {status: 503}) : response");
    feed(1);

    browser.find("body:not(.fresh)");
    assertThat(browser.find("#mode").isDisplayed()).isFalse();
  }

  @Test
  void liveEndsByItselfThoughNoQuestionFails() throws Exception {
    browser.awaitText("footer", "Live");
    // The next lease is short, and no later one is answered.
    browser.run(
        "const real = setTimeout; setTimeout = (task, ms) => real(task, ms > 10000 ? 300 : ms)");
    alterAnswers(
        "request.body.includes('max_staleness') && (window.leases = (window.leases ?? 0) + 1) > 1"
            + " ? new Promise(() => {}) : response");
    feed(1);

    browser.find("body:not(.fresh)");
  }

  @Test
  void oneAreasRefusalIsNotShownUnderAnothersName() throws Exception {
    // Refusals come when the test says so, and later answers never.
    alterAnswers(
        "await new Promise(give => response.ok ? window.held || give(response)"
            + " : (window.held ??= []).push(() => give(response)))");
    drawAroundThePlace(new int[][] {{-40, -40}, {40, 40}, {40, -40}, {-40, 30}, {-40, -40}});
    Installed.await("it is refused", () -> browser.run("return window.held") != null);
    browser.choose("#places", PLACE);

    browser.run("held.forEach(give => give()); return new Promise(end => setTimeout(end, 300))");

    assertThat(browser.find("#counts").getText()).contains(PLACE).doesNotContain("touches itself");
  }

  /** Passes each member of the next answers, as {@code name} and {@code value}, through this. */
  private void alterFigures(String newValue) {
    alterAnswers(
        "Response.json(JSON.parse(await response.text(), (name, value) => %s))"
            .formatted(newValue));
    chooseThePlaceAgain();
  }

  private void chooseThePlaceAgain() {
    browser.find("#clear-area").click();
    browser.choose("#places", PLACE);
  }

  /** Stands in for faults that this cluster can't have, from the page's next questions on. */
  void alterAnswers(String newResponse) {
    browser.run(
        """
          const real = fetch;
          fetch = async (path, request) => {
            const response = await real(path, request);
            return request.body ? (%s) : response;
          };"""
            .formatted(newResponse));
    browser.find("#slider").sendKeys(Keys.LEFT, Keys.RIGHT);
  }

  @Test
  void aRevokedKeyClearsThePageAndAnotherCanBeTyped() throws Exception {
    String lent = PartnerIT.throng.ok("key", "create", "lent", "--dir", DIR).out().strip();
    browser.open(url + "/#key=" + lent);
    browser.find(".heat" + DRAWN);

    PartnerIT.throng.ok("key", "revoke", "lent", "--dir", DIR);

    browser.awaitText("#key-problem", "revoked");
    assertThat(browser.run("return document.querySelector('.heat')")).isNull();
    browser.find("#key").sendKeys(key, Keys.ENTER);
    browser.find(".heat" + DRAWN);
    assertThat(browser.address()).startsWith(url + "/#").doesNotContain("key");
  }

  @Test
  void aKeyForOnePlaceGetsItsCountsAndNoHeatMapAndLeavesATrail() throws Exception {
    String own =
        PartnerIT.throng
            .ok(
                "key",
                "create",
                "one place",
                "--dir",
                DIR,
                "--places",
                PLACE,
                "--history=5m",
                "--min-step=1m")
            .out()
            .strip();

    browser.open(url + "/#key=" + own);

    browser.awaitText("#map-note", "its own places only");
    browser.awaitText("#past", "Peak");
    browser.awaitText("footer", "Live");
    browser.awaitText("#future", "Next 15 minutes");
    assertThat(PartnerIT.throng.ok("audit", "--dir", DIR).out())
        .contains("operator  added key one place (history 5m, min-step 1m, places " + PLACE);
  }

  private void drawAroundThePlace(int[][] corners) {
    browser.find("#draw-polygon").click();
    for (int[] corner : corners) {
      browser.click(".place", corner[0], corner[1]);
    }
  }
}
