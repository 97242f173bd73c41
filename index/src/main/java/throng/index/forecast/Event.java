package throng.index.forecast;

import java.time.Instant;

/** A match, a concert or the like, which a partner declares with a question. */
public record Event(Instant start, Instant end) {}
