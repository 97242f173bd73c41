package throng.proxy.shedding;

/**
 * What a proxy has measured of its links to the other sites.
 *
 * @param queuedMillis for how long a queue of copies has stood, or 0
 * @param rows all that it has copied since its start
 * @param busyMillis for how long those kept a link busy, on average over the links
 */
public record LinkUse(long queuedMillis, long rows, double busyMillis) {
  static final LinkUse NONE = new LinkUse(0, 0, 0);
}
