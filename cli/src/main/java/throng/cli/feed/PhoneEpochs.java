package throng.cli.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The epochs in which each phone of a recording has reported. No phone is left out, since a sample
 * would hide a few that stop beside many that go on. A phone has an entry for each block of 64
 * epochs, with a bit for each. A stretch {@code (after, last]} is open at its start.
 */
final class PhoneEpochs {
  /** An entry takes up to 43 bytes. Ten minutes of 10 s epochs touch up to three blocks. */
  static final long MAX_ENTRIES = Math.min(15_000_000, Runtime.getRuntime().maxMemory() / 160);

  private static final int BLOCK_BITS = 6;

  /** Phones are filed and read a slice at a time, which fits the cache and takes little memory. */
  private static final int SLICES = 64;

  private static final class Block {
    final Long2LongOpenHashMap epochsOf = new Long2LongOpenHashMap(1);
    final long number;
    long epochs;

    Block(long number) {
      this.number = number;
    }
  }

  private final List<Long2ObjectSortedMap<Block>> slices =
      Stream.<Long2ObjectSortedMap<Block>>generate(Long2ObjectAVLTreeMap::new)
          .limit(SLICES)
          .toList();

  /** Each slice's phones and epochs since the last call of any method but {@link #add}. */
  private final List<LongArrayList> unfiled =
      Stream.generate(LongArrayList::new).limit(SLICES).toList();

  private final LongSortedSet overfullBlocks = new LongAVLTreeSet();
  private long room;

  PhoneEpochs(long maxEntries) {
    room = maxEntries;
  }

  void add(long phone, long epoch) {
    LongArrayList rows = unfiled.get((int) HashCommon.murmurHash3(phone) & (SLICES - 1));
    rows.add(phone);
    rows.add(epoch);
  }

  private void fileRows() {
    for (int slice = 0; slice < SLICES; slice++) {
      LongArrayList rows = unfiled.get(slice);
      for (int at = 0; at < rows.size(); at += 2) {
        file(slices.get(slice), rows.getLong(at), rows.getLong(at + 1));
      }
      rows.clear();
    }
  }

  private void file(Long2ObjectSortedMap<Block> blocks, long phone, long epoch) {
    long number = epoch >> BLOCK_BITS;
    if (overfullBlocks.contains(number)) {
      return;
    }
    Block block = blocks.computeIfAbsent(number, (long any) -> new Block(number));
    long before = block.epochsOf.get(phone);
    block.epochsOf.put(phone, before | 1L << epoch);
    block.epochs |= 1L << epoch;
    if (before == 0 && --room < 0) {
      overfullBlocks.add(number);
      for (Long2ObjectSortedMap<Block> slice : slices) {
        Block dropped = slice.remove(number);
        room += dropped == null ? 0 : dropped.epochsOf.size();
      }
    }
  }

  /** Whether all phones of a stretch had room. */
  boolean knows(long after, long last) {
    fileRows();
    return overfullBlocks.subSet((after + 1) >> BLOCK_BITS, (last >> BLOCK_BITS) + 1).isEmpty();
  }

  /** Forgets every epoch but these. */
  void retain(Collection<Long> epochs) {
    fileRows();
    Long2LongOpenHashMap kept = new Long2LongOpenHashMap();
    epochs.forEach(epoch -> kept.addTo(epoch >> BLOCK_BITS, 1L << epoch));
    overfullBlocks.retainAll(kept.keySet());
    for (Long2ObjectSortedMap<Block> slice : slices) {
      slice.values().forEach(block -> retain(block, kept.get(block.number)));
      slice.values().removeIf(block -> block.epochs == 0);
    }
  }

  private void retain(Block block, long epochs) {
    if ((block.epochs & ~epochs) == 0) {
      return;
    }
    block.epochs &= epochs;
    Iterator<Long2LongMap.Entry> entries = Long2LongMaps.fastIterator(block.epochsOf);
    while (entries.hasNext()) {
      Long2LongMap.Entry entry = entries.next();
      entry.setValue(entry.getLongValue() & epochs);
      if (entry.getLongValue() == 0) {
        entries.remove();
        room++;
      }
    }
  }

  /** Tells a new reader each phone's epochs of a stretch, in order, and then hands it on. */
  <T extends LongConsumer> void read(long after, long last, Supplier<T> reader, Consumer<T> done) {
    fileRows();
    for (Long2ObjectSortedMap<Block> slice : slices) {
      Collection<Block> blocks =
          slice.subMap((after + 1) >> BLOCK_BITS, (last >> BLOCK_BITS) + 1).values();
      Long2ObjectMap<T> readers =
          new Long2ObjectOpenHashMap<>(
              blocks.stream().mapToInt(block -> block.epochsOf.size()).sum());
      for (Block block : blocks) {
        long first = block.number << BLOCK_BITS;
        long wanted = bitsFrom(after + 1 - first) & ~bitsFrom(last + 1 - first);
        for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(block.epochsOf)) {
          long bits = entry.getLongValue() & wanted;
          if (bits != 0) {
            T phone = readers.computeIfAbsent(entry.getLongKey(), (long any) -> reader.get());
            for (; bits != 0; bits &= bits - 1) {
              phone.accept(first + Long.numberOfTrailingZeros(bits));
            }
          }
        }
      }
      readers.values().forEach(done);
    }
  }

  private static long bitsFrom(long bit) {
    return bit >= Long.SIZE ? 0 : -1L << Math.max(0, bit);
  }
}
