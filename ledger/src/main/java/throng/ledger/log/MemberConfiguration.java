package throng.ledger.log;

import static com.google.common.collect.ImmutableSortedMap.toImmutableSortedMap;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import throng.model.Node;
import throng.model.Quorum;

/**
 * The ledger's members, each as a name and an unrouted {@code host:port}.
 *
 * @param formerVoters while a change of members is under way, the voters before it; else empty
 */
public record MemberConfiguration(
    Map<String, String> voters, Map<String, String> listeners, Map<String, String> formerVoters) {
  public MemberConfiguration {
    voters = ImmutableMap.copyOf(new TreeMap<>(voters));
    listeners = ImmutableMap.copyOf(new TreeMap<>(listeners));
    formerVoters = ImmutableMap.copyOf(new TreeMap<>(formerVoters));
  }

  public static MemberConfiguration of(List<Node> proxies) {
    Map<String, String> voters = new TreeMap<>();
    Map<String, String> listeners = new TreeMap<>();
    for (Node node : proxies) {
      String address = HostAndPort.fromParts(node.host(), node.ledgerPort()).toString();
      (node.voter() ? voters : listeners).put(node.name(), address);
    }
    return new MemberConfiguration(voters, listeners, Map.of());
  }

  public static MemberConfiguration of(RaftConfiguration configuration) {
    return new MemberConfiguration(
        addresses(configuration.getCurrentPeers(RaftPeerRole.FOLLOWER)),
        addresses(configuration.getCurrentPeers(RaftPeerRole.LISTENER)),
        addresses(configuration.getPreviousPeers(RaftPeerRole.FOLLOWER)));
  }

  /** The sets of voters of which a decision needs a majority each. */
  public List<Set<String>> electorates() {
    return Stream.of(voters.keySet(), formerVoters.keySet()).filter(s -> !s.isEmpty()).toList();
  }

  public boolean hasMajorityIn(Set<String> names) {
    return electorates().stream()
        .allMatch(
            electorate ->
                Quorum.reached(Sets.intersection(electorate, names).size(), electorate.size()));
  }

  public boolean votes(String name) {
    return voters.containsKey(name) || formerVoters.containsKey(name);
  }

  public Map<String, String> everyone() {
    Map<String, String> all = new TreeMap<>(formerVoters);
    all.putAll(listeners);
    all.putAll(voters);
    return all;
  }

  public List<RaftPeer> peers(RaftPeerRole role) {
    return (role == RaftPeerRole.LISTENER ? listeners : voters)
        .entrySet().stream()
            .map(
                member ->
                    RaftPeer.newBuilder()
                        .setId(member.getKey())
                        .setAddress(member.getValue())
                        .setStartupRole(role)
                        .build())
            .toList();
  }

  private static Map<String, String> addresses(Collection<RaftPeer> peers) {
    return peers.stream()
        .collect(
            toImmutableSortedMap(
                Comparator.naturalOrder(), peer -> peer.getId().toString(), RaftPeer::getAddress));
  }
}
