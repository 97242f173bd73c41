package throng.proxy.decisions;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import throng.model.Catalog;
import throng.model.Format;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.Output;

/** An entry of the ledger. Applying one twice, or too late, changes nothing. */
public sealed interface LedgerEntry {
  Format FORMAT = new Format("ledger entry", "THLE", 1, Decision.VERSION);

  /**
   * A cloaked epoch, its blocks in the manifest's order. It wins if it follows the last decision.
   */
  record Release(Decision decision, List<byte[]> blocks) implements LedgerEntry {
    @Override
    public void write(Output out) {
      decision.write(out.unsigned(0));
      out.unsigned(blocks.size());
      blocks.forEach(out::bytes);
    }

    private static Release read(Input in, int version) {
      Decision decision = Decision.read(in, version);
      List<byte[]> blocks = new ArrayList<>();
      for (int left = in.length(); left > 0; left--) {
        blocks.add(in.bytes());
      }
      return new Release(decision, blocks);
    }
  }

  /** Storage has every release up to this epoch: blocks on three servers, manifests on most. */
  record Published(long epoch) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(1).signed(epoch);
    }
  }

  /** A version of the catalog. The first entry of each version wins. */
  record Change(Catalog catalog) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(2).bytes(catalog.encode());
    }
  }

  /** A change of places or rules, which comes too late once a later epoch has been decided. */
  record TimelyChange(Change change, long latest) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(7).bytes(change.catalog().encode()).signed(latest);
    }
  }

  /**
   * Storage has a manifest that this ledger has lost. Decisions go on from it, in place of any that
   * are unpublished, which storage could never take.
   */
  record Resume(Manifest manifest) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(3).bytes(manifest.encode());
    }
  }

  /** These sources have closed since the last decision, so their phones are not to be missed. */
  record Closed(Set<Integer> sources) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(4).unsigned(sources.size());
      sources.stream().sorted().forEach(out::signed);
    }

    private static Closed read(Input in) {
      Set<Integer> sources = new HashSet<>();
      for (int left = in.length(); left > 0; left--) {
        sources.add((int) in.signed());
      }
      return new Closed(sources);
    }
  }

  /** Nothing after this epoch had left when the ledger was recovered, so no gap is needed. */
  record NothingLost(long epoch) implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(5).signed(epoch);
    }
  }

  /** As {@link Resume}, for a recovered ledger whose storage has no manifest yet. */
  record StartOver() implements LedgerEntry {
    @Override
    public void write(Output out) {
      out.unsigned(6);
    }
  }

  /** Writes the entry's kind, then its fields. */
  void write(Output out);

  default byte[] encode() {
    Output out = new Output();
    write(out);
    return FORMAT.wrap(out.toByteArray());
  }

  static LedgerEntry decode(byte[] bytes) {
    return FORMAT.readVersioned(bytes, LedgerEntry::read);
  }

  static LedgerEntry read(Input in, int version) {
    return switch (in.upTo(7)) {
      case 0 -> Release.read(in, version);
      case 1 -> new Published(in.signed());
      case 2 -> new Change(Catalog.decode(in.bytes()));
      case 3 -> new Resume(Manifest.decode(in.bytes()));
      case 4 -> Closed.read(in);
      case 5 -> new NothingLost(in.signed());
      case 6 -> new StartOver();
      default -> new TimelyChange(new Change(Catalog.decode(in.bytes())), in.signed());
    };
  }
}
