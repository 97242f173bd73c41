package throng.protocol;

import java.util.List;
import java.util.Map;
import throng.model.Digest;
import throng.model.Gap;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** An operator's calls to find out what a storage server lacks, and whether any other has it. */
public final class InventoryProtocol {
  /**
   * Asks for a {@link Shortfall}.
   *
   * @param recheck first list the folder, and read again the files that could not be read
   */
  public record Inquiry(boolean recheck) {}

  /**
   * What a server lacks, outside the declared gaps of its catalog.
   *
   * @param unchecked how many spans it has yet to check
   * @param shortSpans the spans in which it lacks blocks that it should hold
   * @param holes the epochs that it has no manifests for, each with the manifest that it has before
   * @param doubts why it may hold more than it can tell, in words for an operator
   * @param catchingUp one doubt is that it has just started, which passes once its peers answer
   */
  public record Shortfall(
      long catalog,
      int unchecked,
      List<Long> shortSpans,
      List<Gap> holes,
      List<String> doubts,
      boolean catchingUp) {
    public boolean isEmpty() {
      return unchecked == 0 && shortSpans.isEmpty() && holes.isEmpty() && doubts.isEmpty();
    }
  }

  public static final RpcMethod<Inquiry, Shortfall> SHORTFALL =
      RpcMethod.of(70, "shortfall", Inquiry.class, Shortfall.class, Role.OPERATOR);

  /** One hour, numbered from 1970. */
  public record Span(long number) {}

  /**
   * An epoch whose manifest names blocks.
   *
   * @param previous the epoch of the manifest before, whose digest is {@code previousDigest}
   */
  public record Released(
      long epoch, long previous, Digest previousDigest, List<Integer> partitions) {}

  /**
   * What a server has of a span.
   *
   * @param held by partition, a {@link java.util.BitSet} of the epochs whose blocks it holds
   * @param unmatched the epochs of which it may hold any block, in a log that it lacks the
   *     manifests to read
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Holding(List<Released> released, Map<Integer, byte[]> held, byte[] unmatched) {}

  public static final RpcMethod<Span, Holding> HOLDING =
      RpcMethod.of(71, "holding", Span.class, Holding.class, Role.OPERATOR);

  /** Names one reading of all of a server's files. The operator picks the number. */
  public record Scrub(long number) {}

  public record Unread(int files) {}

  /** Reads files back for about a second, from where the last call with that number stopped. */
  public static final RpcMethod<Scrub, Unread> SCRUB =
      RpcMethod.of(72, "scrub", Scrub.class, Unread.class, Role.OPERATOR);

  /** What is wrong with a proxy's ledger files, if anything. */
  public record LedgerDamage(List<String> found) {}

  /** Has a proxy read its ledger's files back. If they are damaged, the other proxies refill it. */
  public static final RpcMethod<Empty, LedgerDamage> SCRUB_LEDGER =
      RpcMethod.of(73, "scrub-ledger", Empty.class, LedgerDamage.class, Role.OPERATOR);

  /** Has a proxy measure its links to the others afresh. Its status then has the result. */
  public static final RpcMethod<Empty, Empty> MEASURE_LINKS =
      RpcMethod.of(74, "measure-links", Empty.class, Empty.class, Role.OPERATOR);

  private InventoryProtocol() {}
}
