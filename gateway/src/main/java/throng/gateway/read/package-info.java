/**
 * Follows storage and reads from it, whichever of its servers are slow, dead or behind. {@link
 * HistoryReader} counts an area's stored epochs, {@link PredictionReader} its future ones, and
 * {@link PlaceReader} reads a named place's own counts; their results go to {@code answer}. Start
 * at {@link StorageReaders}.
 */
@NullMarked
package throng.gateway.read;

import org.jspecify.annotations.NullMarked;
