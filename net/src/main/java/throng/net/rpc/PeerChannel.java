package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.model.Node;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.MemoryBudget.Reservation;
import throng.net.loop.Loop;
import throng.net.loop.NettyLoop;
import throng.net.tls.Identity;

/**
 * The calls to one other node, and the one link that carries them.
 *
 * <p>A silent link may be cut, or its server may only be slow. So it is not dropped on a guess: a
 * second is dialled beside it, and replaces it only by opening while the first is still silent.
 * Dialling works the same way: the oldest attempt is left to finish, however cold the two JVMs are,
 * while a fresh one each second finds a healed network without waiting for TCP's back-off.
 */
final class PeerChannel {
  /** A link that has carried no call for this long is closed, and dialled again when needed. */
  static final long IDLE_MILLIS = 60_000;

  static final int NO_CALL = -1;

  private static final long PING_MILLIS = 500;
  private static final long REDIAL_MILLIS = 1000;

  /** After a refusal, calls fail without another attempt for this long. */
  private static final long REFUSED_MILLIS = 50;

  private final NettyLoop loop;
  private final NetworkClient client;
  private final Node node;
  private final long maxPendingBytes;

  /** Its unsent calls, out of what all of this process's peers may have. */
  private final Reservation memory;

  private final Map<Integer, PendingCall<?>> calls = new HashMap<>();

  /** The frames of calls made while there is no link, in order. */
  private final Map<Integer, ByteBuf> waiting = new LinkedHashMap<>();

  private final List<OutboundLink> attempts = new ArrayList<>();
  private @Nullable OutboundLink link;
  private long waitingBytes;
  private int nextId;
  private Loop.@Nullable Timer nextLook;
  private long lookAtMillis;
  private long calledMillis;
  private long askedMillis;
  private long dialledMillis;
  private long refusedUntilMillis;
  private String refusal = "";

  PeerChannel(
      NettyLoop loop, NetworkClient client, Node node, long maxPendingBytes, Reservation memory) {
    this.memory = memory;
    this.loop = loop;
    this.client = client;
    this.node = node;
    this.maxPendingBytes = maxPendingBytes;
  }

  Identity identity() {
    return new Identity(node.name(), node.role());
  }

  /** Takes over the frame of a call, and sends it now or when a link opens. */
  <R> void call(RpcMethod<?, R> method, ByteBuf frame, CompletableFuture<R> result, long timeout) {
    calledMillis = loop.runningMillis();
    boolean refused = link == null && calledMillis < refusedUntilMillis;
    if (refused
        || calls.size() >= Frames.MAX_CALLS
        || pendingBytes() > maxPendingBytes
        || !memory.resize(pendingBytes() + frame.readableBytes())) {
      frame.release();
      CallException failure =
          failure(Code.UNREACHABLE, refused ? refusal : "too many calls are waiting for it");
      loop.execute(() -> result.completeExceptionally(failure));
      return;
    }
    int id = nextId++;
    frame.setInt(Frames.ID_AT, id);
    calls.put(
        id, new PendingCall<>(method, result, loop.timeout(timeout, () -> expire(id, timeout))));
    if (link != null) {
      link.send(frame);
    } else {
      waiting.put(id, frame);
      waitingBytes += frame.readableBytes();
      if (attempts.isEmpty()) {
        dial();
      }
    }
    watchAfter(Math.max(PING_MILLIS, method.heldMillis() + PING_MILLIS / 2));
  }

  /** Gives back the memory of calls that have been sent or withdrawn. */
  void releaseSent() {
    memory.resize(Math.min(memory.bytes(), pendingBytes()));
  }

  private long pendingBytes() {
    return waitingBytes + (link == null ? 0 : link.unsentBytes());
  }

  /** The longest reply to a call, or {@link #NO_CALL} if it is no longer waited for. */
  int maxReply(int id) {
    PendingCall<?> call = calls.get(id);
    return call == null ? NO_CALL : call.method().maxReply();
  }

  void replied(int id, ByteBuf body) {
    PendingCall<?> call = calls.remove(id);
    if (calls.isEmpty() && attempts.isEmpty()) {
      stopWatching();
    }
    if (call != null) {
      call.reply(body, loop::code);
    }
  }

  void failed(int id, CallException failure) {
    PendingCall<?> call = calls.remove(id);
    if (call != null) {
      call.fail(failure);
    }
  }

