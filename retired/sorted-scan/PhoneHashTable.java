package throng.rivals.tables;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.List;
import throng.client.wire.Rows;
import throng.proxy.phones.HeldParcel;

/**
 * Each phone's last report in an open-addressed table that is changed in place. It lost to sorted,
 * immutable tables; see {@code journal/phone-tables.md}.
 */
final class PhoneHashTable {
  private static final int WORDS = 4;

  /** A phone, its position, its velocity, and its report's time. */
  private final long[] words;

  private final int mask;

  PhoneHashTable(int phones) {
    mask = HashCommon.arraySize(phones, 0.7f) - 1;
    words = new long[(mask + 1) * WORDS];
  }

  /** Keeps the newest reports. The batch's epoch starts at {@code startMillis}. */
  void update(long startMillis, List<HeldParcel> parcels) {
    for (HeldParcel parcel : parcels) {
      ByteBuffer rows = parcel.rows();
      for (int at = 0; at < rows.capacity(); at += Rows.BYTES) {
        long phone = rows.getLong(at);
        int slot = (int) phone & mask;
        while (words[slot * WORDS] != phone && words[slot * WORDS] != 0) {
          slot = (slot + 1) & mask;
        }
        long time = Integer.MAX_VALUE + startMillis + rows.getInt(at + Rows.TIME);
        if (time > words[slot * WORDS + 3]) {
          words[slot * WORDS] = phone;
          words[slot * WORDS + 1] = rows.getLong(at + Rows.LATITUDE);
          words[slot * WORDS + 2] = rows.getInt(at + Rows.SPEED);
          words[slot * WORDS + 3] = time;
        }
      }
    }
  }
}
