package throng.model;

import java.util.ArrayList;
import java.util.List;

/**
 * One slot's visitors to a named place in a manifest of version 1, each number rounded down to a
 * multiple of k. Version 2 has a {@link PlaceBlock} instead.
 *
 * @param newSince at index {@code i}, how many of them had not been there in the {@code i} slots
 *     before. The distinct count of slots {@code a..b} is the sum over {@code s} of slot {@code
 *     s}'s {@code newSince.get(s - a)}. The list is shorter than {@link #SLOTS} where the proxies
 *     have lost what they would need.
 */
public record PlaceCount(int place, List<Integer> newSince) {
  /** The longest window with a distinct count, in slots. */
  public static final int SLOTS = 12;

  /** The most that one takes in memory. */
  public static final int HEAP_BYTES = 300;

  public PlaceCount {
    newSince = List.copyOf(newSince);
  }

  public static void writeAll(List<PlaceCount> places, Output out) {
    out.unsigned(places.size());
    for (PlaceCount place : places) {
      out.unsigned(place.place).unsigned(place.newSince.size());
      place.newSince.forEach(out::unsigned);
    }
  }

  public static List<PlaceCount> readAll(Input in) {
    List<PlaceCount> places = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      int place = in.upTo(Integer.MAX_VALUE);
      List<Integer> newSince = new ArrayList<>();
      for (int slots = in.upTo(SLOTS); slots > 0; slots--) {
        newSince.add(in.upTo(Integer.MAX_VALUE));
      }
      places.add(new PlaceCount(place, newSince));
    }
    return places;
  }
}
