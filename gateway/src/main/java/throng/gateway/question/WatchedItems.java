package throng.gateway.question;

import java.util.List;

/**
 * What a watch with a threshold is about in one epoch.
 *
 * @param ended the places that have left {@code "*"}
 */
public record WatchedItems(List<Batch.Item> current, List<Batch.Item> ended) {}
