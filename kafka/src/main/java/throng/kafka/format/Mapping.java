package throng.kafka.format;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Arrays;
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
 * producer that adds one must not stop a running feed. One that resembles the accuracy is refused
 * in a schema, and in a record it is an {@link AccuracyLookAlike}.
 */
final class Mapping {
  final ReportLayout layout;

  /** Why no record with these names can be read, if so. */
  final @Nullable String problem;

  /** What the user may have meant to be read, and is not. */
  final List<String> cautions = new ArrayList<>();

  private final List<String> names;

  private Mapping(List<String> names, Choices choices, boolean fromRecord) {
    this.names = List.copyOf(names);
    layout = new ReportLayout(names, choices);
    List<String> hidden =
        fromRecord ? names.stream().filter(name -> mayHoldData(name, choices)).toList() : List.of();
    List<String> problems = new ArrayList<>();
    for (ReportLayout.Doubt doubt : layout.doubts()) {
      boolean settled = !doubt.choosable() && choices.names().containsKey(doubt.field());
      String cause = doubt.cause();
      for (String name : hidden) {
        cause = cause.replace(ReportLayout.quoted(name), "a member");
      }
      boolean unread =
          !fromRecord
              && doubt.field() == ReportField.ACCURACY
              && !choices.names().containsKey(doubt.field());
      ((layout.has(doubt.field()) && !settled) || unread ? problems : cautions)
          .add(ColumnAdvice.doubt(new ReportLayout.Doubt(doubt.field(), cause, doubt.choosable())));
    }
    if (!layout.missing().isEmpty()) {
      problem =
          "it lacks "
              + ColumnAdvice.missing(
                  layout, names.stream().filter(name -> !hidden.contains(name)).toList());
    } else {
      problem = problems.isEmpty() ? null : String.join("; ", problems);
    }
    if (layout.has(ReportField.SPEED) != layout.has(ReportField.HEADING)) {
      cautions.add("only one of speed and heading is there, so the phone counts as still");
    }
  }

  /**
   * For the names in one record. A producer may key its data by phone, and messages go to a log, so
   * they show only the names of fields.
   */
  static Mapping ofRecord(List<String> names, Choices choices) {
    return new Mapping(names, choices, true);
  }

  private static boolean mayHoldData(String name, Choices choices) {
    boolean field = new ReportLayout(List.of(name), choices).unused().isEmpty();
    // A look-alike that is one plain word, such as radius, is shown.
    return !field && !CharMatcher.inRange('a', 'z').matchesAllOf(name);
  }

  /**
   * For names that every record has, so that a mistake is refused before any is read.
   *
   * @param origin where the names are from
   */
  static Mapping fixed(String origin, List<String> names, Choices choices, Consumer<String> notes) {
    Mapping mapping = new Mapping(names, choices, false);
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
