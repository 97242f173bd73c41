package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.cli.PartnerIT.DIR;
import static throng.cli.PartnerIT.HORIZON;
import static throng.cli.PartnerIT.clock;
import static throng.cli.PartnerIT.key;
import static throng.cli.PartnerIT.now;
import static throng.cli.PartnerIT.reference;
import static throng.cli.PartnerIT.url;
import static throng.cli.Reference.range;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Rectangle;

/** The page where counts are thin, short or dead, and on small screens. */
abstract class ControlRoomChecks extends DailyWorkChecks {
  /**
   * Each member of the answers, as {@code name} and {@code value}, becomes {@code window.alter}'s.
   */
  private static final String ALTERED =
      "path.endsWith('csv') ? response"
          + " : Response.json(JSON.parse(await response.text(), (...member) => alter(...member)))";

  @ParameterizedTest
  @ValueSource(doubles = {0.428, 1.2})
  void aTraceOfPeopleIsTooFewToShow(double people) throws Exception {
    alter(
        ("name === 'value' && value?.map ? value.map(row => row.map(() => %s))"
                + " : name === 'people' ? {...value, count: 0.4, min: 0,"
                + " estimate: {value: %<s, low: 0, high: 199}} : value")
            .formatted(people));

    assertThat(browser.awaitText("#moment", "Too few", "0 to 199")).doesNotContain("present");
    browser.find(".heat" + DRAWN);
    browser.click("#map", 30, 30);
    assertThat(browser.awaitText("#readout", "too few to show")).doesNotContain("people", "phones");
  }

  @ParameterizedTest
  @ValueSource(strings = {"count: null", "count: 0"})
  void aDeadFeedIsNotLiveAndEndsNoWarning(String count) throws Exception {
    alter("value");
    browser.find("#show-board").click();
    browser.find("#limit").sendKeys("50");
    browser.awaitText("#board", "Live", "Over the limit");
    String last = clock(now - 1);

    browser.run(
        ("alter = (name, value) => name === 'peak' && value?.over ? {...value, %s, estimate: null}"
                + " : name === 'complete' ? false : name === 'cells' ? null : value")
            .formatted(count));
    PartnerIT.feed(1);
    browser.awaitText("#board-mode", "No data");
    browser.awaitText("#cards .state", "Over the limit, as of " + last);
    browser.awaitText("#summary", "1 over the limit");
    browser.find("#show-map").click();
    browser.awaitText("#mode", "No data");

    browser.run(
        "alter = (name, value) => value?.high > 0 ? {value: 30, low: 20, high: 40} : value");
    browser.find("#show-board").click();
    browser.awaitText("#board", "Live", "Under the limit");
  }

  @Test
  void aPlaceWithNoPastToGoOnIsNotGreen() throws Exception {
    alter("value?.earlier_days >= 0 ? {...value, peak: null, mean: null} : value");
    browser.find("#clear-area").click();
    browser.choose("#places", PartnerIT.PLACE);
    assertThat(browser.awaitText("#future", "No forecast")).doesNotContain("busiest");

    browser.find("#show-board").click();
    browser.find("#limit").sendKeys("9000");
    browser.awaitText("#cards .next", "No forecast");
    browser.awaitText("#summary", "1 not known");
  }

  @Test
  void thoseWhoWillPassHaveTheirRange() throws Exception {
    String range = range(reference.place(now, now + HORIZON, "10s").get("people"));
    browser.awaitText("#future", "at some time (" + range + ")");
  }

  @Test
  void backLeadsFromACardsMapToTheBoard() throws Exception {
    browser.open(url + "/#view=board&limit=50&key=" + key);
    browser.find("#cards .name").click();
    browser.awaitText("#moment", "present");

    browser.run("history.back()");

    browser.find("body[data-view='board'] #cards [data-state='over']");
  }

  @Test
  void whileCountsAreStaleThePastIsSaved() throws Exception {
    alterAnswers(
        "JSON.parse(request.body).to?.startsWith('+')"
            + " ? Response.json({field: 'max_staleness'}, {status: 503}) : response");
    browser.awaitText("#past", "Peak");
    browser.run(
        "URL.createObjectURL = blob => { window.saved = blob };"
            + " HTMLAnchorElement.prototype.click = () => {}");
    browser.find("#save-csv").click();

    browser.awaitText("#csv-problem", "Saved without the forecast");
    assertThat(((String) browser.run("return saved.text()")).lines()).hasSize(1 + now);
  }

  @Test
  void aCardsPeakOfFiveMinutesIsOnItsMap() throws Exception {
    String own = PartnerIT.throng.ok("key", "create", "peaks", "--dir", DIR, "--min-step=5m").out();
    browser.open(url + "/#view=board&key=" + own.strip());
    String peak = browser.find("#cards .now strong").getText();
    browser.find("#cards .name").click();

    browser.awaitText("#moment", "Peak " + peak);
  }

  @Test
  void onALaptopWarningsAreRedAndLeaveTheForecastInSight() throws Exception {
    browser.resize(1280, 800);
    try {
      alterAnswers(
          "Response.json({...await response.json(), complete: false, coverage: 0.7, blur: 400})");
      browser.find("#clear-area").click();
      browser.choose("#places", PartnerIT.PLACE);
      browser.awaitText("#map-note", "Not complete");
      browser.awaitText("#moment", "Not complete");
      browser.awaitText("#future", "Not complete");

      assertThat(browser.find("#map-note").getCssValue("color"))
          .isEqualTo(browser.find("#moment .warning:not(.old)").getCssValue("color"));
      Rectangle forecast = browser.find("#future").getRect();
      assertThat(forecast.y + forecast.height).isLessThan(browser.find("footer").getRect().y);
    } finally {
      browser.resize(Browser.WIDTH, Browser.HEIGHT);
    }
  }

  /** WCAG asks for a contrast of 4.5 to 1, and advises targets of 44 pixels. */
  @Test
  void onAPhoneButtonsFitAFingerAndTheForecastCanBeRead() throws Exception {
    browser.resize(390, 800);
    try {
      browser.awaitText("#future", "at the busiest");
      String heights =
          "return [...document.querySelectorAll('button, select, .leaflet-bar a')]"
              + ".map(each => each.offsetHeight).filter(Boolean)";
      assertThat((List<?>) browser.run(heights)).isNotEmpty().allMatch(px -> (Long) px >= 44);
      Object contrast =
          browser.run(
              """
              const [r, g, b] = getComputedStyle(arguments[0]).color.match(/\\d+/g).map(c => c / 255)
                .map(c => c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
              return 1.05 / (0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05);""",
              browser.find("#future strong"));
      assertThat((Double) contrast).isGreaterThan(4.5);
    } finally {
      browser.resize(Browser.WIDTH, Browser.HEIGHT);
    }
  }

  private void alter(String newValue) {
    browser.run("window.alter = (name, value) => " + newValue);
    alterAnswers(ALTERED);
  }
}
