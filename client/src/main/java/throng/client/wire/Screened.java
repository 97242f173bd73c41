package throng.client.wire;

/**
 * A proxy's answer to a batch that may have phones that have opted out.
 *
 * @param receipt for the parcels that have none of the listed phones
 * @param mayHold false if the proxy surely has none of those parcels
 * @param listed the batch's phones that have opted out. No parcel that has one was taken.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Screened(Receipt receipt, boolean mayHold, long[] listed) {
  private static final long[] NONE = {};

  /** All that a bare receipt says. */
  public static Screened of(Receipt receipt) {
    return new Screened(receipt, receipt == Receipt.HELD || receipt == Receipt.RETRY, NONE);
  }

  /** Nothing of the batch was taken. */
  public static Screened untaken(Receipt receipt) {
    return new Screened(receipt, false, NONE);
  }

  public Screened without(long[] phones) {
    return new Screened(receipt, mayHold, phones);
  }
}
