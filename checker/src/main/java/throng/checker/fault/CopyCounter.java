package throng.checker.fault;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import throng.checker.evidence.EncodedBlocks;
import throng.checker.evidence.OldHours;
import throng.cluster.admin.AdminClient;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;
import throng.protocol.AnchoredRead;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/** Counts and compares the copies of blocks, by reading them from every storage server. */
public final class CopyCounter {
  private record Part(long epoch, int partition) {}

  private final AdminClient admin;
  private final Placement placement;
  private final List<Slice> slices = new ArrayList<>();
  private final Multiset<Part> copies = HashMultiset.create();

  /** What the servers gave for each; nothing if one took it for a gap. */
  private final SetMultimap<Part, Optional<Digest>> versions = HashMultimap.create();

  private CopyCounter(AdminClient admin) {
    this.admin = admin;
    placement = new Placement(admin.knownCatalog(), admin.parameters().epochs());
  }

  /** Those of the epochs {@code [from, to)}. */
  public static CopyCounter of(AdminClient admin, long from, long to) {
    CopyCounter copyCounter = new CopyCounter(admin);
    Parameters parameters = admin.parameters();
    Set<Integer> partitions =
        new TreeSet<>(Partitions.cells(parameters.grid(parameters.initialRules())));
    admin.knownCatalog().placeIds().forEach(place -> partitions.add(Partitions.ofPlace(place)));
    copyCounter.want(partitions, from, to);
    return copyCounter.read();
  }

  /** Those of the old hours, which must also be what was published. */
  static CopyCounter of(AdminClient admin, OldHours hours) {
    CopyCounter copyCounter = new CopyCounter(admin);
    for (StoredEpoch stored : hours.epochs()) {
      copyCounter.want(
          stored.summary().partitions(), stored.summary().epoch(), stored.summary().epoch() + 1);
      EncodedBlocks.of(stored, admin.parameters().k()).forEach(copyCounter::note);
    }
    return copyCounter.read();
  }

  /** How many of the blocks are on fewer than so many servers. */
  public long fewerThan(int servers) {
    return slices.stream().mapToLong(slice -> slice.epochs().cardinality()).sum()
        - copies.entrySet().stream().filter(part -> part.getCount() >= servers).count();
  }

  /** What is still to be repaired. */
  Optional<String> flaw() {
    long differing = versions.asMap().values().stream().filter(all -> all.size() > 1).count();
    if (differing > 0) {
      return Optional.of(differing + " blocks have a copy that differs");
    }
    long lacking = fewerThan(Placement.COPIES);
    return lacking > 0 ? Optional.of(lacking + " blocks are short of copies") : Optional.empty();
  }

  private void want(Collection<Integer> partitions, long from, long to) {
    slices.addAll(Slice.covering(placement, partitions, from, to));
  }

  private void note(byte[] block) {
    BlockId id = BlockId.of(block);
    versions.put(new Part(id.epoch(), id.partition()), Optional.of(Digest.of(block)));
  }

  private CopyCounter read() {
    for (Node server : admin.knownCatalog().nodes(Role.STORAGE)) {
      ManifestId anchor = newestOf(server);
      for (List<Slice> batch : Lists.partition(slices, ReadProtocol.MAX_SLICES)) {
        List<Slice> unread = batch;
        while (!unread.isEmpty()) {
          unread = readSome(server, anchor, unread);
        }
      }
    }
    return this;
  }

  /** Each server is read in its own history, so that one which holds another shows it. */
  private ManifestId newestOf(Node server) {
    try {
      return admin.call(server, ReadProtocol.WATCH, new ReadProtocol.Seen(Epochs.NONE, -1)).head();
    } catch (IOException holdsNothingNow) {
      return ManifestId.NONE;
    }
  }

  /** Returns what is still to be asked for, since a server stops after a few megabytes. */
  private List<Slice> readSome(Node server, ManifestId anchor, List<Slice> wanted) {
    List<SliceResult<List<byte[]>>> answers;
    try {
      answers = admin.call(server, ReadProtocol.BLOCKS, new AnchoredRead<>(anchor, wanted));
    } catch (IOException holdsNothingNow) {
      return List.of();
    }
    List<Slice> unread = new ArrayList<>();
    for (int i = 0; i < wanted.size(); i++) {
      Slice held = answers.get(i).slice();
      long first = placement.firstEpoch(held.span());
      List<byte[]> blocks = answers.get(i).value();
      blocks.forEach(this::note);
      Set<Long> given = blocks.stream().map(block -> BlockId.of(block).epoch()).collect(toSet());
      for (int at : held.epochs().stream().toArray()) {
        Part part = new Part(first + at, held.partition());
        copies.add(part);
        if (!given.contains(part.epoch())) {
          versions.put(part, Optional.empty());
        }
      }
      unread.add(wanted.get(i).without(held.epochs()));
    }
    boolean progress = !unread.equals(wanted);
    unread.removeIf(Slice::isEmpty);
    return progress ? unread : List.of();
  }
}
