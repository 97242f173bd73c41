package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.List;
import java.util.Optional;

/**
 * All that an operator can change on a running cluster. The ledger decides each version, proxies
 * sign and publish it, and gateways read it from storage. It holds no secret.
 *
 * @param version rises by one with each change
 * @param revoked names of certificates that no node accepts
 * @param gaps lost epochs that were declared gaps; none is ever taken back
 */
public record Catalog(
    long version,
    List<Node> nodes,
    List<Place> places,
    List<PartnerKey> keys,
    List<String> revoked,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Gap> gaps) {
  /** Version 2 adds {@code gaps}. */
  private static final Format FORMAT = new Format("catalog", "THCA", 1, 2);

  /** A catalog with no gap is written so, and a node that has yet to be upgraded can read it. */
  private static final Format WITHOUT_GAPS = new Format(FORMAT.name(), FORMAT.magic(), 1);

  public Catalog {
    nodes = List.copyOf(nodes);
    places = List.copyOf(places);
    keys = List.copyOf(keys);
    revoked = List.copyOf(revoked);
    gaps = List.copyOf(gaps);
  }

  /** A catalog with no gap. */
  public Catalog(
      long version,
      List<Node> nodes,
      List<Place> places,
      List<PartnerKey> keys,
      List<String> revoked) {
    this(version, nodes, places, keys, revoked, List.of());
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** The epochs of all declared gaps. */
  public RangeSet<Long> gapEpochs() {
    return ImmutableRangeSet.unionOf(Lists.transform(gaps, Gap::epochs));
  }

  /** The runs of the epochs {@code [from, to)} that may be read, in order. Each is half open. */
  public List<Range<Long>> outsideGaps(long from, long to) {
    return List.copyOf(gapEpochs().complement().subRangeSet(Range.closedOpen(from, to)).asRanges());
  }

  public byte[] encode() {
    return (gaps.isEmpty() ? WITHOUT_GAPS : FORMAT)
        .wrap(new Output().bytes(Json.write(this)).toByteArray());
  }

  public static Catalog decode(byte[] bytes) {
    return FORMAT.readVersioned(bytes, (in, version) -> Json.read(in.bytes(), Catalog.class));
  }
}
