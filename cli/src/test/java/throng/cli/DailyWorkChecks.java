package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.cli.PartnerIT.DIR;
import static throng.cli.PartnerIT.HORIZON;
import static throng.cli.PartnerIT.PLACE;
import static throng.cli.PartnerIT.clock;
import static throng.cli.PartnerIT.key;
import static throng.cli.PartnerIT.now;
import static throng.cli.PartnerIT.present;
import static throng.cli.PartnerIT.reference;
import static throng.cli.PartnerIT.url;
import static throng.cli.Reference.range;
import static throng.cli.Reference.value;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What a control room and a planner do with the page: the board, windows, links and files. */
abstract class DailyWorkChecks extends HonestPageChecks {
  @Test
  void theBoardHoldsEachPlaceToItsLimitAndKeepsThatInTheAddress() throws Exception {
    JsonNode present = reference.place(now - 1, now, "").get("peak");
    JsonNode coming = reference.place(now, now + HORIZON, "1m").get("peak");
    browser.find("#show-board").sendKeys(Keys.ENTER);

    browser.awaitText("#cards", PLACE, "No limit set");
    browser.awaitText("#cards .now", value(present), range(present));
    browser.awaitText("#cards .next", value(coming), range(coming));
    browser.find("#limit").sendKeys("1000000", Keys.ENTER);
    browser.awaitText("#summary", "1 under the limit");
    browser.find("#cards .limit").sendKeys("50", Keys.ENTER);
    browser.awaitText("#summary", "1 over the limit");

    browser.open(browser.address());
    browser.awaitText("#cards .state", "Over the limit");
    browser.find("#cards .curve canvas");
    browser.find("#cards .name").sendKeys(Keys.ENTER);
    browser.awaitText("#moment", present(now - 1));
  }

  @Test
  void aPlaceIsCalmOnlyIfThatIsKnown() {
    Object states =
        browser.run(
            """
            const peak = (value, high) => ({count: value, min: value, estimate: {value, high}});
            const calm = {complete: true, coverage: 1, withheld_at_most: 0, series: [], peak: peak(200, 300)};
            const withheld = {peak: {count: 0, min: 0, estimate: null}};
            return import('./map/verdict.js').then(({verdict}) => [
              [{}, {}],
              [{peak: peak(301, 400)}, {}],
              [withheld, {peak: peak(301, 400)}],
              [{}, {peak: peak(200, 301)}],
              [withheld, {}],
              [withheld, {peak: {count: 35, min: 0, estimate: null}}],
              [{complete: false}, {}],
              [{complete: null}, {}],
              [{}, {excluded: 0.01}],
              [{}, null],
            ].map(([now, next]) =>
              verdict({present: {...calm, ...now}, future: next && {...calm, ...next}}, 300, 20).state
            ).join(' '));""");

    assertThat(states)
        .isEqualTo("calm over expected possible withheld withheld" + " unknown".repeat(4));
  }

  @Test
  void aBoardThatGetsNoNewCountsIsNotCalm() throws Exception {
    browser.open(url + "/#view=board&limit=1000000&key=" + key);
    browser.awaitText("#summary", "1 under the limit");

    browser.run(
        """
        const real = fetch;
        fetch = async (path, request) => path === 'v1/counts'
          ? Response.json({field: 'max_staleness'}, {status: 503}) : real(path, request);""");
    browser.find("#filter").sendKeys("cafe");

    browser.awaitText("#board", "1 not known", "Out of date", "Waiting for new ones");
  }

  @Test
  void aFeedThatStoppedBeforeThePageOpenedIsNeverLive() {
    Object fresh =
        browser.run(
            """
            return import('./map/freshness.js').then(({Freshness}) => Promise.all(
              ['9s', '41s', null].map(async unchanged_for => {
                const freshness = new Freshness({count: async () => ({})});
                await freshness.renew(
                  {clock: 'feed', epoch: '10s', now: 'any', scope: {}, service_area: [], unchanged_for}, 'any');
                return freshness.fresh;
              })));""");

    assertThat(fresh).isEqualTo(List.of(true, false, false));
  }

  @Test
  void theLastStepOfAKeyIsNotCalledNow() throws Exception {
    String own = PartnerIT.throng.ok("key", "create", "steps", "--dir", DIR, "--min-step=5m").out();

    browser.open(url + "/#view=board&key=" + own.strip());

    assertThat(browser.awaitText("#board", "Every 5m", "Peak, last 5m"))
        .doesNotContain("Live", "Now");
    browser.find("#cards .name").sendKeys(Keys.ENTER);
    browser.awaitText("#moment h3", ":00 to ");
  }

