package throng.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.estimate.OutlineSum;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.ReservedPorts;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeServer;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.RpcMethod;
import throng.net.tls.CertificateAuthority;
import throng.protocol.VarintCodec;

/**
 * Predictions by fan-out, which lost to an index in the gateway. Each block of an epoch has a
 * server that indexes it alone, and every question goes to all of them, over TLS on loopback.
 */
final class FanOut implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final long TIMEOUT_MILLIS = 30_000;

  /** An encoded area, over a run of predicted epochs. */
  @SuppressWarnings("ArrayRecordComponent")
  record Question(byte[] area, long first, int length) {
    Answer answer(ReferenceFrame frame, DualSpaceIndex index) {
      Area decoded = Area.decode(frame, area);
      Counts counts = new Counts(first, length);
      index.count(decoded, counts);
      return new Answer(counts, index.people(decoded, first, length));
    }
  }

  /** What a gateway needs of an index for one question. */
  record Answer(Counts counts, Total people) {
    byte[] encode() {
      Output out = new Output();
      write(out);
      return out.toByteArray();
    }

    void write(Output out) {
      counts.write(out, OutlineSum.ALL);
      people.write(out);
    }
  }

  private static final RpcMethod<Question, Answer> PREDICT =
      new RpcMethod<>(
          200,
          "predict",
          new VarintCodec<>(
              (question, out) ->
                  out.bytes(question.area).signed(question.first).unsigned(question.length),
              in -> new Question(in.bytes(), in.signed(), (int) in.unsigned())),
          new VarintCodec<>(
              Answer::write, in -> new Answer(Counts.read(in, OutlineSum.ALL), Total.read(in))),
          Set.of(Role.GATEWAY));

  private final List<Node> nodes = new ArrayList<>();
  private final List<NodeServer> servers = new ArrayList<>();
  private final ReservedPorts ports;
  private final ClientEndpoint gateway;

  /** Starts the servers, with their folders in {@code home}. */
  FanOut(Path home, Parameters parameters, long epoch, List<Block> blocks) throws IOException {
    ports = ReservedPorts.reserve(blocks.size() * Node.PORTS);
    for (int i = 0; i < blocks.size(); i++) {
      int port = ports.first() + i * Node.PORTS;
      nodes.add(new Node("partition-" + i, Role.STORAGE, HOST, port, "", false, false));
    }
    CertificateAuthority authority = CertificateAuthority.create(home.resolve("authority"));
    Catalog catalog = new Catalog(1, nodes, List.of(), List.of(), List.of());
    for (int i = 0; i < blocks.size(); i++) {
      String name = nodes.get(i).name();
      Path folder = Files.createDirectories(home.resolve(name));
      authority.issue(folder, name, Role.STORAGE, HOST);
      new Settings(name, parameters, catalog, "", Map.of(), 0).write(folder);
      servers.add(serve(folder, new ReferenceFrame(parameters), epoch, blocks.get(i)));
    }
    Path folder = Files.createDirectories(home.resolve("gateway"));
    authority.issue(folder, "gateway", Role.GATEWAY, HOST);
    new Settings("gateway", parameters, catalog, "", Map.of(), 0).write(folder);
    gateway = ClientEndpoint.open(folder);
  }

  private static NodeServer serve(Path folder, ReferenceFrame frame, long epoch, Block block)
      throws IOException {
    DualSpaceIndex index = new DualSpaceIndex(frame, epoch, List.of(block));
    return NodeServer.start(
        folder,
        (context, credentials, http) -> {
          context.router().answer(PREDICT, question -> question.answer(frame, index));
          return new Service() {
            @Override
            public NodeStatus status() {
              throw new UnsupportedOperationException("this server only predicts");
            }

            @Override
            public void close() {}
          };
        });
  }

  /** Asks all servers at once from the gateway's loop, as a gateway would, and adds up there. */
  Answer ask(Question question) {
    return CompletableFuture.supplyAsync(() -> scatter(question), gateway.loop())
        .thenCompose(sum -> sum)
        .join();
  }

  private CompletableFuture<Answer> scatter(Question question) {
    CompletableFuture<Answer> sum =
        CompletableFuture.completedFuture(
            new Answer(new Counts(question.first, question.length), Total.ZERO));
    for (Node node : nodes) {
      sum =
          sum.thenCombine(
              gateway.network().call(node, PREDICT, question, TIMEOUT_MILLIS),
              (whole, part) -> {
                whole.counts.add(part.counts);
                return new Answer(whole.counts, whole.people.plus(part.people));
              });
    }
    return sum;
  }

  @Override
  public void close() throws IOException {
    gateway.close();
    servers.forEach(NodeServer::close);
    ports.close();
  }
}
