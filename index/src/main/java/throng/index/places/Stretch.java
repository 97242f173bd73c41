package throng.index.places;

import java.util.List;

/**
 * The epochs between two ladders, if all have a sample under the conditions of the first ladder's.
 *
 * @param extremes among these are one with the most phones present, and one with the most uncounted
 * @param mostVisits the highest stored number of visits
 */
public record Stretch(List<PlaceSample> extremes, int mostVisits) {}
