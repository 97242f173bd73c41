package throng.client.wire;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import throng.client.wire.Account.Reread;
import throng.client.wire.Account.Span;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/**
 * One run's {@link Account}s of one epoch, packed. Proxies keep a page and pass it on as it is, and
 * only the sealer reads it. Parts that are alike and evenly spaced, as idle ones are, take the room
 * of one.
 *
 * <pre>
 * to the end: step to the next part | how many parts | which numbers follow, and the flags | numbers
 * </pre>
 *
 * @param revision rises with each change, so that a page that has not changed need not be sent
 */
@SuppressWarnings("ArrayRecordComponent")
public record AccountPage(long epoch, long revision, byte[] bytes) {
  /** No account has 40 numbers, and no number takes over 10 bytes. */
  private static final int MAX_BYTES = 400 * Origin.MAX_PARTS;

  private static final int GAP = 1;
  private static final int AWAITED = 1 << 1;
  private static final int SCATTERED = 1 << 2;
  private static final int USED = 1 << 3;
  private static final int ARRIVALS = 1 << 4;
  private static final int STRETCHES = 1 << 5;
  private static final int REREAD = 1 << 6;
  private static final int TIMES = 1 << 7;

  /** The bit of the first count. Those that are 0 are left out. */
  private static final int FIRST_COUNT = 8;

  private static final int COUNTS = 8;

  public AccountPage {
    Preconditions.checkArgument(bytes.length <= MAX_BYTES, "a page of accounts is too long");
  }

  /** Takes accounts in the order of their parts. */
  public static AccountPage of(long epoch, long revision, List<Account> accounts) {
    Writer out = new Writer();
    int part = -1;
    for (int from = 0, to; from < accounts.size(); from = to) {
      Account first = accounts.get(from);
      int step = first.part() - part;
      to = from + 1;
      while (to < accounts.size()
          && accounts.get(to).part() == accounts.get(to - 1).part() + step
          && first.arrivals() == null
          && first.ofPart(accounts.get(to).part()).equals(accounts.get(to))) {
        to++;
      }
      out.bytes.unsigned(step).unsigned(to - from);
      out.write(first);
      part = accounts.get(to - 1).part();
    }
    return new AccountPage(epoch, revision, out.bytes.toByteArray());
  }

  /** Its accounts. A page that can't be read has none, as if it had never come. */
  public List<Account> accounts() {
    return read(false);
  }

  /** The first of them in which a row came. */
  public Optional<Account> firstWithRows() {
    return read(true).stream().findFirst();
  }

  private List<Account> read(boolean onlyFirstWithRows) {
    Reader in = new Reader(new Input(bytes));
    List<Account> accounts = new ArrayList<>();
    try {
      for (int part = -1; in.bytes.remaining() > 0; ) {
        int step = in.bytes.upTo(Origin.MAX_PARTS);
        int count = in.bytes.upTo(Origin.MAX_PARTS);
        Preconditions.checkArgument(step * count > 0 && part + step * count < Origin.MAX_PARTS);
        Account first = in.read(epoch, part + step);
        if (!onlyFirstWithRows) {
          for (int each = 1; each <= count; each++) {
            accounts.add(first.ofPart(part + each * step));
          }
        } else if (first.arrivals() != null) {
          return List.of(first);
        }
        part += step * count;
      }
      return accounts;
    } catch (FormatException | IllegalArgumentException e) {
      return List.of();
    }
  }

  /** Each time is written as a step from the one before. */
  private static final class Writer {
    final Output bytes = new Output();
    private long time;

    void write(Account account) {
      long[] counts = {
        account.received(),
        account.refused(),
        account.skipped(),
        account.delayed(),
        account.nameless(),
        account.leftOut(),
        account.holeMillis(),
        account.silenceMillis()
      };
      Span arrivals = account.arrivals();
      Span times = account.times();
      Reread reread = account.reread();
      int bits =
          (account.gap() ? GAP : 0)
              | (account.awaited() ? AWAITED : 0)
              | (account.scattered() ? SCATTERED : 0)
              | (account.used() ? USED : 0)
              | (arrivals == null ? 0 : ARRIVALS)
              | (account.stretches().isEmpty() ? 0 : STRETCHES)
              | (times == null ? 0 : TIMES)
              | (reread == null ? 0 : REREAD);
      for (int each = 0; each < COUNTS; each++) {
        bits |= counts[each] == 0 ? 0 : 1 << (FIRST_COUNT + each);
      }
      bytes.unsigned(bits);
      for (long count : counts) {
        if (count != 0) {
          bytes.unsigned(count);
        }
      }
      if (arrivals != null) {
        write(arrivals);
      }
      if (!account.stretches().isEmpty()) {
        bytes.unsigned(account.stretches().size());
        account.stretches().forEach(this::write);
      }
      if (times != null) {
        write(times);
      }
      if (reread != null) {
        bytes.signed(reread.loss());
        write(reread.times());
        bytes.signed(reread.rows()).signed(reread.pauseMillis());
      }
    }

    private void write(Span span) {
      bytes.signed(span.first() - time).unsigned(span.last() - span.first());
      time = span.last();
    }
  }

  private static final class Reader {
    final Input bytes;
    private long time;

    Reader(Input bytes) {
      this.bytes = bytes;
    }

    Account read(long epoch, int part) {
      int bits = bytes.upTo((1 << (FIRST_COUNT + COUNTS)) - 1);
      long[] counts = new long[COUNTS];
      for (int each = 0; each < COUNTS; each++) {
        counts[each] = (bits & (1 << (FIRST_COUNT + each))) == 0 ? 0 : bytes.unsigned();
      }
      Span arrivals = (bits & ARRIVALS) == 0 ? null : span();
      List<Span> stretches = new ArrayList<>();
      for (int left = (bits & STRETCHES) == 0 ? 0 : bytes.length(); left > 0; left--) {
        stretches.add(span());
      }
      return new Account(
          epoch,
          part,
          counts[0],
          counts[1],
          counts[2],
          counts[3],
          counts[4],
          counts[5],
          arrivals,
          stretches,
          (bits & GAP) != 0,
          (bits & AWAITED) != 0,
          (bits & SCATTERED) != 0,
          (bits & USED) != 0,
          (bits & TIMES) == 0 ? null : span(),
          counts[6],
          counts[7],
          (bits & REREAD) == 0
              ? null
              : new Reread(bytes.signed(), span(), bytes.signed(), bytes.signed()));
    }

    private Span span() {
      long first = time + bytes.signed();
      time = first + bytes.unsigned();
      return new Span(first, time);
    }
  }
}
