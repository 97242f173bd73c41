package throng.cli;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ParameterAdmin;
import throng.model.Bounds;
import throng.model.Durations;
import throng.model.RuleChange;

/** {@code throng set}. */
@Command(
    name = "set",
    description =
        "Change carry or retention, raise k, or widen bbox, from the next hour of the cluster's"
            + " time. Stored epochs keep their own rules.",
    footer = "%nUntil that hour begins, setting a name again replaces its new value.")
final class SetCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "NAME=VALUE",
      arity = "1..*",
      description = "Such as carry=45s, retention=30d, k=30 or bbox=9,44,11,46.")
  private List<String> assignments = List.of();

  @Override
  public void run() throws IOException {
    Function<RuleChange, RuleChange> edit =
        assignments.stream().map(SetCommand::edit).reduce(Function.identity(), Function::andThen);
    try (AdminClient admin = AdminClient.open(dir())) {
      ParameterAdmin parameters = new ParameterAdmin(admin);
      RuleChange change = parameters.set(edit::apply);
      System.out.printf(
          "From %s: %s%n",
          parameters.isFromTheStart(change)
              ? "the first epoch"
              : admin.parameters().epochs().start(change.from()),
          text(change));
      change.rules(admin.parameters()).cautions().forEach(OutputOption::note);
    }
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

  private static Function<RuleChange, RuleChange> edit(String assignment) {
    Assignment setting = Assignment.parse(assignment, "k=30");
    String name = setting.name();
    String value = setting.value();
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
              "'" + name + "' can't be set: only carry, retention, k and bbox can");
    };
  }
}
