package throng.kafka.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.input.FlatJson;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.kafka.format.Values.Slot;

/**
 * Reads a JSON object. Each record may have other members, and placing their names costs far more
 * than reading it, so both each name and each set of names are remembered.
 */
final class JsonDecoder implements Decoder {
  private static final int MAX_NAMES = 10_000;
  private static final int MAX_SHAPES = 1024;
  private static final int MAX_CAUTIONS = 10;

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  private final Choices choices;
  private final Values values;
  private final Consumer<String> notes;
  private final Set<String> cautioned = new HashSet<>();

  /** The names that matter. A record's <i>shape</i> has a bit for each of them that it has. */
  private final List<String> mattering = new ArrayList<>();

  private final Map<Long, Mapping> shapes = new HashMap<>();
  private final FlatJson flat = new FlatJson();

  /** By the names of a flat record. */
  private final Map<List<String>, Shortcut> shortcuts = new HashMap<>();

  private List<String> lastNames = List.of();
  private @Nullable Shortcut shortcut;
  private Member root = new Member("", true);

  /** Stands for every object that holds no field. */
  private final Member unread = new Member("", false);

  private int known;
  private long shape;

  /** For each field, the record's most usual name for it. Its other names are passed over. */
  private final Map<ReportField, Member> holders = new EnumMap<>(ReportField.class);

  private final Map<ReportField, String> flaws = new EnumMap<>(ReportField.class);
  private final List<Qualifier> qualifiers = new ArrayList<>();
  private @Nullable AccuracyLookAlike coarse;

  /** A name that some record has had. */
  private static final class Member {
    static final Comparator<Member> MOST_USUAL =
        Comparator.<Member>comparingInt(each -> each.precedence).thenComparing(each -> each.path);

    final String path;

    /** Whether a {@code --column} lies inside it. */
    final boolean entered;

    final Map<String, Member> members = new HashMap<>();

    /** In a shape; 0 if the name does not matter. */
    long bit;

    @Nullable ReportField field;
    int precedence;
    @Nullable Qualifier qualifier;
    @Nullable AccuracyLookAlike lookAlike;

    /** See {@link AccuracyLookAlike#measure}. */
    double measure;

    /** See {@link ReportField#isOtherQuantity}. */
    boolean otherQuantity;

    /** Whether its own name is one that the phone, or the latitude, may have. */
    boolean likePhone;

    boolean likeLatitude;

    /** Whether it is numbered like an array's item, and no {@code --column} names it. */
    boolean furtherItem;

    /** If it is an array: what is wrong with a second item. */
    @Nullable String ofSeveralItems;

    Member(String path, boolean entered) {
      this.path = path;
      this.entered = entered;
    }
  }

  JsonDecoder(Choices choices, Values values, Consumer<String> notes) {
    this.choices = choices;
    this.values = values;
    this.notes = notes;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The list is the same until the names change.
  public void decode(byte[] bytes, int from) {
    flat.turnTo(bytes);
    boolean isFlat = flat.read(from) == bytes.length;
    if (isFlat && flat.names() != lastNames) {
      lastNames = flat.names();
      shortcut = shortcuts.get(lastNames);
    }
    if (isFlat && shortcut != null && shortcut.take(flat, values)) {
      return;
    }
    parse(bytes, from);
    if (isFlat && shortcut == null && values.problem() == null) {
      learn();
    }
  }

  /** Keeps what was made of the last record's names, unless their values have a say in that. */
  private void learn() {
    @Nullable Slot[] slots = new Slot[lastNames.size()];
    for (int i = 0; i < slots.length; i++) {
      Member member = member(root, lastNames.get(i));
      if (member.field != null) {
        slots[i] = member.equals(holders.get(member.field)) ? values.slot(member.field) : null;
      } else if (member.qualifier != null || member.lookAlike != null) {
        return;
      }
    }
    if (shortcuts.size() == MAX_SHAPES) {
      shortcuts.clear();
    }
    shortcut = new Shortcut(shapes.computeIfAbsent(shape, this::map), slots);
    shortcuts.put(lastNames, shortcut);
  }

  private void parse(byte[] bytes, int from) {
    if (known > MAX_NAMES || mattering.size() > Long.SIZE / 2 || shapes.size() > MAX_SHAPES) {
      root = new Member("", true);
      unread.members.clear();
      known = 0;
      mattering.clear();
      shapes.clear();
    }
    shape = 0;
    holders.clear();
    flaws.clear();
    qualifiers.clear();
    coarse = null;
    try (JsonParser json = JSON.createParser(bytes, from, bytes.length - from)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        values.fail("it is not a JSON object; a record holds one report");
        return;
      }
      readObject(json, root);
      if (json.nextToken() != null) {
        values.fail("it has a second JSON value; a record holds one report");
      }
    } catch (IOException e) {
      // Jackson's message quotes the record.
      values.fail("it is not JSON; if the topic has another format, set 'format'");
      return;
    }
    flaws.values().forEach(values::fail);
    Mapping mapping = shapes.computeIfAbsent(shape, this::map);
    values.finish(mapping);
    qualifiers.forEach(each -> each.check(values, choices));
    if (coarse != null
        && !mapping.layout.hasOnlyCells()
        && values.problem() == null
        && values.text(ReportField.ACCURACY).isBlank()) {
      values.fail(coarse.problem());
    }
  }

