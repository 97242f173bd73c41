package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the tests that are expected to fail, the known issues and the journal in step. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern MARK = Pattern.compile("(?m)^ *@ExpectedToFail\\b[^\"]*\"([^\"]*)");
  private static final Pattern LINK = Pattern.compile("\\[([a-z]+-\\d+)]\\((journal/bug-[^)]+)\\)");
  private static final String UNMARKED = "### With no marked test";

  @Test
  void everyTestThatIsExpectedToFailNamesAKnownIssue() throws IOException {
    String knownIssues = knownIssues();
    List<String> marks = marks();
    marks.forEach(mark -> System.out.println("EXPECTED TO FAIL: " + mark));

    assertThat(marks)
        .allSatisfy(
            mark -> {
              assertThat(mark).matches("[a-z]+-\\d+: .+");
              assertThat(knownIssues).contains("(journal/bug-" + mark.split(":", 2)[0] + "-");
            });
  }

  @Test
  void everyKnownIssueHasSuchATestOrSaysThatItHasNone() throws IOException {
    String knownIssues = knownIssues();
    String marked = knownIssues.substring(0, knownIssues.indexOf(UNMARKED));

    assertThat(LINK.matcher(marked).results().map(link -> link.group(1)))
        .hasSameElementsAs(marks().stream().map(mark -> mark.split(":", 2)[0]).toList());
  }

  @Test
  void everyKnownIssueHasItsFileInTheJournal() throws IOException {
    assertThat(LINK.matcher(knownIssues()).results().map(link -> ROOT.resolve(link.group(2))))
        .isNotEmpty()
        .allSatisfy(file -> assertThat(file).isRegularFile());
  }

  private static String knownIssues() throws IOException {
    String readme = Files.readString(ROOT.resolve("README.md"));
    return readme.substring(readme.indexOf("## Known issues"));
  }

  private static List<String> marks() throws IOException {
    List<String> marks = new ArrayList<>();
    for (Path source : testSources()) {
      for (MatchResult mark : MARK.matcher(Files.readString(source)).results().toList()) {
        marks.add(mark.group(1) + " (" + source.getFileName() + ")");
      }
    }
    return marks.stream().sorted().toList();
  }

  /** Leaves the modules' build folders out, which change while other modules are built. */
  private static List<Path> testSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path tests : modules.map(m -> m.resolve("src/test")).filter(Files::exists).toList()) {
        try (Stream<Path> files = Files.walk(tests)) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
