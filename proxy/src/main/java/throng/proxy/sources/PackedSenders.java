package throng.proxy.sources;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.google.common.collect.ForwardingList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.proxy.sources.Rhythm.Sample;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.Sender.Handover;
import throng.proxy.sources.Sender.Name;
import throng.proxy.sources.Sender.Peak;

/**
 * A source's senders, which the ledger stores as varints from cluster version 8. Any other list of
 * them is stored by the fields' names, at several times the size.
 *
 * <p>A sender is its flags, and then its numbers in the order of their records' components. Each is
 * written as a step from the same number of the sender before, since a source's parts are alike.
 */
final class PackedSenders extends ForwardingList<Sender> {
  private static final List<Group> GROUPS = List.of(Group.values());

  private static final int REQUESTS = 1;
  private static final int KEYLESS = 1 << 1;
  private static final int CLOSED = 1 << 2;
  private static final int ALONE = 1 << 3;
  private static final int SURGE = 1 << 4;
  private static final int FRESH = 1 << 5;
  private static final int USUAL = 1 << 6;
  private static final int BACKLOG = 1 << 7;
  private static final int HANDOVER = 1 << 8;
  private static final int WHOLE = 1 << 9;

  /** No sender has more numbers. */
  private static final int COLUMNS = 32 + 3 * Rhythm.SAMPLES;

  private final List<Sender> senders;
  private final byte[] bytes;

  private PackedSenders(List<Sender> senders, byte[] bytes) {
    this.senders = senders;
    this.bytes = bytes;
  }

  static PackedSenders of(List<Sender> senders) {
    Writer out = new Writer();
    out.bytes.unsigned(senders.size());
    senders.forEach(out::write);
    return new PackedSenders(List.copyOf(senders), out.bytes.toByteArray());
  }

  static PackedSenders decode(byte[] bytes) {
    Reader in = new Reader(new Input(bytes));
    List<Sender> senders = new ArrayList<>();
    for (int left = in.bytes.length(); left > 0; left--) {
      senders.add(in.read());
    }
    if (in.bytes.remaining() > 0) {
      throw FormatException.corrupt("there are bytes after the last sender");
    }
    return new PackedSenders(List.copyOf(senders), bytes);
  }

  byte[] encode() {
    return bytes;
  }

  @Override
  protected List<Sender> delegate() {
    return senders;
  }

  static final class Serializer extends JsonSerializer<List<Sender>> {
    @Override
    public void serialize(List<Sender> senders, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      provider.defaultSerializeValue(
          senders instanceof PackedSenders packed ? packed.encode() : senders, out);
    }
  }

  static final class Deserializer extends JsonDeserializer<List<Sender>> {
    @Override
    public List<Sender> deserialize(JsonParser in, DeserializationContext context)
        throws IOException {
      return in.hasToken(JsonToken.START_ARRAY)
          ? List.of(context.readValue(in, Sender[].class))
          : decode(in.getBinaryValue());
    }
  }

  private static final class Writer {
    final Output bytes = new Output();
    private final long[] last = new long[COLUMNS];
    private int column;

    void write(Sender sender) {
      Name name = sender.name();
      Rhythm rhythm = sender.rhythm();
      Peak peak = sender.peak();
      Backlog backlog = sender.backlog();
      Handover handover = sender.handover();
      Fall.Usual usual = sender.usual();
      column = 0;
      put(
          (name.requests() ? REQUESTS : 0)
              | (name.keyless() ? KEYLESS : 0)
              | (sender.closed() ? CLOSED : 0)
              | (peak.alone() ? ALONE : 0)
              | (peak.surge() ? SURGE : 0)
              | (sender.fresh() ? FRESH : 0)
              | (usual == null ? 0 : USUAL)
              | (backlog == null ? 0 : BACKLOG)
              | (handover == null ? 0 : HANDOVER | (handover.whole() ? WHOLE : 0)));
      put(sender.id()).put(name.log()).put(name.part()).put(sender.startMillis());
      put(rhythm.newestMillis()).put(rhythm.doubtMillis()).put(rhythm.suspectMillis());
      put(rhythm.lostMillis()).put(rhythm.briefMillis());
      bytes.unsigned(rhythm.samples().size());
      int afterSamples = column + 3 * Rhythm.SAMPLES;
      rhythm.samples().forEach(each -> put(each.rows()).put(each.millis()).put(each.pauseMillis()));
      column = afterSamples;
      put(sender.throughMillis());
      bytes.unsigned(GROUPS.indexOf(sender.group()));
      put(peak.phones()).put(peak.ofSource()).put(peak.lately());
      bytes.decimal(peak.falling());
      put(sender.loyalty()).put(sender.passedOn()).put(sender.walkedOut());
      bytes.decimal(sender.switchedOff());
      put(sender.fillingSince()).put(sender.blindMillis());
      if (backlog != null) {
        put(backlog.sinceMillis()).put(backlog.rows()).put(backlog.pauseMillis());
        put(backlog.epochsUpToDate());
      }
      if (handover != null) {
        put(handover.pauseMillis()).put(handover.replacedMillis()).put(handover.forgottenMillis());
      }
      if (usual != null) {
        bytes.decimal(usual.counted()).decimal(usual.heard());
      }
    }

    @SuppressWarnings("CanIgnoreReturnValueSuggester")
    private Writer put(long number) {
      bytes.signed(number - last[column]);
      last[column++] = number;
      return this;
    }
  }

  private static final class Reader {
    final Input bytes;
    private final long[] last = new long[COLUMNS];
    private int column;
    private long flags;

    Reader(Input bytes) {
      this.bytes = bytes;
    }

    Sender read() {
      column = 0;
      flags = next();
      return new Sender(
          (int) next(),
          new Name((int) next(), (int) next(), has(REQUESTS), has(KEYLESS)),
          next(),
          new Rhythm(next(), next(), next(), next(), next(), samples()),
          next(),
          has(CLOSED),
          GROUPS.get(bytes.upTo(GROUPS.size() - 1)),
          new Peak(next(), next(), next(), bytes.decimal(), has(ALONE), has(SURGE)),
          (int) next(),
          next(),
          next(),
          bytes.decimal(),
          next(),
          has(FRESH),
          next(),
          has(BACKLOG) ? new Backlog(next(), next(), next(), (int) next()) : null,
          has(HANDOVER) ? new Handover(next(), next(), has(WHOLE), next()) : null,
          has(USUAL) ? new Fall.Usual(bytes.decimal(), bytes.decimal()) : null);
    }

    private List<Sample> samples() {
      int after = column + 3 * Rhythm.SAMPLES;
      Sample[] samples = new Sample[bytes.upTo(Rhythm.SAMPLES)];
      for (int at = 0; at < samples.length; at++) {
        samples[at] = new Sample(next(), next(), next());
      }
      column = after;
      return List.of(samples);
    }

    private boolean has(int flag) {
      return (flags & flag) != 0;
    }

    private long next() {
      last[column] += bytes.signed();
      return last[column++];
    }
  }
}
