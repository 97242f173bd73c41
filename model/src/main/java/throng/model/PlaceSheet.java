package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;

/**
 * Names some places that were added together, and whose outlines are kept beside the catalog. The
 * file has their number and then, for each, its name, shape, least stay and code. It has no id and
 * no time, so a change that is drafted again keeps its files.
 *
 * @param digest of the file
 * @param firstId the others' follow it
 */
public record PlaceSheet(Digest digest, int bytes, int firstId, int places, long fromSlot) {
  public static final Format FORMAT = new Format("sheet of places", "THPS", 1);

  /** A sheet takes no more places once it has so many characters. */
  private static final int FULL = 256 << 10;

  /** Holds the most detailed outline beside those. */
  public static final int MAX_BYTES = 5 << 20;

  /** The files for some places, in their order. */
  public static List<byte[]> encode(List<Place> places) {
    List<byte[]> files = new ArrayList<>();
    for (int first = 0, end = 0; first < places.size(); first = end) {
      for (long size = 0; end < places.size() && size < FULL; end++) {
        size += characters(places.get(end));
      }
      Output out = new Output().unsigned(end - first);
      for (Place place : places.subList(first, end)) {
        out.bytes(place.name().getBytes(UTF_8)).bytes(place.shape().getBytes(UTF_8));
        out.unsigned(place.minStayMillis()).bytes(place.code().getBytes(UTF_8));
      }
      files.add(FORMAT.wrap(out.toByteArray()));
    }
    return files;
  }

  static long characters(Place place) {
    return (long) place.name().length() + place.shape().length() + place.code().length();
  }

  static PlaceSheet of(byte[] file, int firstId, long fromSlot) {
    return new PlaceSheet(
        Digest.of(file), file.length, firstId, Format.peek(file).length(), fromSlot);
  }

  /** Its places, none of them retired, from a file that has its digest. */
  public List<Place> decode(byte[] file) {
    return FORMAT.read(
        file,
        in -> {
          if (file.length != bytes || in.length() != places) {
            throw FormatException.corrupt("a sheet of places is not as the catalog describes it");
          }
          List<Place> all = new ArrayList<>();
          for (int id = firstId; id < firstId + places; id++) {
            all.add(
                new Place(
                    id, text(in), text(in), fromSlot, Place.FOREVER, in.unsigned(), text(in)));
          }
          return List.copyOf(all);
        });
  }

  private static String text(Input in) {
    return new String(in.bytes(), UTF_8);
  }

  public int lastId() {
    return firstId + places - 1;
  }

  public boolean has(int place) {
    return firstId <= place && place <= lastId();
  }
}
