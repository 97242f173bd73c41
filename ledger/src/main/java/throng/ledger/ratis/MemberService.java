package throng.ledger.ratis;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import throng.ledger.gate.MemberStatus;
import throng.model.Input;
import throng.model.Json;

/** The calls that members make beside Raft's, on the same port. */
final class MemberService {
  static final String NAME = "throng.Ledger";

  /** Takes a term to promise, as one number, and gives a {@link MemberStatus} as JSON. */
  static final MethodDescriptor<byte[], byte[]> ASK = method("Ask");

  /** Takes an entry for the leader, and answers with nothing once that is committed. */
  static final MethodDescriptor<byte[], byte[]> APPEND = method("Append");

  private MemberService() {}

  static ServerServiceDefinition of(
      LongFunction<CompletableFuture<MemberStatus>> promise,
      Function<byte[], CompletableFuture<?>> submit) {
    Function<byte[], CompletableFuture<byte[]>> ask =
        request ->
            CompletableFuture.completedFuture(new Input(request).unsigned())
                .thenCompose(promise::apply)
                .thenApply(Json::write);
    return ServerServiceDefinition.builder(NAME)
        .addMethod(ASK, handler(ask))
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
