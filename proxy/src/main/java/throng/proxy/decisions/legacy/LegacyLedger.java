package throng.proxy.decisions.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static throng.proxy.decisions.Decision.NONE;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import throng.client.wire.Shards;
import throng.model.Catalog;
import throng.model.Input;
import throng.model.Manifest;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.Decision.Shard;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.Closed;
import throng.proxy.decisions.LedgerEntry.NothingLost;
import throng.proxy.decisions.LedgerEntry.Published;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerEntry.Resume;
import throng.proxy.decisions.LedgerEntry.StartOver;
import throng.proxy.decisions.LedgerEntry.TimelyChange;
import throng.proxy.decisions.LedgerState;

/** Reads ledger entries and states of versions 1 to 3. There is no version 4. */
public final class LegacyLedger {
  public static final int NEWEST = 3;

  private static final int HAS_MEMORY = 1;
  private static final int FORGOT_VISITORS = 2;
  private static final int KEPT_GONE = 4;

  private static final int NUMBERS_OF_SOURCE = 16;
  private static final int NUMBERS_OF_GROUND = 4;

  private LegacyLedger() {}

  public static LedgerEntry readEntry(Input in, int version) {
    return switch (in.upTo(7)) {
      case 0 -> readRelease(in, version);
      case 1 -> new Published(in.signed());
      case 2 -> new Change(Catalog.decode(in.bytes()));
      case 3 -> new Resume(Manifest.decode(in.bytes()));
      case 4 -> readClosed(in);
      case 5 -> new NothingLost(in.signed());
      case 6 -> new StartOver();
      default -> new TimelyChange(new Change(Catalog.decode(in.bytes())), in.signed());
    };
  }

  public static LedgerState readState(Input in, int version) {
    byte[] catalog = in.bytes();
    byte[] last = in.bytes();
    List<Decision> recent = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      recent.add(readDecision(in, version));
    }
    List<Release> unpublished = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      unpublished.add((Release) LedgerEntry.decode(in.bytes()));
    }
    boolean recovered = in.upTo(1) == 1;
    // Version 1 ends with the newest blocks.
    while (version == 1 && in.remaining() > 0) {
      in.bytes();
    }
    return new LedgerState(
        catalog.length == 0 ? null : Catalog.decode(catalog),
        last.length == 0 ? null : Manifest.decode(last),
        recent,
        unpublished,
        recovered);
  }

  private static Release readRelease(Input in, int version) {
    Decision decision = readDecision(in, version);
    List<byte[]> blocks = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      blocks.add(in.bytes());
    }
    return new Release(decision, blocks);
  }

  private static Closed readClosed(Input in) {
    Set<Integer> sources = new HashSet<>();
    for (int left = in.length(); left > 0; left--) {
      sources.add((int) in.signed());
    }
    return new Closed(sources);
  }

  private static Decision readDecision(Input in, int version) {
    Manifest manifest = Manifest.decode(in.bytes());
    if (version == 1) {
      return readFirstDecision(manifest, in);
    }
    long catalog = in.unsigned();
    ImmutableIntArray failedBefore = readRising(in);
    ImmutableIntArray failing = readRising(in);
    ImmutableIntArray denseTiles = readRising(in);
    List<String> names = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      names.add(new String(in.bytes(), UTF_8));
    }
    List<Shard> shards = new ArrayList<>();
    while (shards.size() < Shards.COUNT) {
      long parcels = in.signed();
      long base = in.signed();
      long table = in.signed();
      // Version 2 has the table's first epoch before its phones, and those it had forgotten after.
      if (version == 2) {
        in.signed();
      }
      int phones = in.count();
      if (version == 2) {
        in.unsigned();
      }
      List<String> holders = new ArrayList<>();
      for (int left = in.length(); left > 0; left--) {
        holders.add(names.get(in.upTo(names.size() - 1)));
      }
      shards.add(new Shard(parcels, base, table, phones, List.copyOf(holders)));
    }
    int flags = version > 2 ? in.upTo(HAS_MEMORY | FORGOT_VISITORS | KEPT_GONE) : 0;
    boolean forgot = (flags & FORGOT_VISITORS) != 0;
    if ((flags & HAS_MEMORY) != 0) {
      skipCoverageMemory(in);
    }
    return new Decision(
        manifest,
        List.copyOf(shards),
        catalog,
        failedBefore,
        failing,
        denseTiles,
        forgot,
        false,
        null,
        null,
        null,
        0);
  }

  /** Its sources were numbered by run, so nothing in it says anything of a named one. */
  private static void skipCoverageMemory(Input in) {
    skip(in, 2);
    skip(in, NUMBERS_OF_SOURCE * in.length());
    skip(in, 2);
    int crowds = in.length();
    skip(in, (NUMBERS_OF_GROUND + 1) * crowds);
    for (int darkTiles = in.length(); darkTiles > 0; darkTiles--) {
      skip(in, NUMBERS_OF_GROUND + 2);
      skip(in, in.length());
    }
  }

  private static void skip(Input in, int numbers) {
    for (int left = numbers; left > 0; left--) {
      in.signed();
    }
  }

  /** Version 1 has the attempt's name, a bit for each tile, and each shard's digest. */
  private static Decision readFirstDecision(Manifest manifest, Input in) {
    in.signed();
    ImmutableIntArray tiles = ImmutableIntArray.copyOf(BitSet.valueOf(in.bytes()).stream());
    List<Shard> shards = new ArrayList<>();
    while (shards.size() < Shards.COUNT) {
      shards.add(new Shard(in.signed(), NONE, NONE, 0, List.of()));
    }
    ImmutableIntArray none = ImmutableIntArray.of();
    return new Decision(
        manifest, List.copyOf(shards), 0, none, none, tiles, false, false, null, null, null, 0);
  }

  private static ImmutableIntArray readRising(Input in) {
    int[] values = new int[in.length()];
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) (in.signed() + (i == 0 ? 0 : values[i - 1]));
    }
    return ImmutableIntArray.copyOf(values);
  }
}
