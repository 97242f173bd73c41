package throng.storage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import throng.index.history.Segment;
import throng.model.Format;
import throng.model.FormatException;

/** Writes segments as 0.3.0 did. Its head was the start of today's. */
final class SegmentsOfVersion1 {
  private static final Format FORMAT = new Format("segment", "THSG", 1);
  private static final int BODY = Integer.BYTES + 5;

  private SegmentsOfVersion1() {}

  /** Cuts bytes off the head's body until it reads as version 1. */
  static byte[] from(byte[] current) {
    int headEnd = Integer.BYTES + Ints.fromByteArray(current);
    byte[] pieces = Arrays.copyOfRange(current, headEnd, current.length);
    for (int end = headEnd - Integer.BYTES; ; end--) {
      byte[] head = FORMAT.wrap(Arrays.copyOfRange(current, BODY, end));
      byte[] segment = Bytes.concat(Ints.toByteArray(head.length), head, pieces);
      if (reads(segment)) {
        return segment;
      }
    }
  }

  private static boolean reads(byte[] segment) {
    try {
      Segment.of(StorageCluster.FRAMES.of(StorageCluster.PARAMETERS.versionOneRules()), segment)
          .verify();
      return true;
    } catch (FormatException e) {
      return false;
    }
  }
}
