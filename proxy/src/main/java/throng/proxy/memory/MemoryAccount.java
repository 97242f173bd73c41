package throng.proxy.memory;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import throng.client.wire.Rows;

/**
 * What a proxy's rows, tables and scans take of its memory, and how much more each kind of work may
 * take. Work asks before each step that allocates, and is shed, refused or put off if that does not
 * fit. Any thread may use it. See {@code journal/one-account-of-memory.md}.
 */
public final class MemoryAccount {
  /** An entry, and its place in an index that is as full as it gets. */
  public static final int TABLE_BYTES_A_PHONE = 72;

  /**
   * What an undo log, a link and a tally's change take for a phone that is settled in full, if a
   * third of such phones are near named places.
   */
  public static final int SCAN_BYTES_A_PHONE = 80;

  /** Its stay and its pause. */
  private static final int FLOW_BYTES_A_PHONE = 2 * Long.BYTES;

  /** A scan's link from one row of a phone to the next. */
  public static final int SCAN_BYTES_A_ROW = Long.BYTES;

  /** One is open, and the one before is being sealed or scanned by its standby. */
  private static final int EPOCHS_OF_ROWS = 2;

  /** What the memory holds. */
  public enum Use {
    ROWS,
    TABLES,

    /** The logs of named places' visitors and of flows' legs. */
    VISITORS,

    /** Flows' stays of phones that have left the tables. */
    ABSENT,

    /** Undo logs, links between rows, and changes of tallies. */
    SCANS,
    JOURNALS,

    /** Tables on their way to or from another proxy. */
    COPIES
  }

  /**
   * Work that asks for memory. Each may fill the account up to so many sixteenths, so what can best
   * be done without stops first.
   */
  public enum Claim {
    /** The tally does what is left. It may go further while all tables could be settled at once. */
    EARLY_SCAN(10),

    /** The standby scans instead. */
    JOURNAL(14),

    /** The feed is told {@code overloaded}. */
    REPORTS(15),

    /** The epoch sheds more phones. */
    TALLY(15),

    /** The same with fewer phones, which may be all that can make room. */
    SECOND_TALLY(16),

    /** Parcels that have a receipt, and that this proxy lacks. The sealer tries again. */
    PARCELS(16),

    /** The table is copied from its tallier, once that fits. */
    STANDBY_SCAN(16),

    /** A table for another proxy, which asks again. */
    LOAN(16),

    /** A table from another proxy. Phones are shed until it fits. */
    TAKEOVER(16);

    private final int sixteenths;

    Claim(int sixteenths) {
      this.sixteenths = sixteenths;
    }
  }

