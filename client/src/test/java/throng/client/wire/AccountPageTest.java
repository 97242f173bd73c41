package throng.client.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Account.Reread;
import throng.client.wire.Account.Span;

class AccountPageTest {
  private static final long EPOCH = 179_916_501;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aPageGivesBackItsAccounts() {
    for (int trial = 0; trial < 200; trial++) {
      List<Account> accounts = new ArrayList<>();
      for (int part = random.nextInt(3); part < Origin.MAX_PARTS; part += random.nextInt(1, 4)) {
        accounts.add(random.nextInt(200) < trial ? idle(part, random.nextInt(9) == 0) : busy(part));
      }
      AccountPage page = AccountPage.of(EPOCH, 1, accounts);

      assertThat(page.accounts()).isEqualTo(accounts);
      assertThat(page.firstWithRows())
          .isEqualTo(accounts.stream().filter(each -> each.arrivals() != null).findFirst());
    }
  }

  @Test
  void evenlySpacedIdlePartsTakeAFewBytes() {
    List<Account> third = IntStream.range(0, 341).mapToObj(i -> idle(3 * i + 1, false)).toList();
    assertThat(AccountPage.of(EPOCH, 1, third).bytes()).hasSizeLessThan(12);
  }

  @Test
  void noBytesStopASealerOrGiveItTooManyAccounts() {
    byte[] sound = AccountPage.of(EPOCH, 1, List.of(idle(0, false), busy(1), busy(900))).bytes();
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = sound.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      assertThat(new AccountPage(EPOCH, 1, bytes).accounts())
          .extracting(Account::part)
          .isSorted()
          .allMatch(part -> part < Origin.MAX_PARTS);
    }
  }

  private static Account idle(int part, boolean awaited) {
    return new Account(
        EPOCH, part, 0, 0, 0, 0, 0, 0, null, List.of(), false, awaited, false, true, null, 0, 0,
        null);
  }

  private Account busy(int part) {
    return new Account(
        EPOCH,
        part,
        count(),
        count(),
        count(),
        count(),
        count(),
        count(),
        random.nextInt(9) == 0 ? null : span(),
        Stream.generate(this::span).limit(random.nextInt(Account.MAX_STRETCHES + 1)).toList(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean() ? null : span(),
        count(),
        count(),
        random.nextBoolean() ? null : new Reread(count(), span(), count(), count()));
  }

  private long count() {
    return random.nextBoolean() ? 0 : random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63);
  }

  private Span span() {
    long one = random.nextLong() >> random.nextInt(63);
    long other = random.nextLong() >> random.nextInt(63);
    return new Span(Math.min(one, other), Math.max(one, other));
  }
}
