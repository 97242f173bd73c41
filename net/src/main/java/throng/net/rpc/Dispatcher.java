package throng.net.rpc;

import com.google.common.collect.Maps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.model.FormatException;
import throng.model.Role;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.tls.Identity;

/**
 * A node's table of methods: checks the caller's role, decodes the request and runs the handler.
 * Real and simulated nodes share it. Its futures fail only with a {@link CallException}.
 */
public final class Dispatcher implements Router {
  /** A response that can encode itself. */
  public record Reply<R>(Codec<R> codec, R value) {
    public void write(ByteBuf out) {
      codec.write(value, out);
    }
  }

  private record Entry<Q, R>(
      RpcMethod<Q, R> method, BiFunction<Identity, Q, CompletableFuture<R>> handler) {}

  private final Map<Integer, Entry<?, ?>> entries = new HashMap<>();
  private final Consumer<Throwable> onBug;

  /** {@code onBug} is told of each failure that reaches a caller as {@code INTERNAL}. */
  public Dispatcher(Consumer<Throwable> onBug) {
    this.onBug = onBug;
  }

  @Override
  public <Q, R> void onCaller(
      RpcMethod<Q, R> method, BiFunction<Identity, Q, CompletableFuture<R>> handler) {
    if (method.id() < 1 || method.id() > 255 || entries.containsKey(method.id())) {
      throw new IllegalStateException(method.name() + " can't have the id " + method.id());
    }
    entries.put(method.id(), new Entry<>(method, handler));
  }

  /** Its methods' names, by their ids. */
  Map<Integer, String> names() {
    return Map.copyOf(Maps.transformValues(entries, entry -> entry.method.name()));
  }

  /** Whether a role may call anything here. */
  boolean serves(Role caller) {
    return entries.values().stream().anyMatch(entry -> entry.method.callers().contains(caller));
  }

  /** Answers an encoded request. The role is checked before any byte of it is read. */
  public CompletableFuture<Reply<?>> dispatch(
      Identity caller, int method, ByteBuf request, Coder coder) {
    try {
      return decodeAndRun(caller, entry(caller.role(), method), request, coder);
    } catch (CallException refused) {
      return CompletableFuture.failedFuture(refused);
    }
  }

  /** Answers a node's call to itself. */
  @SuppressWarnings("unchecked") // An id has one method.
  public <Q, R> CompletableFuture<R> dispatch(Identity caller, RpcMethod<Q, R> method, Q request) {
    try {
      return run(
          caller, (Entry<Q, R>) entry(caller.role(), method.id()), request, response -> response);
    } catch (CallException refused) {
      return CompletableFuture.failedFuture(refused);
    }
  }

  /** What a caller is told of a failure. A bug's message stays on this node. */
  public CallException explain(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return explain(cause);
    }
    if (failure instanceof CallException call) {
      return call;
    }
    if (failure instanceof FormatException) {
      return new CallException(Code.INVALID, String.valueOf(failure.getMessage()));
    }
    onBug.accept(failure);
    return new CallException(
        Code.INTERNAL, failure.getClass().getSimpleName() + "; see the node's log");
  }

  private Entry<?, ?> entry(Role caller, int method) {
    Entry<?, ?> entry = entries.get(method);
    if (entry == null) {
      throw new CallException(Code.INVALID, "this node has no method " + method);
    }
    if (!entry.method.callers().contains(caller)) {
      throw new CallException(
          Code.FORBIDDEN, "the role " + caller + " may not call " + entry.method.name());
    }
    return entry;
  }

  private <Q, R> CompletableFuture<Reply<?>> decodeAndRun(
      Identity caller, Entry<Q, R> entry, ByteBuf bytes, Coder coder) {
    Function<R, Reply<?>> reply = response -> new Reply<>(entry.method.response(), response);
    if (entry.method.request().isLarge(bytes)) {
      byte[] copy = ByteBufUtil.getBytes(bytes);
      return coder
          .code(() -> decode(entry.method, Unpooled.wrappedBuffer(copy)))
          .thenCompose(request -> run(caller, entry, request, reply));
    }
    return run(caller, entry, decode(entry.method, bytes), reply);
  }

  private static <Q> Q decode(RpcMethod<Q, ?> method, ByteBuf bytes) {
    try {
      return method.request().read(bytes);
    } catch (RuntimeException e) {
      String cause = e instanceof FormatException ? ": " + e.getMessage() : "";
      throw new CallException(Code.INVALID, "malformed " + method.name() + cause);
    }
  }

  private <Q, R, T> CompletableFuture<T> run(
      Identity caller, Entry<Q, R> entry, Q request, Function<R, T> wrap) {
    try {
      return entry
          .handler
          .apply(caller, request)
          .handle(
              (response, failure) -> {
                if (failure != null) {
                  throw explain(failure);
                }
                return wrap.apply(response);
              });
    } catch (RuntimeException e) {
      throw explain(e);
    }
  }
}