  private final long limit;
  private final long heapBytes;
  private final boolean holdsLogs;
  private final ScanCosts scans = new ScanCosts(SCAN_BYTES_A_PHONE);
  private final AtomicLong addedToHeap = new AtomicLong();
  private volatile long keptOnHeap;
  private volatile int entryBytes = TABLE_BYTES_A_PHONE;
  private final Map<Use, AtomicLong> bytes =
      Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(Use.class), use -> new AtomicLong()));
  private final AtomicLong total = new AtomicLong();

  /** So many bytes beside a heap of some size. */
  public MemoryAccount(long limit, long heapBytes) {
    this(limit, heapBytes, limit >= heapBytes);
  }

  /** It holds logs, beside a heap that is a quarter larger. */
  public MemoryAccount(long limit) {
    this(limit, LongMath.saturatedAdd(limit, limit / 4), true);
  }

  private MemoryAccount(long limit, long heapBytes, boolean holdsLogs) {
    this.limit = limit;
    this.heapBytes = heapBytes;
    this.holdsLogs = holdsLogs;
  }

  public long limit() {
    return limit;
  }

  /** Notes memory that is taken, or given back if it is negative. */
  public void add(Use use, long more) {
    Objects.requireNonNull(bytes.get(use)).addAndGet(more);
    total.addAndGet(more);
  }

  public long bytes(Use use) {
    return Objects.requireNonNull(bytes.get(use)).get();
  }

  public long bytes() {
    return total.get();
  }

  /** Whether some work may take so many more bytes. */
  public boolean fits(Claim claim, long more) {
    boolean ofRows = claim == Claim.REPORTS || claim == Claim.PARCELS;
    long keptForRows = ofRows ? 0 : Math.max(0, leastForRows() - bytes(Use.ROWS));
    boolean harmless = claim == Claim.EARLY_SCAN && bytes(Use.TABLES) <= phones() * entryBytes;
    return bytes() + keptForRows + more <= most(harmless ? Claim.JOURNAL : claim);
  }

  /** Whether the tables may grow by so many bytes in a takeover, and leave room to be scanned. */
  public boolean fitsTables(long more) {
    return bytes(Use.TABLES) + more <= mostForTables();
  }

  public long mostForTables() {
    return limit / 16 * 10 - visitors();
  }

  /**
   * What the rows of undecided epochs may take, which is what a tally of all tables would leave. A
   * long grace or a ledger that is down needs that much.
   */
  public long roomForRows() {
    return Longs.constrainToRange(leftByATally(), leastForRows(), limit / 2);
  }

  /** How many reports an epoch may have, if so many epochs' rows are held at once. */
  public long reports(double epochsHeld) {
    return Math.min(reports(), (long) ((double) limit / 2 / (epochsHeld * Rows.BYTES)));
  }

  /** How many phones its tables may have, if all beyond {@link #phones} are shed and only kept. */
  public long keptPhones() {
    return mostForTables() / (entryBytes + Long.BYTES);
  }

  /** Notes that an epoch's tables are made, and what their visitors and flows keep on the heap. */
  public void tablesMade(long onHeap, boolean withFlows) {
    entryBytes = TABLE_BYTES_A_PHONE + (withFlows ? FLOW_BYTES_A_PHONE : 0);
    keptOnHeap = onHeap;
    scans.endEpoch();
  }

  /** Notes what undecided tallies add to that, or have ceased to if it is negative. */
  public void addToHeap(long more) {
    addedToHeap.addAndGet(more);
  }

  /**
   * Whether tallies have added no more than they may. Visitors and flows may reach twice their room
   * before they are forgotten, and a standby's scans add as much as the tallies do.
   */
  public boolean fitsHeap() {
    return addedToHeap.get() <= Math.max(mostForVisitors() / 4, mostForVisitors() - keptOnHeap / 2);
  }

  /** How many reports an epoch may have, second copies included. */
  public long reports() {
    return leastForRows() / (EPOCHS_OF_ROWS * Rows.BYTES);
  }

  /** How many phones its tables may have, so that one tally can settle them all. */
  public long phones() {
    return (long) ((double) (most(Claim.TALLY) - leastForRows() - visitors()) / bytesAPhone());
  }

  /** Notes what the scan of one table took, which counted so many phones. */
  public void scanned(long phones, long scanBytes) {
    scans.note(phones, scanBytes);
  }

  /** Notes that a table has come from another proxy. */
  public void copied() {
    scans.noteCopy();
  }

  /** Whether the long logs of visitors and legs are here. Otherwise the heap has more room. */
  public boolean holdsLogs() {
    return holdsLogs;
  }

  /** As of the last tables that were made. */
  public double visitorsFullness() {
    return visitorsFullness(keptOnHeap);
  }

  /** How full the room for visitors and flows is, if they keep so much on the heap. */
  public double visitorsFullness(long onHeap) {
    return Doubles.max(
        (double) onHeap / (double) mostForVisitors(),
        (double) bytes(Use.VISITORS) / (double) mostForLogs(),
        (double) bytes(Use.ABSENT) / (double) mostForAbsent());
  }

  /**
   * What named places' visitors and flows may keep on the heap, which is a quarter of that. Another
   * proxy's loss brings more.
   */
  long mostForVisitors() {
    return heapBytes / 4;
  }

  private long mostForLogs() {
    return limit / 5;
  }

  /** They may be of ids that never come again, so no phone is shed for their sake. */
  private long mostForAbsent() {
    return Math.max(limit / 16, leftByATally() - leastForRows());
  }

  private long leftByATally() {
    double tally = (double) bytes(Use.TABLES) * bytesAPhone() / entryBytes;
    return most(Claim.TALLY) - (long) tally - visitors();
  }

  /** More than their room is about to be forgotten. */
  private long visitors() {
    return Math.min(bytes(Use.VISITORS), mostForLogs());
  }

  private double bytesAPhone() {
    return entryBytes + scans.bytesAPhone();
  }

  private long most(Claim claim) {
    return limit / 16 * claim.sixteenths;
  }

  /** Tables shrink only in a scan, and an epoch without rows has none. So rows always have this. */
  private long leastForRows() {
    return limit / 4;
  }
}
