package throng.checker.promise;

/** What a run can find broken. {@code docs/promises.md} states each in full. */
public enum Promise {
  /** Durable: an acknowledged report is stored, and was on two servers when acknowledged. */
  P1,
  /** Fresh: an acknowledged report is in counts in time. */
  P2,
  /** Exact: counts equal a scan of the stored objects, which hold each report once. */
  P3,
  /** Repeatable: a closed answer never changes. */
  P4,
  /** Private: nothing about one phone, or fewer than k, reaches storage or any server's disk. */
  P5,
  /** Once: storage receives one cloak of an epoch. */
  P6,
  /** Waits: a report with too few neighbours waits for its epoch to close, and is refused. */
  P7,
  /** Excluded: no opted-out phone is taken, and none on excluded ground is in a region or place. */
  P8,
  /** The service goes on within the fault budget, and comes back after any fault. */
  AVAILABLE
}
