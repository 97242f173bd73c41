package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, from the PATH. Nothing is downloaded. */
final class Browser implements AutoCloseable {
  static final int WIDTH = 1400;
  static final int HEIGHT = 1000;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ChromeDriver driver;

  /** Skips the test if there is no browser, unless {@code CI} is {@code true}: then it fails. */
  Browser() {
    Optional<File> browser = onPath("chromium", "chromium-browser", "google-chrome");
    Optional<File> chromedriver = onPath("chromedriver");
    if (browser.isEmpty() || chromedriver.isEmpty()) {
      String why = "the map page's tests need chromium and chromedriver on the PATH";
      assertThat(System.getenv("CI")).as(why).isNotEqualTo("true");
      System.err.println("SKIPPED: " + why);
      abort(why);
    }
    ChromeOptions options = new ChromeOptions().setBinary(browser.orElseThrow());
    options.addArguments(
        "--headless",
        "--window-size=" + WIDTH + "," + HEIGHT,
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium won't start as root with one.
    }
    options.setCapability(ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, "WARNING"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.orElseThrow())
                .build(),
            options);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
    driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "UTC"));
  }

  private static Optional<File> onPath(String... names) {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv("PATH"))
        .flatMap(folder -> Stream.of(names).map(name -> new File(folder, name)))
        .filter(File::canExecute)
        .findFirst();
  }

  /** Opens a page, with nothing left of the last one. */
  void open(String url) {
    driver.get("about:blank");
    complaints();
    driver.get(url);
  }

  /** Runs a script in every page that is opened from now on, before the page's own. */
  void runFirst(String script) {
    driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", script));
  }

  /** Sets the size of the page itself, since a window can't be as narrow as a phone. */
  void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  String address() {
    return driver.getCurrentUrl();
  }

  /** Waits for the element. */
  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Chooses an option of a list by its text. */
  void choose(String selector, String text) {
    find(selector).findElements(By.tagName("option")).stream()
        .filter(option -> option.getText().equals(text))
        .findFirst()
        .orElseThrow()
        .click();
  }

  /** Clicks so many pixels right of, and below, the middle of an element. */
  void click(String selector, int right, int down) {
    new Actions(driver).moveToElement(find(selector), right, down).click().perform();
  }

  /** Waits until an element shows all of some texts, and returns what it shows. */
  String awaitText(String selector, String... texts) throws InterruptedException {
    long started = System.nanoTime();
    String shown = text(selector);
    while (!Stream.of(texts).allMatch(shown::contains)
        && System.nanoTime() - started < TIMEOUT.toNanos()) {
      Thread.sleep(100);
      shown = text(selector);
    }
    assertThat(shown).as(selector).contains(texts);
    return shown;
  }

  private String text(String selector) {
    return (String) run("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Script errors, refused requests and breaches of the page's policy, since the last call. */
  List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
