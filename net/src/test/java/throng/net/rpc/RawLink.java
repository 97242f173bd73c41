package throng.net.rpc;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLSocket;
import throng.model.Node;
import throng.net.NetFixture;
import throng.net.tls.Credentials;

/** A caller that writes its own frames over the JDK's TLS, as another implementation would. */
public final class RawLink implements AutoCloseable {
  public record Frame(int kind, int code, int id, byte[] body) {}

  private final Socket tcp = new Socket();
  private final SSLSocket socket;
  private final DataInputStream in;

  public RawLink(Credentials credentials, Node to) throws IOException {
    tcp.connect(new InetSocketAddress(to.host(), to.port()));
    tcp.setSoTimeout((int) NetFixture.TIMEOUT_MILLIS);
    tcp.setTcpNoDelay(true);
    socket =
        (SSLSocket)
            credentials
                .sslContext()
                .getSocketFactory()
                .createSocket(tcp, to.host(), to.port(), true);
    in = new DataInputStream(socket.getInputStream());
    if (read().kind != Frames.ALIVE) {
      throw new IOException("the server did not greet");
    }
  }

  public static byte[] frame(int kind, int code, int id, byte[] body) {
    return ByteBuffer.allocate(10 + body.length)
        .putInt(6 + body.length)
        .put((byte) kind)
        .put((byte) code)
        .putInt(id)
        .put(body)
        .array();
  }

  public X509Certificate serverCertificate() throws IOException {
    return (X509Certificate) socket.getSession().getPeerCertificates()[0];
  }

  public void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  public Frame read() throws IOException {
    int length = in.readInt();
    return new Frame(in.read(), in.read(), in.readInt(), in.readNBytes(length - 6));
  }

  /** The next frame that answers a call. */
  public Frame answer() throws IOException {
    Frame frame = read();
    return frame.kind == Frames.ALIVE ? answer() : frame;
  }

  @Override
  public void close() throws IOException {
    tcp.close();
  }
}