  private void readObject(JsonParser json, Member parent) throws IOException {
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      Member member = member(parent, name);
      if (member.furtherItem && parent.ofSeveralItems != null) {
        values.fail(parent.ofSeveralItems);
      }
      read(json, member);
    }
  }

  private void read(JsonParser json, Member member) throws IOException {
    JsonToken token = json.currentToken();
    if (member.entered && token == JsonToken.START_OBJECT) {
      readObject(json, member);
    } else if (member.entered && token == JsonToken.START_ARRAY) {
      for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
        if (index > 0 && member.ofSeveralItems != null) {
          values.fail(member.ofSeveralItems);
          json.skipChildren();
        } else {
          read(json, member(member, Integer.toString(index)));
        }
      }
    } else {
      if (member.field != null) {
        readValue(json, member, member.field);
      } else if (member.qualifier != null && token == JsonToken.VALUE_STRING) {
        member.qualifier.set(json.getText().strip());
        qualifiers.add(member.qualifier);
      } else {
        shape |= member.bit;
        seekAccuracy(json, member);
      }
      json.skipChildren();
    }
  }

  /** Reads through a value that holds no field, at any depth. */
  private void seekAccuracy(JsonParser json, Member member) throws IOException {
    check(json, member.lookAlike, 1);
    boolean listsPhones = false;
    boolean hasPositions = false;
    for (int open = json.currentToken().isStructStart() ? 1 : 0; open > 0; ) {
      JsonToken token = json.nextToken();
      open += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (token.isScalarValue()) {
        String name = json.currentName();
        Member inner = name == null ? null : member(unread, name);
        String outer = json.getParsingContext().getParent().getCurrentName();
        if (inner != null && (outer == null || !member(unread, outer).otherQuantity)) {
          check(json, inner.lookAlike, 1);
        }
        listsPhones |= inner != null && inner.likePhone && outer == null;
        hasPositions |= inner != null && inner.likeLatitude;
        if (outer != null && (inner == null || inner.measure > 0)) {
          check(json, member(unread, outer).lookAlike, inner == null ? 1 : inner.measure);
        }
      }
    }
    if (listsPhones && hasPositions) {
      values.fail("one of its members lists further reports; a record holds one report");
    }
  }

  private void check(JsonParser json, @Nullable AccuracyLookAlike lookAlike, double factor)
      throws IOException {
    if (lookAlike != null
        && (json.hasToken(JsonToken.VALUE_STRING)
            ? lookAlike.isCoarse(json.getText(), factor)
            : lookAlike.isCoarse(json.getValueAsDouble() * factor))) {
      coarse = lookAlike;
    }
  }

  private void readValue(JsonParser json, Member member, ReportField field) throws IOException {
    Slot slot = values.slot(field);
    Member rival = holders.get(field);
    if (rival != null) {
      int order = Member.MOST_USUAL.compare(member, rival);
      if (order == 0) {
        flaws.put(field, "it has " + ReportLayout.quoted(member.path) + " twice");
      }
      if (order >= 0) {
        return;
      }
      shape &= ~rival.bit;
      flaws.remove(field);
      slot.clear();
    }
    holders.put(field, member);
    shape |= member.bit;
    JsonToken token = json.currentToken();
    if (token.isNumeric() && !slot.textual) {
      slot.set(json.getDoubleValue());
    } else if (token.isNumeric() || token == JsonToken.VALUE_STRING) {
      slot.set(json.getText());
    } else if (token != JsonToken.VALUE_NULL) {
      flaws.put(field, ReportLayout.quoted(member.path) + " is neither text nor a number");
    }
  }

  private Member member(Member parent, String name) {
    Member member = parent.members.get(name);
    if (member == null) {
      member = parent.entered ? newMember(Mapping.path(parent.path, name)) : new Member("", false);
      member.lookAlike = AccuracyLookAlike.named(name, choices);
      member.measure = AccuracyLookAlike.measure(name);
      List<String> words = ReportField.words(name);
      member.otherQuantity = ReportField.isOtherQuantity(words);
      member.likePhone = mayHold(ReportField.PHONE, name, words);
      member.likeLatitude = mayHold(ReportField.LAT, name, words);
      member.furtherItem = !member.entered && member.field == null && name.matches("\\d+");
      parent.members.put(name, member);
      known++;
    }
    return member;
  }

  private boolean mayHold(ReportField field, String name, List<String> words) {
    String chosen = choices.names().getOrDefault(field, "");
    return field.isNamed(words)
        || chosen.substring(chosen.lastIndexOf('.') + 1).equalsIgnoreCase(name);
  }

  private Member newMember(String path) {
    boolean entered =
        choices.names().values().stream()
            .anyMatch(chosen -> chosen.regionMatches(true, 0, path + ".", 0, path.length() + 1));
    Member member = new Member(path, entered);
    member.ofSeveralItems = entered ? Decoder.ofSeveralItems(path, choices) : null;
    if (!ReportLayout.matters(path, choices)) {
      return member;
    }
    ReportLayout alone = new ReportLayout(List.of(path), choices);
    member.field = Arrays.stream(ReportField.values()).filter(alone::has).findFirst().orElse(null);
    if (member.field == null) {
      member.qualifier = Qualifier.named(path);
      // A look-alike only earns a caution, so it leaves most of the bits to the fields.
      if (member.qualifier != null || mattering.size() >= Long.SIZE / 4) {
        return member;
      }
    } else {
      member.precedence = member.field.precedence(path);
    }
    if (mattering.size() == Long.SIZE) {
      values.fail("too many of its names resemble a report's");
      return member;
    }
    member.bit = 1L << mattering.size();
    mattering.add(path);
    return member;
  }

  private Mapping map(long bits) {
    List<String> names =
        BitSet.valueOf(new long[] {bits}).stream().mapToObj(mattering::get).toList();
    Mapping mapping = Mapping.ofRecord(names, choices);
    for (String caution : mapping.cautions) {
      if (mapping.problem == null && cautioned.size() < MAX_CAUTIONS && cautioned.add(caution)) {
        notes.accept("in some records, " + caution);
      }
    }
    return mapping;
  }
}
