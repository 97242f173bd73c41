package throng.cluster.admin;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Node;
import throng.net.CallException;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;

/**
 * Asks nodes how they are. A JVM that has just started on a busy machine needs seconds for its
 * handshakes, and must not take that for silence; nor should one paused node cost it long. So it
 * waits for as long as answers keep coming.
 */
final class StatusCollector {
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(8);
  private static final Duration NEXT_ANSWER = Duration.ofSeconds(2);
  private static final Duration ALL_ANSWERS = Duration.ofSeconds(30);

  private final Network network;
  private volatile boolean everAnswered;

  StatusCollector(Network network) {
    this.network = network;
  }

  List<Member> ask(List<Node> nodes) {
    Semaphore ended = new Semaphore(0);
    List<CompletableFuture<NodeStatus>> calls = new ArrayList<>();
    for (Node node : nodes) {
      CompletableFuture<NodeStatus> call =
          network.call(node, NodeStatus.METHOD, Empty.VALUE, ALL_ANSWERS.toMillis());
      call.whenComplete(
          (answer, failure) -> {
            if (failure == null) {
              everAnswered = true;
            }
            ended.release();
          });
      calls.add(call);
    }
    int left = nodes.size();
    while (left > 0
        && Uninterruptibles.tryAcquireUninterruptibly(
            ended, everAnswered ? NEXT_ANSWER : FIRST_ANSWER)) {
      left--;
    }
    return Streams.zip(nodes.stream(), calls.stream(), StatusCollector::member).toList();
  }

  private static Member member(Node node, CompletableFuture<NodeStatus> call) {
    try {
      return call.isDone()
          ? Member.answered(node, call.join())
          : Member.silent(node, "it does not answer");
    } catch (CompletionException e) {
      String why = String.valueOf(CallException.of(e).getMessage());
      return Member.silent(node, why.replace(node.name() + ": ", ""));
    }
  }
}
