package throng.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.ScaleFile;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.FlowAdmin;
import throng.cluster.admin.ParameterAdmin;
import throng.gateway.map.BaseMap;
import throng.index.zones.TimeZones;
import throng.index.zones.ZoneDatabase;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.IdKind;
import throng.model.LocalPaths;
import throng.model.Place;
import throng.model.RuleChange;
import throng.model.ScaleChange;
import throng.proxy.catalog.CatalogValidator;

/** {@code throng set}. */
@Command(
    name = "set",
    description =
        "Change carry or retention, raise k, or widen bbox, from the next hour of the cluster's"
            + " time. Stored epochs keep their own rules. A time-zone or a scale begins with a coming five minutes. A scale is the people for each phone: a number, or a GeoJSON file of zones that each have one. The first scale also serves all earlier times, for good. time-zone-rules=java takes this Java's rules for all zones, from a day later. flows=on counts trips and dwell times from the next local midnight. The kind of ids, with its country or id-pattern, an opt-out list, a base-map and a base-map-credit are in force at once.",
    footer = "%nUntil that hour begins, setting a name again replaces its new value.")
final class SetCommand extends ClusterCommand {
  private static final String NONE = "none";
  private static final String JAVA = "java";
  private static final Set<String> ID_SETTINGS = Set.of("ids", "country", "id-pattern");
  private static final Set<String> NOT_HOURLY =
      Set.of(
          "scale",
          "flows",
          "time-zone",
          "time-zone-rules",
          "ids",
          "country",
          "id-pattern",
          "opt-out",
          "json-opt-out",
          "base-map",
          "base-map-credit");

  @Parameters(
      paramLabel = "NAME=VALUE",
      arity = "1..*",
      description =
          "Such as carry=45s, retention=30d, k=30, bbox=9,44,11,46, flows=on, scale=2.6, scale=zones.geojson, time-zone=Europe/Rome, ids=imsi or opt-out=/etc/throng/opt-outs.txt.")
  private List<String> assignments = List.of();

