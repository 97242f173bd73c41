package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release's pages can be read with nothing but the release. */
class LinksIT {
  private static final Pattern LINK = Pattern.compile("<(?:a href|img src)=\"([^\"]*)\"");

  @Test
  void everyLinkFindsItsFileAndHeading(@TempDir Path home) throws Exception {
    Path root = new Installed(home).shipped("");
    Parser parser = Parser.builder().build();
    HtmlRenderer renderer =
        HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();
    Map<Path, String> pages = new TreeMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        pages.put(page, renderer.render(parser.parse(Files.readString(page))));
      }
    }
    assertThat(pages.get(root.resolve("README.md"))).containsPattern(LINK);

    List<String> dead = new ArrayList<>();
    pages.forEach(
        (page, html) ->
            LINK.matcher(html)
                .results()
                .map(link -> URI.create(link.group(1)))
                .filter(link -> !link.isAbsolute() && !isAlive(link, page, pages))
                .forEach(link -> dead.add(root.relativize(page) + ": " + link)));
    assertThat(dead).isEmpty();
  }

  private static boolean isAlive(URI link, Path from, Map<Path, String> pages) {
    Path target = link.getPath().isEmpty() ? from : from.resolveSibling(link.getPath()).normalize();
    return link.getFragment() == null
        ? Files.exists(target)
        : pages.getOrDefault(target, "").contains(" id=\"" + link.getFragment() + "\"");
  }
}
