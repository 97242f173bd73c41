package throng.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;

/** Gathers {@link Account#stretches} from times that rise. */
final class Stretches {
  /** No shorter jump is ever taken for a pause. */
  private static final long JUMP_MILLIS = 250;

  private final List<Span> ended = new ArrayList<>();
  private long first;
  private long last = PartAccounts.NEVER;

  void add(long millis) {
    if (last == PartAccounts.NEVER) {
      first = millis;
    } else if (millis - last > JUMP_MILLIS) {
      ended.add(new Span(first, last));
      first = millis;
      if (ended.size() == Account.MAX_STRETCHES) {
        closeShortestJump();
      }
    }
    last = millis;
  }

  List<Span> list() {
    List<Span> all = new ArrayList<>(ended);
    if (last != PartAccounts.NEVER) {
      all.add(new Span(first, last));
    }
    return all;
  }

  private void closeShortestJump() {
    int at =
        IntStream.range(0, ended.size())
            .boxed()
            .min(Comparator.comparingLong(this::jumpAfter))
            .orElseThrow();
    long start = ended.remove(at).first();
    if (at == ended.size()) {
      first = start;
    } else {
      ended.set(at, new Span(start, ended.get(at).last()));
    }
  }

  private long jumpAfter(int at) {
    return (at + 1 == ended.size() ? first : ended.get(at + 1).first()) - ended.get(at).last();
  }
}