  void opened(OutboundLink fresh) {
    attempts.remove(fresh);
    dropAttempts();
    OutboundLink old = link;
    if (old != null && old.silentMillis() < REDIAL_MILLIS) {
      fresh.close("the first link spoke");
      return;
    }
    link = fresh;
    if (old != null) {
      old.close("replaced");
      failAll("its link went silent");
    } else {
      waiting.values().forEach(fresh::send);
      waiting.clear();
      waitingBytes = 0;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void closed(OutboundLink ended, String reason) {
    if (ended == link) {
      link = null;
      failAll(reason);
      client.linkClosed(node);
    } else if (attempts.remove(ended)) {
      attemptFailed(reason);
    }
  }

  private void attemptFailed(String reason) {
    if (isDown()) {
      refusal = reason;
      refusedUntilMillis = loop.runningMillis() + REFUSED_MILLIS;
      failAll(reason);
    }
  }

  /** Whether the certificate that the server showed on this link has run out since. */
  boolean hasExpired() {
    return link != null && link.hasExpiredAt(Instant.now());
  }

  boolean hasCalls() {
    return !calls.isEmpty();
  }

  boolean isIdle() {
    return calls.isEmpty() && loop.runningMillis() - calledMillis > IDLE_MILLIS;
  }

  void close(String reason) {
    dropAttempts();
    if (link != null) {
      link.close(reason);
    } else {
      failAll(reason);
    }
  }

  /** A look that is due sooner stands. */
  private void watchAfter(long millis) {
    long now = loop.runningMillis();
    // The time for which a server may hold the call is no silence.
    long asked = now + millis - PING_MILLIS;
    askedMillis = nextLook == null ? asked : Math.min(askedMillis, asked);
    if (nextLook != null && lookAtMillis <= now + millis) {
      return;
    }
    lookAfter(millis);
  }

  private void lookAfter(long millis) {
    stopWatching();
    lookAtMillis = loop.runningMillis() + millis;
    nextLook = loop.timeout(millis, this::watch);
  }

  private void stopWatching() {
    if (nextLook != null) {
      nextLook.cancel();
      nextLook = null;
    }
  }

  /** Runs while calls wait, or the link has not been heard from since one was made. */
  private void watch() {
    long now = loop.runningMillis();
    long silence = Math.min(now - askedMillis, link == null ? Long.MAX_VALUE : link.silentMillis());
    boolean answered = link != null && link.silentMillis() <= now - askedMillis;
    boolean healthy = answered && silence < REDIAL_MILLIS;
    if (healthy) {
      dropAttempts();
    }
    if (calls.isEmpty() && (healthy || silence > Link.HANDSHAKE_MILLIS || isDown())) {
      stopWatching();
      return;
    }
    if (silence >= PING_MILLIS / 2) {
      ping();
    }
    if (silence >= REDIAL_MILLIS && now - dialledMillis >= REDIAL_MILLIS) {
      dial();
    }
    lookAfter(PING_MILLIS);
  }

  private boolean isDown() {
    return link == null && attempts.isEmpty();
  }

  private void ping() {
    if (link != null && link.unsentBytes() == 0) {
      link.send(Frames.signal(Frames.PING));
    }
  }

  private void dial() {
    if (attempts.size() > 1) {
      attempts.remove(1).close("replaced");
    }
    dialledMillis = loop.runningMillis();
    try {
      attempts.add(client.dial(node, this));
    } catch (ChannelException noSocket) {
      loop.execute(() -> attemptFailed(Link.describe(noSocket)));
    }
  }

  private void dropAttempts() {
    while (!attempts.isEmpty()) {
      attempts.remove(0).close("not needed");
    }
  }

  private void expire(int id, long timeout) {
    PendingCall<?> call = calls.remove(id);
    if (call != null) {
      Code code = withdraw(id);
      String missing = code == Code.LOST ? "no answer to " + call.method().name() : "no link";
      call.fail(failure(code, missing + " within " + timeout + " ms"));
    }
  }

  /** Settles every call before completing any, since a completion may well make another. */
  private void failAll(String reason) {
    List<Runnable> completions = new ArrayList<>();
    calls.forEach(
        (id, call) -> {
          CallException failure = failure(withdraw(id), reason);
          completions.add(() -> call.fail(failure));
        });
    calls.clear();
    releaseSent();
    completions.forEach(Runnable::run);
  }

  /** Makes sure that a call is not sent from now on, and says whether it may have been. */
  private Code withdraw(int id) {
    ByteBuf frame = waiting.remove(id);
    if (frame == null) {
      return Code.LOST;
    }
    waitingBytes -= frame.readableBytes();
    frame.release();
    releaseSent();
    return Code.UNREACHABLE;
  }

  private CallException failure(Code code, String reason) {
    return new CallException(code, node.name() + ": " + reason);
  }
}
