/**
 * Turns a description of a cluster into the settings and credentials that its nodes and clients
 * start from, and finds them again. Start at {@link ClusterFolder}.
 */
@NullMarked
package throng.cluster.folder;

import org.jspecify.annotations.NullMarked;
