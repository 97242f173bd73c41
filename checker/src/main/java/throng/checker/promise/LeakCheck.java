package throng.checker.promise;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Doubles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;

/**
 * Searches bytes for anything about one phone (P5): its name; its keyed hash, in binary of either
 * byte order, decimal or hexadecimal; or a position that it reported, as two binary integers or two
 * numbers in a row. Any number of threads may search.
 */
public final class LeakCheck {
  /** A larger run is searched for every phone, and for an even sample of its positions. */
  private static final int MAX_POSITIONS = 2_000_000;

  private static final Pattern NUMBER = Pattern.compile("-?[0-9a-fA-F]{7,20}|-?\\d{1,3}\\.\\d{5,}");
  private static final int HEX_DIGITS = 16;

  private final LongSet secrets = new LongOpenHashSet();
  private final Findings findings;

  public LeakCheck(List<long[]> phoneIds, Reports reports, Findings findings) {
    this.findings = findings;
    long phones = 0;
    for (long[] ids : phoneIds) {
      phones += ids.length;
      secrets.addAll(LongArrayList.wrap(ids));
    }
    // A phone that no feed of the run carries has no hash.
    secrets.remove(0L);
    long stride = 1 + phones * reports.epochs().size() / MAX_POSITIONS;
    reports.forEach(
        (sheet, phone) -> {
          if ((phone + sheet.timeMillis(phone)) % stride == 0) {
            secrets.add(pair(sheet.longitudeE7(phone), sheet.latitudeE7(phone)));
            secrets.add(pair(sheet.latitudeE7(phone), sheet.longitudeE7(phone)));
          }
        });
  }

  /** An outline is public, and a phone may stand on one of its corners by chance. */
  public void allowCornersOf(String wellKnownText) {
    int previous = 0;
    for (MatchResult number : NUMBER.matcher(wellKnownText).results().toList()) {
      int units = units(Double.parseDouble(number.group()));
      secrets.remove(pair(previous, units));
      previous = units;
    }
  }

  /** Searches every file under a folder. */
  public void searchFiles(Path folder) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder)) {
      files = all.filter(Files::isRegularFile).toList();
    }
    files.parallelStream().forEach(this::searchFile);
  }

  private void searchFile(Path file) {
    try {
      search(file.toString(), Files.readAllBytes(file));
    } catch (NoSuchFileException deletedMeanwhile) {
      findings.count("files_gone_before_search", 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void search(String where, byte[] bytes) {
    findings.count("bytes_searched", bytes.length);
    String text = new String(bytes, ISO_8859_1);
    if (text.contains(FeedSpec.PHONE_PREFIX) || inBinary(bytes) || inText(text)) {
      findings.add(Promise.P5, "%s holds a phone's id or position", where);
    }
  }

  private boolean inBinary(byte[] bytes) {
    long window = 0;
    for (byte next : bytes) {
      window = (window << Byte.SIZE) | Byte.toUnsignedLong(next);
      if (secrets.contains(window) || secrets.contains(Long.reverseBytes(window))) {
        return true;
      }
    }
    return false;
  }

  private boolean inText(String text) {
    int previous = 0;
    for (Matcher numbers = NUMBER.matcher(text); numbers.find(); ) {
      String number = numbers.group();
      if (isPhone(number)) {
        return true;
      }
      Double value = Doubles.tryParse(number);
      if (value != null) {
        int units = number.contains(".") ? units(value) : (int) Math.round(value);
        if (secrets.contains(pair(previous, units))) {
          return true;
        }
        previous = units;
      }
    }
    return false;
  }

  private boolean isPhone(String number) {
    if (number.contains(".")) {
      return false;
    }
    boolean decimal = number.chars().noneMatch(Character::isLetter);
    return (decimal && secrets.contains(new BigInteger(number).longValue()))
        || secrets.contains(new BigInteger(number, HEX_DIGITS).longValue());
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * ReportSheet.UNITS_PER_DEGREE);
  }

  private static long pair(int first, int second) {
    return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
  }
}
