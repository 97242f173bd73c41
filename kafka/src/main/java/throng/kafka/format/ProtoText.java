package throng.kafka.format;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Wire parses neither editions nor groups. This restates a file that has them in an older syntax,
 * with all that decoding needs: the messages in their order, and each field's name, number, type
 * and presence.
 */
final class ProtoText {
  private static final Pattern TOKEN =
      Pattern.compile(
          "//[^\\n]*|/\\*.*?\\*/|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'|[\\w.-]+|[^\\s\\uFEFF]",
          Pattern.DOTALL);
  private static final Pattern UNPARSED =
      Pattern.compile("^edition = | group [A-Z]\\w* = \\w+ [\\[{]");
  private static final Pattern EXPONENTS_PLUS = Pattern.compile("(?<=[\\d.][eE])\\+(?=\\d)");
  private static final Set<String> EDITIONS = Set.of("2023", "2024");
  private static final Set<String> LABELS = Set.of("optional", "required", "repeated");

  private final Iterator<String> tokens;
  private boolean implicit;

  private ProtoText(List<String> tokens) {
    this.tokens = tokens.iterator();
  }

  /** Any other file only loses its exponents' plus signs, which Wire refuses too. */
  static String forWire(String text) {
    List<String> tokens =
        TOKEN
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .filter(each -> !each.startsWith("//") && !each.startsWith("/*"))
            .toList();
    // Only proto3 has implicit presence, but it also has stricter rules for names.
    String syntax = "syntax = \"proto%d\";\n".formatted(tokens.contains("IMPLICIT") ? 3 : 2);
    return UNPARSED.matcher(String.join(" ", tokens)).find()
        ? syntax + new ProtoText(tokens).block(Scope.FILE, new StringBuilder())
        : EXPONENTS_PLUS.matcher(text).replaceAll("");
  }

  private enum Scope {
    FILE,
    MESSAGE,

    /** A oneof or an enum, whose members have no label. */
    CHOICE
  }

  /** A oneof can't declare a group's message, so that goes to the text {@code around} it. */
  private String block(Scope scope, StringBuilder around) {
    StringBuilder out = new StringBuilder();
    while (scope != Scope.FILE || tokens.hasNext()) {
      List<String> words = statement();
      String end = words.remove(words.size() - 1);
      if (end.equals("}")) {
        Preconditions.checkArgument(words.isEmpty() && scope != Scope.FILE, "a '}' is misplaced");
        break;
      } else if (end.equals("{")) {
        declare(words, scope, out, scope == Scope.CHOICE ? around : out);
      } else if (!words.isEmpty()) {
        out.append(simple(words, scope));
      }
    }
    return out.toString();
  }

  /**
   * Reads through a statement's end, or the start of its body. Options have braces of their own.
   */
  private List<String> statement() {
    List<String> words = new ArrayList<>();
    for (int depth = 0; ; ) {
      Preconditions.checkArgument(tokens.hasNext(), "it ends inside a declaration");
      String word = tokens.next();
      words.add(word);
      if (word.equals("[") || (word.equals("{") && (depth > 0 || words.get(0).equals("option")))) {
        depth++;
      } else if (depth > 0) {
        depth -= word.matches("[]}]") ? 1 : 0;
      } else if (word.matches("[;{}]")) {
        return words;
      }
    }
  }

  private void declare(List<String> words, Scope scope, StringBuilder out, StringBuilder types) {
    int named = words.contains("=") ? words.indexOf("=") - 1 : words.size() - 1;
    Preconditions.checkArgument(named > 0, "a '{' is misplaced");
    String name = words.get(named);
    String kind = words.get(named - 1);
    String body = block(kind.matches("oneof|enum") ? Scope.CHOICE : Scope.MESSAGE, out);
    switch (kind) {
      case "message", "oneof", "extend" -> out.append("%s %s {\n%s}\n".formatted(kind, name, body));
      case "enum" ->
          out.append(
              "enum %s { option allow_alias = true; %<s_FIRST_IS_0 = 0;\n%s}\n"
                  .formatted(name, body));
      case "group" -> {
        types.append("message %s {\n%s}\n".formatted(name, body));
        words.set(named - 1, name);
        words.set(named, Ascii.toLowerCase(name));
        out.append(field(words, scope));
      }
      default -> {
        // Services hold no field.
      }
    }
  }

  private String simple(List<String> words, Scope scope) {
    String last = words.get(words.size() - 1);
    switch (words.get(0)) {
      case "edition" ->
          Preconditions.checkArgument(
              EDITIONS.contains(last.replaceAll("[\"']", "")),
              "only editions 2023 and 2024 are read, and not %s",
              last);
      case "option" -> implicit |= scope == Scope.FILE && presence(words).equals("IMPLICIT");
      case "syntax", "reserved", "extensions" -> {}
      case "package", "import" -> {
        return Collections.indexOfSubList(words, List.of("import", "option")) == 0
                || last.endsWith("_features.proto\"")
            ? ""
            : String.join(" ", words) + ";\n";
      }
      default -> {
        return field(words, scope);
      }
    }
    return "";
  }

  private String field(List<String> words, Scope scope) {
    String first = words.get(0);
    String presence = presence(words);
    boolean bare =
        scope == Scope.CHOICE
            || words.indexOf("<") == 1
            || (presence.isEmpty() ? implicit : presence.equals("IMPLICIT"));
    int end = words.contains("[") ? words.indexOf("[") : words.size();
    return (first.equals("repeated") ? "repeated " : bare ? "" : "optional ")
        + String.join(" ", words.subList(LABELS.contains(first) ? 1 : 0, end))
        + ";\n";
  }

  /** What some options set the feature {@code field_presence} to; empty if they don't. */
  private static String presence(List<String> words) {
    int at = Math.max(words.indexOf("features.field_presence"), words.indexOf("field_presence"));
    return at < 0 || at + 2 >= words.size() ? "" : words.get(at + 2);
  }
}