  @Test
  void aWindowInLocalTimeIsCountedSharedAndSaved() throws Exception {
    String visitors = value(reference.place(0, 30, "").get("people")) + "\ndifferent phones";
    browser.open(url + "/#zone=Asia/Kolkata&key=" + key);
    browser.awaitText("#area-name", PLACE);

    browser.find("#open-window").sendKeys(Keys.ENTER);
    fill("#window-from", "2027-01-05T22:30");
    fill("#window-to", "2027-01-05T22:35");
    browser.find("#window-form .primary").sendKeys(Keys.ENTER);
    browser.awaitText("#past", "22:30:00 to 22:35:00", visitors);

    assertThat(browser.address()).contains("from=2027-01-05T17:00:00Z").doesNotContain(key);
    browser.open(browser.address());
    browser.awaitText("#past", "22:30:00 to 22:35:00", visitors);
    browser.run(
        "URL.createObjectURL = blob => { window.saved = blob };"
            + " HTMLAnchorElement.prototype.click = () => {}");
    browser.find("#save-csv").sendKeys(Keys.ENTER);
    Installed.await("it is saved", () -> browser.run("return window.saved?.size") != null);
    assertThat(((String) browser.run("return saved.text()")).lines())
        .hasSize(31)
        .last()
        .asString()
        .startsWith("2027-01-05T22:34:50+05:30,");
  }

  @Test
  void anEventIsSentWithTheForecast() throws Exception {
    alterAnswers("(window.told ??= JSON.parse(request.body).events, response)");

    browser.find("#open-events").sendKeys(Keys.ENTER);
    fill("#event-start", "2027-01-05T18:00");
    fill("#event-end", "2027-01-05T20:00");
    browser.find("#event-form .primary").sendKeys(Keys.ENTER);

    Installed.await("it is sent", () -> browser.run("return window.told") != null);
    assertThat(browser.run("return told[0].end")).isEqualTo("2027-01-05T20:00:00Z");
    browser.awaitText("#future", "at the busiest");
  }

  @Test
  void aLateAnswerIsNotShownUnderAnotherTimesClock() throws Exception {
    browser.awaitText("#moment", present(now - 1));
    alterAnswers(
        """
        await new Promise(give => {
          const {time, from, step} = JSON.parse(request.body);
          if (step || !(time ?? from)) give(response);
          else if (window.held) held.push(() => give(response));
          else give(response);
        })""");
    browser.awaitText("#moment", "At " + clock(now - 1));
    browser.find(".heat" + DRAWN);
    browser.run("window.held = []");
    browser.find("#slider").sendKeys(Keys.LEFT);
    awaitHeld(2);
    browser.find("#slider").sendKeys(Keys.LEFT);

    browser.run("held.forEach(give => give())");
    awaitHeld(4);

    assertThat(browser.find("#time").getText()).isEqualTo(clock(now - 3));
    assertThat(browser.find("#moment").getText()).isEqualTo("Counting…");
    assertThat(browser.run("return document.querySelector(arguments[0])", ".heat" + DRAWN))
        .isNull();
  }

  @Test
  void namesThatWouldCoverEachOtherGiveWayToTheChosenOne() {
    Object names =
        browser.run(
            """
            return Promise.all([import('./map/lib/leaflet.js'), import('./map/labels.js')]).then(([L, {Labels}]) => {
              const box = document.body.appendChild(document.createElement('div'));
              Object.assign(box.style, {width: '400px', height: '400px'});
              const labels = new Labels(L.map(box).setView([0, 0], 12));
              labels.show([0, 0.001, 0.03].map((east, id) => ({id, name: 'Stop ' + id, center: [0, east]})));
              labels.prefer(1);
              return [...box.querySelectorAll('.place-name')].map(label => label.textContent).sort();
            });""");

    assertThat(names).isEqualTo(List.of("Stop 1", "Stop 2"));
  }

  @Test
  void theOperatorsRoadsAreDrawnWithTheirCreditAsText() throws Exception {
    Path roads =
        Files.writeString(
            PartnerIT.home.resolve("roads.geojson"),
            "{\"type\": \"FeatureCollection\", \"features\": [%s]}".formatted(Crowd.SQUARE));
    PartnerIT.throng.ok("set", "--dir", DIR, "base-map=" + roads, "base-map-credit=<b>Ours</b>");

    browser.open(url + "/#key=" + key);

    browser.awaitText("#credit", "<b>Ours</b>");
    browser.find(".leaflet-base-pane canvas");
  }

  @Test
  void aPlaceThatIsNearlyAllExcludedIsNotCalledWithheld() throws Exception {
    alterAnswers(
        "Response.json({...await response.json(), excluded: 0.995,"
            + " people: {count: 0, min: 0, max: 90, estimate: null}})");

    assertThat(browser.awaitText("#moment", "Excluded")).doesNotContain("Too few");
  }

  @Test
  void coarsePositionsAreNamedAsTheCause() throws Exception {
    alterAnswers(
        "Response.json({...await response.json(), blur: 400,"
            + " people: {count: 0, min: 0, max: 90, estimate: null}})");

    assertThat(browser.awaitText("#moment", "No estimate", "400 m off", "too small"))
        .doesNotContain("Too few");
    browser.awaitText("#map-note", "400 m off");
  }

  @Test
  void aKeyWithAPastedQuoteOrInvisibleSpaceIsAskedForAgain() throws Exception {
    for (String stray : List.of("%E2%80%9D", "%E2%80%8B")) {
      browser.open(url + "/#key=" + key + stray);

      browser.awaitText("#key-problem", "curly quote");
    }
  }

  private void awaitHeld(long answers) throws Exception {
    Installed.await("they are held", () -> browser.run("return held.length").equals(answers));
  }

  /** The keys that type a date depend on the browser's language. */
  private void fill(String selector, String value) {
    browser.run("arguments[0].value = arguments[1]", browser.find(selector), value);
  }
}
