package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.cli.PartnerIT.clock;
import static throng.cli.PartnerIT.key;
import static throng.cli.PartnerIT.now;
import static throng.cli.PartnerIT.present;
import static throng.cli.PartnerIT.url;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** A number says what it lacks, and the time, window and limit on screen are those in use. */
abstract class HonestPageChecks extends MapPageChecks {
  @Test
  void aCardThatWarnsSaysThatItsCountIsShort() throws Exception {
    alterAnswers(
        "Response.json(JSON.parse(await response.text(),"
            + " (name, value) => name === 'complete' ? false : value))");
    browser.find("#show-board").click();
    browser.find("#limit").sendKeys("50", Keys.ENTER);

    browser.awaitText("#cards .state", "Over the limit. Not complete");
  }

  @Test
  void underAStoppedFeedThePresentIsOutOfDateAndThePastIsNot() throws Exception {
    browser.awaitText("footer", "Live");
    assertThat(browser.awaitText("body", present(now - 1))).doesNotContain("Out of date");
    browser.run(
        """
        const real = fetch;
        fetch = async (path, request) => path !== 'v1/info' ? real(path, request)
          : Response.json({...await (await real(path, request)).json(), unchanged_for: '90s'});""");
    PartnerIT.feed(1);

    for (String part : List.of("#moment", "#future", ".notices", "footer")) {
      browser.awaitText(part, "Out of date");
    }
    assertThat(browser.find(".leaflet-overlay-pane > svg").getCssValue("filter")).contains("gray");
    browser.find("#slider").sendKeys(Keys.LEFT);
    assertThat(browser.awaitText("#moment", present(now - 2))).doesNotContain("Out of date");
  }

  @ParameterizedTest
  @ValueSource(ints = {1280, 390})
  void aWindowThatIsMostlyGapSaysSoRightAboveItsNumber(int width) throws Exception {
    browser.resize(width, 800);
    try {
      alterAnswers("Response.json({...await response.json(), coverage: 0.79, data_share: 0.13})");
      browser.choose("#span", "Last 6 hours");

      assertThat(browser.awaitText("#past", "79%").lines().filter(line -> !line.isEmpty()).skip(1))
          .startsWith(
              "Part of this time has no data: 87% of it.",
              "Not complete: about 79% of the phones were counted in the rest.");
      assertThat(browser.find("#past strong").getRect().y - browser.find("#past h3").getRect().y)
          .isBetween(0, 150);
    } finally {
      browser.resize(Browser.WIDTH, Browser.HEIGHT);
    }
  }

  @Test
  void aPlaceThatLeavesTheKeysAreaCostsTheOthersNothing() throws Exception {
    browser.awaitText("footer", "Live");
    browser.run(
        """
        const real = fetch;
        const area = {type: 'Polygon', coordinates: [[[10.1, 45], [10.3, 45], [10.2, 45.2], [10.1, 45]]]};
        fetch = async (path, request) => {
          const asked = JSON.parse(request?.body ?? '{}');
          if (asked.max_staleness) setTimeout(() => document.body.classList.add('probed'), 500);
          if ((asked.place && asked.max_staleness) || Array.isArray(asked.places)) {
            return Response.json({detail: 'outside the area'}, {status: 403});
          }
          const response = await real(path, request);
          if (path !== 'v1/info') return response;
          const info = await response.json();
          return Response.json({...info, scope: {...info.scope, area}});
        };""");
    PartnerIT.feed(1);
    browser.find("body.probed");
    browser.find("#show-board").click();
    browser.find("#limit").sendKeys("9000");

    browser.awaitText("#cards .state", "Under the limit");
    assertThat(browser.find("body").getText()).doesNotContain("Out of date", "outside the area");
  }

  @Test
  void aLimitIsInForceAsItIsTyped() throws Exception {
    browser.find("#show-board").click();

    browser.find("#limit").sendKeys("9000");
    browser.awaitText("#cards .state", "Under the limit");
    assertThat(browser.address()).contains("limit=9000");
    browser.find("#cards .limit").sendKeys("-5", Keys.TAB);
    assertThat(browser.find("#cards .limit").getDomProperty("value")).isEmpty();
    browser.find("#cards .limit").sendKeys("50");
    browser.awaitText("#cards .state", "Over the limit");
  }

  @Test
  void theSliderNamesTheWindowInUseAndACardOpensAtItsOwnTime() throws Exception {
    browser.open(
        "%s/#from=%s&to=%s&key=%s"
            .formatted(url, Crowd.epoch(-60), Crowd.epoch(30).plusSeconds(1), key));
    browser.awaitText("#past h3", clock(0) + " to " + clock(31));
    browser.awaitText(".ticks", clock(0), clock(31));

    browser.find("#show-board").click();
    browser.awaitText("#board-time", clock(now - 1));
    browser.find("#cards .name").click();

    browser.awaitText("#moment", "At " + clock(now - 1), present(now - 1));
  }

  @Test
  void aForecastIsReadOutAsOneAndGoingBackKeepsTheFocus() throws Exception {
    browser.find("#slider").sendKeys(Keys.END);
    browser.awaitText("#chart-readout", "a forecast");

    browser.find("#go-live").sendKeys(Keys.ENTER);

    assertThat(browser.run("return document.activeElement.id")).isEqualTo("slider");
  }

  @Test
  void aSaveThatFailedPromisesNoRetry() throws Exception {
    browser.awaitText("#past", "Peak");
    alterAnswers("path.endsWith('csv') ? Response.json({}, {status: 503}) : response");

    browser.find("#save-csv").click();

    assertThat(browser.awaitText("#csv-problem", "Nothing was saved")).doesNotContain("again");
  }

  @Test
  void aClearedAreaAndALongEventAreAsTheyWereAfterAReload() throws Exception {
    browser.find("#clear-area").click();

    browser.open(
        browser.address()
            + "&events=[{'start':'2027-01-05T18:00:00Z','end':'2027-01-07T20:00:00Z'}]"
                .replace("'", "%22"));

    browser.find(".heat" + DRAWN);
    browser.find("#counts[hidden]");
    browser.find("#open-events").click();
    browser.awaitText("#event-list", "18:00 to 7 Jan 2027, 20:00");
  }
}
