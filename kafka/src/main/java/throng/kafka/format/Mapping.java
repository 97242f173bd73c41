package throng.kafka.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.input.ColumnAdvice;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.kafka.format.Values.Slot;

/**
 * Which of a record's names holds each field. A nested name is its path, such as {@code fix.lat}.
 * The rules are a CSV header's, except that a name which only resembles a field is ignored: a
 * producer that adds one must not stop a running feed.
 */
final class Mapping {
  final ReportLayout layout;

  /** Why no record with these names can be read, if so. */
  final @Nullable String problem;

  /** What the user may have meant to be read, and is not. */
  final List<String> cautions = new ArrayList<>();

  private final List<String> names;

  /** A message lists {@code allNames}, of which only {@code names} may matter. */
  Mapping(List<String> names, Collection<String> allNames, Choices choices) {
    this.names = List.copyOf(names);
    layout = new ReportLayout(names, choices);
    List<String> problems = new ArrayList<>();
    for (ReportLayout.Doubt doubt : layout.doubts()) {
      boolean settled = !doubt.choosable() && choices.names().containsKey(doubt.field());
      (layout.has(doubt.field()) && !settled ? problems : cautions).add(ColumnAdvice.doubt(doubt));
    }
    if (!layout.missing().isEmpty()) {
      problem = "it lacks " + ColumnAdvice.missing(layout, allNames);
    } else {
      problem = problems.isEmpty() ? null : String.join("; ", problems);
    }
    if (layout.has(ReportField.SPEED) != layout.has(ReportField.HEADING)) {
      cautions.add("only one of speed and heading is there, so the phone counts as still");
    }
  }

  /**
   * For names that every record has, so that a mistake is refused before any is read.
   *
   * @param origin where the names are from
   */
  static Mapping fixed(String origin, List<String> names, Choices choices, Consumer<String> notes) {
    Mapping mapping = new Mapping(names, names, choices);
    if (mapping.problem != null) {
      throw new IllegalArgumentException(origin + ": " + mapping.problem);
    }
    choices
        .names()
        .forEach(
            (field, name) -> {
              if (!name.isEmpty() && !mapping.layout.has(field)) {
                throw new IllegalArgumentException(
                    "%s: it has no field %s to hold the %s"
                        .formatted(origin, ReportLayout.quoted(name), field));
              }
            });
    mapping.cautions.forEach(caution -> notes.accept(origin + ": " + caution));
    return mapping;
  }

  /** Where the value of a name goes; null if it holds no field. */
  @Nullable Slot slot(String name, Values values) {
    return Arrays.stream(ReportField.values())
        .filter(field -> layout.has(field) && names.get(layout.index(field)).equals(name))
        .map(values::slot)
        .findFirst()
        .orElse(null);
  }

  static String path(String parent, String name) {
    return parent.isEmpty() ? name : parent + "." + name;
  }
}
