package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.RuleChange;

/** What changes of the parameters must obey, so that stored data keeps its meaning. */
final class RuleChangeValidator {
  private RuleChangeValidator() {}

  /**
   * Throws an {@link IllegalArgumentException} unless {@code next} differs from {@code current}
   * only after a slot, and never lowers k or narrows the service area.
   */
  static void check(
      Parameters parameters, List<RuleChange> current, List<RuleChange> next, long slot) {
    Epochs epochs = parameters.epochs();
    checkArgument(
        upTo(slot, epochs, current).equals(upTo(slot, epochs, next)),
        "a parameter can change only from an hour that has not begun");
    checkArgument(
        Comparators.isInOrder(next, Comparator.comparingLong(RuleChange::from)),
        "changes must be in order");
    RuleChange before = RuleChange.initial(parameters);
    for (RuleChange change : Catalog.standing(next)) {
      checkArgument(
          Epochs.isTime(change.from())
              && change.from() > before.from()
              && epochs.startMillis(change.from()) % Placement.SPAN_MILLIS == 0,
          "changes must be in order, and each must begin on the hour");
      Parameters after = parameters.after(change);
      checkArgument(after.k() >= before.k(), "k is %s, and can only be raised", before.k());
      checkArgument(
          holds(after.bounds(), before.bounds()),
          "bbox can only be widened: it must hold %s,%s,%s,%s",
          before.bounds().west(),
          before.bounds().south(),
          before.bounds().east(),
          before.bounds().north());
      before = change;
    }
  }

  private static List<RuleChange> upTo(long slot, Epochs epochs, List<RuleChange> changes) {
    return changes.stream().filter(change -> epochs.slot(change.from()) <= slot).toList();
  }

  private static boolean holds(Bounds outer, Bounds inner) {
    return outer.west() <= inner.west()
        && outer.south() <= inner.south()
        && outer.east() >= inner.east()
        && outer.north() >= inner.north();
  }
}
