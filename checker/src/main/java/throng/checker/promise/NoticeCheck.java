package throng.checker.promise;

import java.util.HashMap;
import java.util.Map;
import throng.checker.evidence.Message;

/**
 * Checks that most storage servers know an epoch to be decided before any gets a block of it. That
 * is all that keeps proxies who have lost the whole ledger from cloaking it again (P6).
 */
final class NoticeCheck {
  private final int servers;
  private final Findings findings;
  private final Map<Long, Long> epochByCall = new HashMap<>();
  private final Map<String, Long> confirmedByServer = new HashMap<>();

  NoticeCheck(int servers, Findings findings) {
    this.servers = servers;
    this.findings = findings;
  }

  void onNotice(Message call, long epoch) {
    epochByCall.put(call.callId(), epoch);
  }

  void onReply(Message reply) {
    Long epoch = epochByCall.remove(reply.callId());
    if (epoch != null) {
      confirmedByServer.merge(reply.server(), epoch, Math::max);
    }
  }

  void onBlock(long epoch) {
    long told = confirmedByServer.values().stream().filter(newest -> newest >= epoch).count();
    if (2 * told <= servers) {
      findings.add(
          Promise.P6, "epoch %d: a block was sent when %d servers had its notice", epoch, told);
    }
  }
}
