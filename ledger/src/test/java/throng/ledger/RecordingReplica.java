package throng.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import throng.model.Json;

/** A replica that lists the labels of its entries, after checking each entry's bytes. */
public final class RecordingReplica implements Ledger.Replica {
  public static final String RECOVERED = "(recovered)";
  public static final String POISON = "poison";

  private volatile List<String> lines = new CopyOnWriteArrayList<>();
  private volatile int restores;

  /** The label's length, the label, and noise that follows from the label. */
  public static byte[] entry(String label, int padding) {
    byte[] text = label.getBytes(UTF_8);
    byte[] entry = new byte[1 + text.length + padding];
    new Random(label.hashCode()).nextBytes(entry);
    entry[0] = (byte) text.length;
    System.arraycopy(text, 0, entry, 1, text.length);
    return entry;
  }

  /** Without repeats, which the ledger allows. */
  public List<String> lines() {
    return lines.stream().distinct().toList();
  }

  public int restores() {
    return restores;
  }

  @Override
  public void apply(byte[] entry) {
    String label = new String(entry, 1, entry[0], UTF_8);
    if (label.equals(POISON)) {
      throw new IllegalStateException("the replica has a bug");
    }
    boolean intact = Arrays.equals(entry, entry(label, entry.length - 1 - entry[0]));
    lines.add(intact ? label : "damaged " + label);
  }

  @Override
  public byte[] snapshot() {
    return Json.write(lines);
  }

  @Override
  public synchronized void restore(byte[] snapshot) {
    lines = new CopyOnWriteArrayList<>(Json.read(snapshot, String[].class));
    restores++;
  }

  @Override
  public void recovered() {
    lines.add(RECOVERED);
  }
}
