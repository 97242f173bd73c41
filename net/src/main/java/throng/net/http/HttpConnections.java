package throng.net.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A server's open connections, by the client of each one's last request. */
final class HttpConnections {
  /** A client may have so many times as many streams as it leaves room for. */
  private static final int TIMES_THE_FREE = 8;

  private final Map<HttpConnection, String> clients = new HashMap<>();

  /** Those that were given a request least recently come first. */
  private final SetMultimap<String, HttpConnection> byClient = LinkedHashMultimap.create();

  /** The client of each one that carries a stream. These are never closed to make room. */
  private final Map<HttpConnection, String> streams = new HashMap<>();

  private final Multiset<String> streamers = HashMultiset.create();

  int size() {
    return clients.size();
  }

  /** It is a stranger's until a request says otherwise. */
  void add(HttpConnection connection) {
    put(connection, HttpServer.STRANGERS);
  }

  void used(HttpConnection connection, String client) {
    if (remove(connection)) {
      put(connection, client);
    }
  }

  boolean remove(HttpConnection connection) {
    String streamer = streams.remove(connection);
    if (streamer != null) {
      streamers.remove(streamer);
    }
    String client = clients.remove(connection);
    return client != null && byClient.remove(client, connection);
  }

  /** Gives a connection one of so many places for streams, unless its client has its share. */
  boolean admitStream(HttpConnection connection, long places) {
    String client = clients.get(connection);
    if (client == null || streamers.count(client) >= TIMES_THE_FREE * (places - streams.size())) {
      return false;
    }
    byClient.remove(client, connection);
    streams.put(connection, client);
    streamers.add(client);
    return true;
  }

  Stream<HttpConnection> ofStrangers() {
    return byClient.get(HttpServer.STRANGERS).stream();
  }

  /** The one that has waited longest, of the client with the most. So a flood closes its own. */
  Optional<HttpConnection> toClose() {
    return byClient.asMap().values().stream()
        .sorted(Comparator.<Collection<?>>comparingInt(Collection::size).reversed())
        .flatMap(Collection::stream)
        .filter(connection -> !connection.isWorking())
        .findFirst();
  }

  private void put(HttpConnection connection, String client) {
    clients.put(connection, client);
    byClient.put(client, connection);
  }
}
