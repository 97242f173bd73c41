package throng.checker.scan;

import throng.model.Bounds;

/**
 * A stored object's region and vector, as {@code dump} prints them.
 *
 * @param rest whether this is an epoch's rest object
 */
public record ObjectShape(Bounds region, double eastMps, double northMps, boolean rest) {}
