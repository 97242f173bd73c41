package throng.model;

/**
 * Ground where trips begin and end. It has the cells whose middles it holds.
 *
 * @param shape polygons as well-known text, in longitude and latitude
 */
public record Zone(String id, String group, String region, String shape) {}
