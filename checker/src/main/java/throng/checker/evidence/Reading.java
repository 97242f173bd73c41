package throng.checker.evidence;

/**
 * What a report says.
 *
 * @param speed metres a second
 * @param heading degrees clockwise from north
 * @param poor whether it claims an accuracy that no feed takes
 */
public record Reading(
    long timeMillis,
    double longitude,
    double latitude,
    double speed,
    double heading,
    boolean poor) {}
