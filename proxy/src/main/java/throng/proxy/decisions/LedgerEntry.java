package throng.proxy.decisions;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;
import throng.model.Catalog;
import throng.model.Manifest;
import throng.proxy.decisions.legacy.LegacyLedger;

/** An entry of the ledger. Applying one twice, or too late, changes nothing. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(name = "release", value = LedgerEntry.Release.class),
  @JsonSubTypes.Type(name = "published", value = LedgerEntry.Published.class),
  @JsonSubTypes.Type(name = "change", value = LedgerEntry.Change.class),
  @JsonSubTypes.Type(name = "timelyChange", value = LedgerEntry.TimelyChange.class),
  @JsonSubTypes.Type(name = "resume", value = LedgerEntry.Resume.class),
  @JsonSubTypes.Type(name = "closed", value = LedgerEntry.Closed.class),
  @JsonSubTypes.Type(name = "nothingLost", value = LedgerEntry.NothingLost.class),
  @JsonSubTypes.Type(name = "expired", value = LedgerEntry.Expired.class),
  @JsonSubTypes.Type(name = "startOver", value = LedgerEntry.StartOver.class)
})
public sealed interface LedgerEntry {
  /**
   * A cloaked epoch, its blocks in the manifest's order. It wins if it follows the last decision.
   */
  record Release(Decision decision, List<byte[]> blocks) implements LedgerEntry {}

  /** Storage has every release up to this epoch: blocks on three servers, manifests on most. */
  record Published(long epoch) implements LedgerEntry {}

  /** A version of the catalog. The first entry of each version wins. */
  record Change(Catalog catalog) implements LedgerEntry {}

  /** A change of places or rules, which comes too late once a later epoch has been decided. */
  record TimelyChange(Change change, long latest) implements LedgerEntry {}

  /**
   * Storage has a manifest that this ledger has lost. Decisions go on from it, in place of any that
   * are unpublished, which storage could never take.
   */
  record Resume(Manifest manifest) implements LedgerEntry {}

  /** These sources have closed since the last decision, so their phones are not to be missed. */
  record Closed(Set<Integer> sources) implements LedgerEntry {}

  /** Nothing after this epoch had left when the ledger was recovered, so no gap is needed. */
  record NothingLost(long epoch) implements LedgerEntry {}

  /** As {@link Resume}, for a recovered ledger whose storage has no manifest yet. */
  record StartOver() implements LedgerEntry {}

  /** From version 7: a mark that makes room in full storage, while no release can carry it. */
  record Expired(long before) implements LedgerEntry {}

  default byte[] encode() {
    return LedgerCodec.encode(LedgerCodec.ENTRY, this);
  }

  static LedgerEntry decode(byte[] bytes) {
    return LedgerCodec.decode(LedgerCodec.ENTRY, bytes, LedgerEntry.class, LegacyLedger::readEntry);
  }
}
