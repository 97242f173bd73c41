package throng.ledger.ratis;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.net.DurableFiles;

/**
 * Readies the log's segments for Ratis, which then reads them strictly. Left to mend them itself,
 * it would cut or delete a segment at any read error.
 */
final class LogSegments {
  private static final Logger LOG = LoggerFactory.getLogger(LogSegments.class);
  private static final long WHOLE = -1;

  private LogSegments() {}

  /**
   * Checks that the segments run on from the snapshot without a gap, and deletes those that it
   * covers: Ratis would take their end for the end of the log.
   */
  static void check(RaftStorage storage, long snapshotIndex) throws IOException {
    // Merely listing them, Ratis deletes an open segment whose length it can't learn.
    for (Path file : MoreFiles.listFiles(storage.getStorageDir().getCurrentDir().toPath())) {
      readThrough(file);
    }
    long next = snapshotIndex + 1;
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      String name = segment.getPath().getFileName().toString();
      boolean open = isOpen(segment);
      if (open && !cutBadEnd(segment)) {
        continue;
      }
      AtomicLong last = new AtomicLong(-1);
      int count = read(segment, entry -> last.set(entry.getIndex()));
      long first = last.get() - count + 1;
      boolean whole =
          open
              ? count == 0 || name.equals("log_inprogress_" + first)
              : name.equals("log_" + first + "-" + last.get());
      if (!whole) {
        throw new IOException(name + " does not hold the entries that its name says");
      }
      if (last.get() <= snapshotIndex) {
        Files.delete(segment.getPath());
      } else if (first > next || (first < next && next > snapshotIndex + 1)) {
        throw new IOException(name + " does not follow entry " + (next - 1));
      } else {
        next = last.get() + 1;
        // Ratis takes all that it reads to be on the disk, even after the process was killed.
        DurableFiles.sync(segment.getPath());
      }
    }
  }

  /** Checks that a running member's segments hold some entries, and changes none of them. */
  static void requireEntries(Path folder, long first, long last) throws IOException {
    RangeSet<Long> missing = TreeRangeSet.create();
    missing.add(Range.closedOpen(first, Math.max(first, last + 1)));
    for (Path file : MoreFiles.listFiles(folder)) {
      // Matching an empty segment deletes it, and it may be one that is just being opened.
      LogSegmentPath segment = Files.size(file) == 0 ? null : LogSegmentPath.matchLogSegment(file);
      if (segment == null) {
        continue;
      }
      try {
        read(
            segment,
            each -> missing.remove(Range.closedOpen(each.getIndex(), each.getIndex() + 1)));
      } catch (IOException e) {
        // The end of the open segment may be half written.
        if (!isOpen(segment)) {
          throw e;
        }
      }
    }
    if (!missing.isEmpty()) {
      throw new IOException("no segment holds entry " + missing.span().lowerEndpoint());
    }
  }

  private static boolean isOpen(LogSegmentPath segment) {
    return segment.getPath().getFileName().toString().startsWith("log_inprogress_");
  }

  /** Throws only if the disk does not give the file's bytes. */
  static void readThrough(Path file) throws IOException {
    MoreFiles.asByteSource(file).copyTo(OutputStream.nullOutputStream());
  }

  /**
   * Cuts the open segment at a bad entry, and says whether anything is left. A power cut can leave
   * one on all members at once, so it must not cost a member the rest of its log. Ratis throws the
   * same for a failed read, so the disk must give the whole file, and the entry be bad again.
   */
  private static boolean cutBadEnd(LogSegmentPath segment) throws IOException {
    long bad = firstBadEntry(segment);
    if (bad == WHOLE) {
      return true;
    }
    Path file = segment.getPath();
    readThrough(file);
    if (firstBadEntry(segment) != bad) {
      return cutBadEnd(segment);
    }
    LOG.warn("{} is cut at byte {}, where an entry is torn or damaged", file, bad);
    if (bad == SegmentedRaftLogFormat.getHeaderLength()) {
      Files.delete(file);
      return false;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.truncate(bad);
    }
    return true;
  }

  /** Its offset. An entry lies between its length and its checksum. */
  private static long firstBadEntry(LogSegmentPath segment) {
    AtomicLong offset = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
    try {
      read(
          segment,
          entry ->
              offset.addAndGet(
                  CodedOutputStream.computeMessageSizeNoTag(entry) + (long) Integer.BYTES));
      return WHOLE;
    } catch (IOException e) {
      return offset.get();
    }
  }

  static int read(LogSegmentPath segment, Consumer<LogEntryProto> entries) throws IOException {
    return LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        RatisSettings.BATCH,
        CorruptionPolicy.EXCEPTION,
        null,
        entries);
  }
}
