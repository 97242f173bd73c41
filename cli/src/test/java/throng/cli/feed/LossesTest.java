package throng.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;
import throng.client.ids.PhoneHash;
import throng.client.input.RowParser;
import throng.model.IdKind;

class LossesTest {
  private static final int K = 20;
  private static final String GOOD = "a,1799168403,45,10\n";

  private final Totals totals = new Totals();
  private final Losses losses = new Losses(K);

  @BeforeEach
  void countMany() {
    for (int row = 0; row < 100_000; row++) {
      totals.add(Verdict.COUNTED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "OVERLOADED", "UNAVAILABLE", "UNKNOWN"})
  void oneRowThatIsLostAfterItWasTakenFailsTheRun(Verdict verdict) {
    totals.add(verdict);
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("cost 1");
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE"})
  void refusingACrowdForItsTimeFailsTheRunButAFewWrongClocksDoNot(Verdict verdict) {
    for (int row = 0; row < 500; row++) {
      refuse(row % (K - 1), verdict);
    }
    assertThatNoException().isThrownBy(() -> losses.check(totals));
    refuse(K, verdict);
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("501 of");
  }

  @Test
  void anInputOfMostlyCoarseFixesFails() {
    for (int row = 0; row < 100_000; row++) {
      totals.add(Verdict.INACCURATE);
    }
    assertThatNoException().isThrownBy(() -> losses.check(totals));
    totals.add(Verdict.INACCURATE);
    assertThatIOException()
        .isThrownBy(() -> losses.check(totals))
        .withMessageContaining("--max-error");
  }

  @Test
  void anInputThatIsWhollyOutsideFails() {
    Totals abroad = new Totals();
    abroad.add(Verdict.OUTSIDE);
    abroad.add(Verdict.INVALID);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> losses.check(abroad))
        .withMessageContaining("in the service area");
    abroad.add(Verdict.COUNTED);
    assertThatNoException().isThrownBy(() -> losses.check(abroad));
  }

  @Test
  void anInputWithNoUsablePositionFailsAndNamesTheCause() {
    Totals none = new Totals();
    none.add(Verdict.INACCURATE);
    none.add(Verdict.INVALID);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> losses.check(none))
        .withMessageContaining("accuracy");
    none.add(Verdict.COUNTED);
    assertThatNoException().isThrownBy(() -> losses.check(none));
  }

  @Test
  void anInputWhoseWantedRowsAreAllInvalidFails() {
    Totals none = new Totals();
    none.add(Verdict.INVALID);
    assertThatIllegalArgumentException().isThrownBy(() -> losses.check(none));
    none.add(Verdict.LATE);
    losses.noteUnwanted();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> losses.check(none))
        .withMessageContaining("no row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.9347121E+11,1799168403,45,10",
        "a;1799168403;45;10",
        "a,05/01/2027 17:00,45,10",
        "a,1799168403,45.5N,10.2E"
      })
  void aPartThatIsWrittenAnotherWayIsALossButBadRowsAmongGoodOnesAreNot(String row)
      throws IOException {
    read(((row + "\n").repeat(99) + GOOD.repeat(99)).repeat(3));
    assertThatNoException().isThrownBy(() -> losses.check(totals));
    read(GOOD + ((row + "\n").repeat(49) + GOOD).repeat(3) + GOOD.repeat(200));
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("line 3");
  }

  @Test
  void aPartWithLatAndLonSwappedIsALossButPhonesThatRoamThereAreNot() {
    for (int row = 1; row <= 1000; row++) {
      if (row % 2 == 0) {
        losses.notePlaced();
      } else {
        losses.noteSwapped(new Row(row, row, 0, false, 10, 45, 0, 0));
      }
    }
    assertThatNoException().isThrownBy(() -> losses.check(totals));
    for (int row = 1001; row <= 1100; row++) {
      losses.noteSwapped(new Row(row, row, 0, false, 10, 45, 0, 0));
    }
    losses.notePlaced();
    assertThatIOException()
        .isThrownBy(() -> losses.check(totals))
        .withMessageContaining("row 1001");
  }

  @Test
  void manyRowsThatOnlyLackAZoneAreALossWhereverTheyStand() throws IOException {
    read((GOOD + "a,2027-01-05T17:00:03,45,10\n").repeat(100));
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("--zone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NULL,1799168403,45,10",
        "000000000000000,1799168403,45,10",
        "a,NULL,45,10",
        "a,1799168403,,"
      })
  void rowsThatLackAValueAreNoLoss(String row) throws IOException {
    read(GOOD + (row + "\n").repeat(500));
    assertThatNoException().isThrownBy(() -> losses.check(totals));
  }

  @Test
  void aLastEpochThatWasCutOffFailsTheRun() {
    Losses ofReplay = new Losses(1);
    totals.add(Verdict.FUTURE);
    ofReplay.noteRefused(new Row(1, 1, 0, true, 45, 10, 0, 0), Verdict.FUTURE);
    assertThatIOException().isThrownBy(() -> ofReplay.check(totals)).withMessageContaining("--to");
  }

  private void read(String rows) throws IOException {
    byte[] csv = ("phone,time,lat,lon\n" + rows).getBytes(UTF_8);
    List<ReportCsv.Fields> records = new ArrayList<>();
    new ReportCsv(new ByteArrayInputStream(csv), new FeedOptions().choices()).split(records::add);
    new RowParser(null)
        .parse(records, new PhoneHash(new byte[16], "", IdKind.UNSTATED)::of)
        .forEach(losses::noteRead);
  }

  private void refuse(long phone, Verdict verdict) {
    totals.add(verdict);
    losses.noteRefused(new Row(1, phone, 0, true, 45, 10, 0, 0), verdict);
  }
}
