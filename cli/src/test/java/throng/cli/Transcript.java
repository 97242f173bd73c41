package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The commands in a page's {@code console} blocks, and what the page says that they print. */
record Transcript(List<Step> steps) {
  private static final Pattern BLOCK =
      Pattern.compile("(?ms)^(<!-- numbers vary -->\n)?```console\n(.*?)^```");
  private static final Pattern STEP = Pattern.compile("(?ms)^\\$ (.*?[^\\\\])\n(.*?)(?=^\\$ |\\z)");
  private static final Pattern TOKEN = Pattern.compile("(\\.{3})|(\\s+)|(\\d+)|.");
  private static final int TIMEOUT_MINUTES = 20;

  /** More than a count's holdback can differ by from one cluster to the next. */
  private static final long LEEWAY = 200;

  /**
   * @param output its standard output, in which {@code ...} stands for any text
   * @param numbersVary whether a number may be off by a quarter, and by the holdback
   */
  record Step(String command, String output, boolean numbersVary) {
    void check(String printed) {
      // The build's log then has fresh output to copy into the page.
      System.out.printf("$ %s%n%s", command, printed);
      List<Long> numbers = new ArrayList<>();
      StringBuilder pattern = new StringBuilder("(?s)");
      for (MatchResult token : TOKEN.matcher(output.strip()).results().toList()) {
        if (token.group(1) != null) {
          pattern.append(".*");
        } else if (token.group(2) != null) {
          pattern.append("\\s+");
        } else if (token.group(3) != null && numbersVary) {
          pattern.append("(\\d+)");
          numbers.add(Long.valueOf(token.group()));
        } else {
          pattern.append(Pattern.quote(token.group()));
        }
      }
      Matcher match = Pattern.compile(pattern.toString()).matcher(printed.strip());
      String both = "$ %s%nprinted:%n%s%nThe page has:%n%s".formatted(command, printed, output);
      assertThat(match.matches()).as("%s", both).isTrue();
      for (int i = 0; i < numbers.size(); i++) {
        assertThat(Long.parseLong(match.group(i + 1)))
            .as("%s", both)
            .isCloseTo(numbers.get(i), within(numbers.get(i) / 4 + LEEWAY));
      }
    }
  }

  static Transcript read(Path page) throws IOException {
    return new Transcript(
        BLOCK
            .matcher(Files.readString(page))
            .results()
            .flatMap(
                block ->
                    STEP.matcher(block.group(2))
                        .results()
                        .map(
                            step -> new Step(step.group(1), step.group(2), block.group(1) != null)))
            .toList());
  }

  /** Types every command into one shell. Each must succeed, and print what the page says. */
  void replay(ProcessBuilder shell, Path scratch) throws IOException, InterruptedException {
    assertThat(steps).isNotEmpty();
    StringBuilder script = new StringBuilder("set -o pipefail\ntrap 'kill $(jobs -p)' EXIT\n");
    for (int i = 0; i < steps.size(); i++) {
      script.append("{ %s%n} > \"$1/%d\" || exit %d%n".formatted(steps.get(i).command, i, i + 1));
    }
    Path errors = scratch.resolve("errors");
    Process process =
        shell
            .command("bash", "-c", script.toString(), "bash", scratch.toString())
            .redirectError(errors.toFile())
            .start();
    process.getOutputStream().close();
    try {
      boolean ended = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES);
      assertThat(ended).as("the commands end: %s", Files.readString(errors)).isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.exitValue())
        .as("the number of the command that failed: %s", Files.readString(errors))
        .isZero();
    for (int i = 0; i < steps.size(); i++) {
      steps.get(i).check(Files.readString(scratch.resolve(Integer.toString(i))));
    }
  }
}
