package throng.proxy.wire;

import com.google.common.collect.ForwardingList;
import java.util.ArrayList;
import java.util.List;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.proxy.wire.Doubts.Doubt;

/**
 * Doubts as varints, each number a step from the doubt before. Every recent decision keeps its own,
 * so they stay packed in memory too, and each reading unpacks them anew.
 */
final class PackedDoubts extends ForwardingList<Doubt> {
  private static final Doubt START = new Doubt(0, 0, 0, false);

  final byte[] bytes;

  PackedDoubts(byte[] bytes) {
    this.bytes = bytes;
  }

  static PackedDoubts of(List<Doubt> doubts) {
    Output out = new Output().unsigned(doubts.size());
    Doubt last = START;
    for (Doubt each : doubts) {
      out.signed((long) each.sender() - last.sender())
          .signed(each.throughMillis() - last.throughMillis())
          .signed(((long) each.group() - last.group()) << 1 | (each.quiet() ? 1 : 0));
      last = each;
    }
    return new PackedDoubts(out.toByteArray());
  }

  @Override
  protected List<Doubt> delegate() {
    Input in = new Input(bytes);
    List<Doubt> doubts = new ArrayList<>();
    Doubt last = START;
    for (int left = in.length(); left > 0; left--) {
      int sender = (int) (last.sender() + in.signed());
      long through = last.throughMillis() + in.signed();
      long rest = in.signed();
      last = new Doubt(sender, through, (int) (last.group() + (rest >> 1)), (rest & 1) != 0);
      doubts.add(last);
    }
    if (in.remaining() > 0) {
      throw FormatException.corrupt("there are bytes after the last doubt");
    }
    return doubts;
  }
}
