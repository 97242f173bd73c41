package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.proxy.decisions.LedgerState;

/** A cluster that keeps 92 days, in epochs of ten seconds. */
class ExpiryMarkTest {
  private static final long HOUR = 360;
  private static final long DAY = 24 * HOUR;
  private static final long START = 500_000 * HOUR;

  private Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 10.02, 45.01), ClockSource.WALL);
  private List<RuleChange> changes = List.of();
  private LedgerState state = LedgerState.NOTHING;

  @Test
  void aShorterRetentionIsInFullEffectAnHourAfterItComesIntoForce() {
    keep(2 * HOUR, START + HOUR);

    assertThat(seal(START, START + 2 * HOUR + 1)).isEqualTo(START + 1);
  }

  @Test
  void soIsOneThatIsDecidedJustAfterItsHourHasBegun() {
    seal(START, START + HOUR + 2);
    keep(2 * HOUR, START + HOUR);

    assertThat(seal(START + HOUR + 2, START + 2 * HOUR + 1)).isEqualTo(START + 1);
  }

  @Test
  void aClockThatIsAheadAsTheRetentionFallsGainsOnlyAMinuteAnEpoch() {
    keep(30 * DAY, START + HOUR);
    seal(START, START + 1);

    assertThat(seal(START + 40 * DAY, START + 40 * DAY + 10))
        .isEqualTo(START + 1 - 30 * DAY + 10 * 7);
  }

  @Test
  void whatAnEarlierReleaseHadYetToMakeUpGoesAtOnce() {
    keep(2 * HOUR, START);
    sealedByAnEarlierRelease(START + DAY, START - 92 * DAY + 7 * (DAY + 1));

    assertThat(seal(START + DAY + 1, START + DAY + 2)).isEqualTo(START + DAY + 2 - 2 * HOUR);
  }

  @Test
  void whatItHadMadeUpGivesAWrongClockNothing() {
    keep(30 * DAY, START);
    long mark = START + 20 * DAY + 1 - 30 * DAY;
    sealedByAnEarlierRelease(START + 20 * DAY, mark);

    assertThat(seal(START + 60 * DAY, START + 60 * DAY + 1)).isEqualTo(mark + 7);
  }

  @Test
  void norIfTheRetentionThatFallsHadJustBeenLengthened() {
    keep(200 * DAY, START + HOUR);
    List<RuleChange> longer = changes;
    keep(100 * DAY, START + 2 * HOUR);
    changes = List.of(longer.get(0), changes.get(0));
    long mark = seal(START, START + 2 * HOUR);

    assertThat(seal(START + 40 * DAY, START + 40 * DAY + 1)).isLessThanOrEqualTo(mark + 7);
  }

  @Test
  void norIfTheClockWentAheadBeforeItFell() {
    keep(200 * DAY, START + HOUR);
    List<RuleChange> longer = changes;
    keep(100 * DAY, START + 40 * DAY + HOUR);
    changes = List.of(longer.get(0), changes.get(0));
    long mark = seal(START, START + 2 * HOUR);

    assertThat(seal(START + 40 * DAY, START + 40 * DAY + 3 * HOUR)).isEqualTo(mark);
  }

  @Test
  void anOutageUnderALongerRetentionIsMadeUpAndThenCostsNothing() {
    keep(200 * DAY, START + HOUR);
    List<RuleChange> longer = changes;
    keep(2 * HOUR, START + 10 * HOUR);
    changes = List.of(longer.get(0), changes.get(0));
    seal(START, START + 2 * HOUR);

    assertThat(seal(START + 8 * HOUR, START + 11 * HOUR + 1)).isEqualTo(START + 9 * HOUR + 1);
  }

  @Test
  void aReplayThatSkipsAWeekendKeepsOnlyItsRetention() {
    parameters = Parameters.defaults(parameters.bounds(), ClockSource.FEED);
    seal(START, START + HOUR);

    assertThat(seal(START + 3 * DAY, START + 3 * DAY + 1)).isEqualTo(START + 1 - 89 * DAY);
  }

  @Test
  void aReplaysLongLeapExpiresNothingUntilAnOperatorShortensTheRetention() {
    parameters = Parameters.defaults(parameters.bounds(), ClockSource.FEED);
    long mark = seal(START, START + 1);
    long later = START + 400 * DAY;
    assertThat(seal(later, later + 1)).isEqualTo(mark + 7);

    keep(2 * HOUR, later + HOUR);

    assertThat(seal(later + 1, later + 2 * HOUR + 1)).isEqualTo(later + 1);
  }

  @Test
  void aLeapThatFollowsTheOperatorsChangeIsNotVouchedForByIt() {
    parameters = Parameters.defaults(parameters.bounds(), ClockSource.FEED);
    keep(30 * DAY, START + HOUR);
    seal(START, START + 1);

    assertThat(seal(START + 40 * DAY, START + 40 * DAY + 1)).isEqualTo(START + 1 - 30 * DAY + 7);
  }

  private void sealedByAnEarlierRelease(long epoch, long mark) {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(parameters.initialRules().inVersion(2));
    Manifest last = Manifest.of(epoch, ManifestId.NONE, Map.of(), totals, mark);
    state = new LedgerState(null, last, List.of(), List.of(), false);
  }

  private void keep(long epochs, long from) {
    RuleChange first = RuleChange.initial(parameters);
    changes =
        List.of(
            new RuleChange(from, first.bounds(), first.k(), first.carryMillis(), epochs * 10_000));
  }

  /** Gives the last mark. */
  private long seal(long first, long end) {
    Catalog catalog =
        new Catalog(1, List.of(), List.of(), List.of(), List.of(), List.of(), changes);
    for (long epoch = first; epoch < end; epoch++) {
      EpochDraft draft = new EpochDraft(epoch, Shedding.ALL, parameters, catalog, state);
      Manifest manifest = draft.manifest(Map.of(), EpochTotals.V2.ofGap(draft.rules()));
      state = new LedgerState(null, manifest, List.of(), List.of(), false);
    }
    return state.last().expiredBefore();
  }
}
