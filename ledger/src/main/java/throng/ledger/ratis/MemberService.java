package throng.ledger.ratis;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import throng.ledger.gate.MemberStatus;
import throng.ledger.log.MemberConfiguration;
import throng.model.Input;
import throng.model.Json;

/** The calls that members make beside Raft's, on the same port. */
final class MemberService {
  static final String NAME = "throng.Ledger";

  /**
   * Takes a term to promise, as one number, and gives a {@link MemberStatus} as JSON. The caller's
   * name and address may follow the term, as a {@link MemberConfiguration} in JSON.
   */
  static final MethodDescriptor<byte[], byte[]> ASK = method("Ask");

  /** Takes an entry for the leader, and answers with nothing once that is committed. */
  static final MethodDescriptor<byte[], byte[]> APPEND = method("Append");

  /** Takes nothing, and gives the member's {@link LogCopy}. */
  static final MethodDescriptor<byte[], byte[]> COPY = method("Copy");

  private MemberService() {}

  static ServerServiceDefinition of(
      LongFunction<CompletableFuture<MemberStatus>> promise,
      Consumer<MemberConfiguration> meet,
      Supplier<CompletableFuture<byte[]>> copy,
      Function<byte[], CompletableFuture<?>> submit) {
    Function<byte[], CompletableFuture<byte[]>> ask =
        request -> {
          Input in = new Input(request);
          long term = in.unsigned();
          if (in.remaining() > 0) {
            meet.accept(Json.read(in.bytes(), MemberConfiguration.class));
          }
          return CompletableFuture.completedFuture(term)
              .thenCompose(promise::apply)
              .thenApply(Json::write);
        };
    return ServerServiceDefinition.builder(NAME)
        .addMethod(ASK, handler(ask))
        .addMethod(COPY, handler(nothing -> copy.get()))
        .addMethod(APPEND, handler(entry -> submit.apply(entry).thenApply(done -> new byte[0])))
        .build();
  }

  private static ServerCallHandler<byte[], byte[]> handler(
      Function<byte[], CompletableFuture<byte[]>> action) {
    return ServerCalls.asyncUnaryCall(
        (request, response) ->
            action
                .apply(request)
                .whenComplete(
                    (reply, failure) -> {
                      if (failure == null) {
                        response.onNext(reply);
                        response.onCompleted();
                      } else {
                        String reason = FaultLatch.describe("refused", failure);
                        response.onError(Status.ABORTED.withDescription(reason).asException());
                      }
                    }));
  }

  private static MethodDescriptor<byte[], byte[]> method(String name) {
    MethodDescriptor.Marshaller<byte[]> bytes =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
          }

          @Override
          public byte[] parse(InputStream stream) {
            try {
              return stream.readAllBytes();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    return MethodDescriptor.newBuilder(bytes, bytes)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(NAME, name))
        .build();
  }
}
