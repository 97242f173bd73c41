/**
 * Runs a cluster's nodes as processes on this machine, from what {@code folder} wrote. Start at
 * {@link LocalCluster}; each process starts in {@link NodeMain}.
 */
@NullMarked
package throng.cluster;

import org.jspecify.annotations.NullMarked;
