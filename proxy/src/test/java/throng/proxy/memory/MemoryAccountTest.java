package throng.proxy.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.wire.Rows;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.memory.MemoryAccount.Use;

class MemoryAccountTest {
  private static final long HEAP = 4_000_000_000L;

  private final MemoryAccount account = new MemoryAccount(HEAP / 5 * 4, HEAP);

  @Test
  void theLimitsAreThoseOfTheManual() {
    assertThat(account.reports()).isEqualTo(HEAP / 240);
    assertThat((double) account.phones() / (double) account.reports()).isBetween(0.86, 0.87);
    assertThat((double) account.keptPhones() / (double) account.phones()).isBetween(1.72, 1.73);
    assertThat(account.mostForVisitors()).isEqualTo(HEAP / 4);
  }

  @Test
  void visitorsAndFlowsLeaveRoomForFewerPhones() {
    account.tablesMade(0, /* withFlows= */ true);
    account.add(Use.VISITORS, account.limit() / 5);

    assertThat(account.visitorsFullness()).isEqualTo(1);
    account.add(Use.TABLES, account.phones() * 88);
    assertThat(account.fits(Claim.TALLY, account.phones() * 80)).isTrue();
    assertThat(account.fits(Claim.TALLY, account.phones() * 81)).isFalse();
  }

  @Test
  void aLongGracesRowsFitBesideTheTables() {
    account.add(Use.TABLES, HEAP / 500 * 80);

    assertThat(account.reports(4)).isEqualTo(account.reports());
    assertThat(account.reports(7.3)).isGreaterThan(HEAP / 500);
    assertThat(account.roomForRows()).isGreaterThan(73 * HEAP / 500 * Rows.BYTES / 10);
    assertThat(account.reports(64) * 64 * Rows.BYTES).isLessThanOrEqualTo(account.limit() / 2);
  }

  @Test
  void aTallyLeavesRowsTheirPartAndAStandbyItsOwn() {
    while (account.fits(Claim.TALLY, 1 << 20)) {
      account.add(Use.SCANS, 1 << 20);
    }

    assertThat(account.fits(Claim.REPORTS, 2 * account.reports() * Rows.BYTES)).isTrue();
    assertThat(account.fits(Claim.STANDBY_SCAN, account.limit() / 16)).isTrue();
    assertThat(account.fits(Claim.EARLY_SCAN, 0)).isFalse();
  }

  @Test
  void talliesMayAddLessToAHeapThatVisitorsFill() {
    account.addToHeap(HEAP / 5);
    assertThat(account.fitsHeap()).isTrue();

    account.tablesMade(HEAP / 4, /* withFlows= */ false);
    assertThat(account.fitsHeap()).isFalse();
  }
}
