package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.model.Input;
import throng.model.Output;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** One span's summaries as they travel, in a tenth of the memory that they take unpacked. */
@SuppressWarnings("ArrayRecordComponent")
public record PackedSummaries(byte[] bytes) {
  public static final PackedSummaries LEFT_OUT = new PackedSummaries(new byte[0]);

  /** Every server has every manifest, so the slices' partition only says which are asked first. */
  public record Question(List<Slice> slices, int mostBytes) {}

  private static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> Slice.LIST.put(question.slices, out.unsigned(question.mostBytes)),
          in -> {
            int mostBytes = in.count();
            return new Question(Slice.LIST.get(in), mostBytes);
          });

  /**
   * As {@link ReadProtocol#SUMMARIES}, for many spans at once. A slice whose summaries take more
   * than {@code mostBytes} is answered for, with {@link #LEFT_OUT}.
   */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<PackedSummaries>>> READ =
      new RpcMethod<>(
          38,
          "packed-summaries",
          AnchoredRead.wire(QUESTION),
          SliceResult.wire(
              new VarintCodec<>(
                  (packed, out) -> out.bytes(packed.bytes), in -> new PackedSummaries(in.bytes()))),
          Set.of(Role.GATEWAY));

  public static PackedSummaries of(List<EpochSummary> summaries) {
    Output out = new Output();
    SummaryCodec.write(summaries, out);
    return new PackedSummaries(out.toByteArray());
  }

  public List<EpochSummary> unpack() {
    return SummaryCodec.read(new Input(bytes));
  }

  public int size() {
    return bytes.length;
  }

  public boolean isLeftOut() {
    return bytes.length == 0;
  }
}