  @Override
  public void run() throws IOException {
    List<Assignment> all =
        assignments.stream().map(each -> Assignment.parse(each, "k=30")).toList();
    Optional<Function<RuleChange, RuleChange>> edit =
        all.stream()
            .filter(each -> !NOT_HOURLY.contains(each.name()))
            .map(SetCommand::edit)
            .reduce(Function::andThen);
    Optional<ZoneId> zone = last(all, "time-zone").map(Values::timeZone);
    Optional<String> zoneRules = last(all, "time-zone-rules");
    checkArgument(
        zoneRules.orElse(JAVA).equals(JAVA),
        "time-zone-rules can only be 'java', for those of the Java that runs this command");
    Optional<String> baseMap =
        last(all, "base-map").map(typed -> typed.equals(NONE) ? "" : BaseMap.checked(typed));
    Optional<Boolean> flows = last(all, "flows").map(Values::onOrOff);
    Optional<String> credit = last(all, "base-map-credit");
    IdKind ids =
        Values.ids(
            last(all, "ids").orElse(""),
            last(all, "country").orElse(""),
            last(all, "id-pattern").orElse(""));
    checkArgument(
        ids.isStated() || all.stream().noneMatch(each -> ID_SETTINGS.contains(each.name())),
        "ids must be number, imsi, imei, uuid or text");
    // The second is its name in earlier releases.
    Optional<String> optOut = last(all, "opt-out").or(() -> last(all, "json-opt-out"));
    checkArgument(
        !optOut.equals(Optional.of("")), "opt-out needs a file; to use no list, give opt-out=none");
    optOut.ifPresent(path -> CatalogValidator.checkOptOutPath(path.equals(NONE) ? "" : path));
    try (AdminClient admin = AdminClient.open(dir())) {
      ParameterAdmin parameters = new ParameterAdmin(admin);
      Optional<String> typedScale = last(all, "scale");
      Optional<ScaleChange> scale =
          typedScale.isEmpty() ? Optional.empty() : Optional.of(scale(typedScale.get(), admin));
      if (edit.isPresent()) {
        RuleChange change = parameters.set(edit.get()::apply);
        System.out.printf(
            "From %s: %s%n",
            parameters.isFromTheStart(change)
                ? "the first epoch"
                : admin.parameters().epochs().start(change.from()),
            text(change));
        change
            .rules(admin.parameters())
            .cautions(admin.parameters().minCell())
            .forEach(OutputOption::note);
      }
      if (zoneRules.isPresent()) {
        System.out.println(zoneRulesOf(parameters.updateZoneRules(ZoneDatabase.ofThisJava())));
      }
      if (zone.isPresent()) {
        long slot = parameters.setTimeZone(zone.get());
        System.out.printf(
            "From %s: time-zone=%s%n",
            slot == Place.ALWAYS
                ? "the first epoch"
                : Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS),
            zone.get());
      }
      if (flows.isPresent()) {
        System.out.println(ZoneCommands.text(new FlowAdmin(admin).turn(flows.get())));
      }
      if (scale.isPresent()) {
        print(parameters.setScale(scale.get().factors(), scale.get().zones()));
      }
      if (ids.isStated()) {
        IdKind before = parameters.setIds(ids);
        System.out.println("From now: ids=" + ids);
        if (before.isStated() && !before.withoutPattern().equals(ids.withoutPattern())) {
          OutputOption.note(
              "If the phone key was made for ids of the kind %s, all others are invalid until 'throng cert rotate' has been run."
                  .formatted(before.withoutPattern()));
        }
      }
      if (optOut.isPresent()) {
        parameters.setOptOut(optOut.get().equals(NONE) ? "" : optOut.get());
        System.out.println("From now: opt-out=" + optOut.get());
      }
      if (baseMap.isPresent()) {
        parameters.setBaseMap(baseMap.get());
        System.out.println(
            "From now: base-map=" + (baseMap.get().isEmpty() ? NONE : baseMap.get()));
      }
      if (credit.isPresent()) {
        parameters.setBaseMapCredit(credit.get());
        System.out.println("From now: base-map-credit=" + credit.get());
      }
    }
  }

  private static void print(List<ScaleChange> scales) {
    ScaleChange newest = Iterables.getLast(scales);
    System.out.printf(
        "From %s: scale=%s%n",
        PlaceCommands.start(newest.fromSlot()).orElse("the first epoch"), newest.text());
    ScaleChange first = scales.get(0);
    PlaceCommands.start(first.fromSlot())
        .map(start -> "Times before %s go by the first scale, %s.".formatted(start, first.text()))
        .ifPresent(OutputOption::note);
  }

  /** A number or a file's name, as a change that has no slot yet. */
  private static ScaleChange scale(String typed, AdminClient admin) throws IOException {
    checkArgument(
        !typed.equals(NONE),
        "a scale can't be taken back; scale=1 makes people the same as phones");
    if (CharMatcher.anyOf("0123456789.,+-% ").matchesAllOf(typed)) {
      return ScaleChange.everywhere(Place.ALWAYS, ScaleFile.factor(typed));
    }
    List<ScaleFile.Zone> zones =
        ScaleFile.read(
            LocalPaths.parse(typed),
            admin.catalog().rulesAt(admin.parameters(), Long.MAX_VALUE).bounds(),
            OutputOption::note);
    return zones.size() == 1
        ? ScaleChange.everywhere(Place.ALWAYS, zones.get(0).factor())
        : new ScaleChange(
            Place.ALWAYS,
            Lists.transform(zones, ScaleFile.Zone::factor),
            Lists.transform(zones, zone -> zone.shape().toText()));
  }

  private static String zoneRulesOf(Catalog catalog) {
    long second =
        catalog.get(CatalogPart.ZONE_CHANGES).stream()
            .filter(change -> change.rules() != null)
            .mapToLong(change -> ZoneDatabase.beginsAt(change.fromSlot()))
            .max()
            .orElse(0);
    return "From %s: time-zone-rules=%s"
        .formatted(
            second == 0 ? "the first epoch" : Instant.ofEpochSecond(second),
            TimeZones.of(catalog).version());
  }

  private static Optional<String> last(List<Assignment> all, String name) {
    return Streams.findLast(all.stream().filter(each -> each.name().equals(name)))
        .map(Assignment::value);
  }

  /** As it would be typed. */
  static String text(RuleChange change) {
    return "bbox=%s k=%d carry=%s retention=%s"
        .formatted(
            Values.text(change.bounds()),
            change.k(),
            Durations.text(change.carryMillis()),
            Durations.text(change.retentionMillis()));
  }

  private static Function<RuleChange, RuleChange> edit(Assignment assignment) {
    String name = assignment.name();
    String value = assignment.value();
    return switch (name) {
      case "bbox" -> {
        Bounds bounds = Values.bounds(value);
        yield old ->
            new RuleChange(old.from(), bounds, old.k(), old.carryMillis(), old.retentionMillis());
      }
      case "k" -> {
        int k = Values.whole(value);
        yield old ->
            new RuleChange(old.from(), old.bounds(), k, old.carryMillis(), old.retentionMillis());
      }
      case "carry" -> {
        long carry = Durations.parse(value).toMillis();
        yield old ->
            new RuleChange(old.from(), old.bounds(), old.k(), carry, old.retentionMillis());
      }
      case "retention" -> {
        long retention = Durations.parse(value).toMillis();
        yield old ->
            new RuleChange(old.from(), old.bounds(), old.k(), old.carryMillis(), retention);
      }
      default ->
          throw new IllegalArgumentException(
              "'"
                  + name
                  + "' can't be set: only carry, retention, k, bbox, flows, scale, time-zone, time-zone-rules, ids, country, id-pattern, opt-out, base-map and base-map-credit can");
    };
  }
}
