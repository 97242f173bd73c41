package throng.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.OptOutProtocol.Page;
import throng.client.wire.OptOutProtocol.PageRequest;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;

/**
 * Copies of the proxies' opt-out lists. Each proxy reads a file of its own, and a phone is left out
 * if any of them lists it. A proxy's last list stands until its next has been fetched, so there is
 * at most one for each proxy, and equal ones are one.
 */
public final class ListCopies {
  private static final long CALL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 500;

  /** A proxy answers each second. One that has been silent for so long has no say. */
  private static final long SILENT_MILLIS = 5000;

  private final Loop loop;
  private final Network network;
  private final RpcMethod<PageRequest, Page> method;
  private final Runnable onFetched;
  private final Map<String, Copy> copies = new TreeMap<>();
  private Optional<PhoneSet> own = Optional.empty();
  private volatile List<PhoneSet> lists = List.of();
  private volatile boolean noRoom;
  private String failure = "";
  private boolean fetching;

  private static final class Copy {
    Node proxy;
    long version;
    long heardAt;
    @Nullable PhoneSet phones;

    /** When the newest version that is in hand was asked for. */
    long currentAt = Long.MIN_VALUE;

    long askedAt;

    /** The last version that had no room here. */
    long tooLong = OptOutProtocol.NO_LIST;

    /** The proxies take turns, so that one whose fetches fail holds up no other's list. */
    long failedAt = Long.MIN_VALUE;

    Copy(Node proxy) {
      this.proxy = proxy;
    }

    boolean isBehind() {
      return OptOutProtocol.isList(version) && (phones == null || phones.digest() != version);
    }
  }

  public ListCopies(
      Loop loop, Network network, RpcMethod<PageRequest, Page> method, Runnable onFetched) {
    this.method = method;
    this.loop = loop;
    this.network = network;
    this.onFetched = onFetched;
  }

  /** Notes a proxy's answer to a question of some moment of {@link Loop#elapsedMillis}. */
  public void hear(Node proxy, long version, long askedAt) {
    Copy copy = copies.computeIfAbsent(proxy.name(), unused -> new Copy(proxy));
    copy.proxy = proxy;
    copy.version = version;
    copy.askedAt = askedAt;
    copy.heardAt = loop.runningMillis();
  }

  /** A proxy's own reading, which need not be fetched. */
  public void have(Optional<PhoneSet> reading) {
    own = reading;
  }

  /** Acts on what was heard, as far as that takes no fetch. */
  public void review() {
    if (!copies.values().stream().allMatch(this::isSilent)) {
      copies.values().removeIf(this::isSilent);
    }
    for (Copy copy : copies.values()) {
      if (copy.version == OptOutProtocol.NO_LIST) {
        copy.phones = null;
      } else {
        Stream.concat(own.stream(), inHand())
            .filter(phones -> phones.digest() == copy.version)
            .findFirst()
            .ifPresent(phones -> copy.phones = phones);
      }
      copy.currentAt = copy.isBehind() ? copy.currentAt : copy.askedAt;
    }
    // A proxy that can't read its file has no say beside one that can.
    if (copies.values().stream()
        .anyMatch(copy -> OptOutProtocol.isList(copy.version) && !copy.isBehind())) {
      copies.values().stream()
          .filter(copy -> copy.version == OptOutProtocol.UNREAD)
          .forEach(copy -> copy.phones = null);
    }
    Map<Long, PhoneSet> distinct = new TreeMap<>();
    inHand().forEach(phones -> distinct.putIfAbsent(phones.digest(), phones));
    lists = List.copyOf(distinct.values());
    if (!isBehind()) {
      noRoom = false;
      failure = "";
    }
  }

  /** Fetches a list that is lacking, unless one is on its way. */
  public void fetch() {
    Optional<Copy> next =
        copies.values().stream()
            .filter(Copy::isBehind)
            .filter(copy -> copy.failedAt + RETRY_MILLIS <= loop.runningMillis())
            .min(Comparator.comparingLong(copy -> copy.failedAt));
    if (!fetching && next.isPresent()) {
      fetching = true;
      new Fetch(next.get()).next();
    }
  }

  /** Any thread may ask. */
  public List<PhoneSet> lists() {
    return lists;
  }

  /** Whether a list is too long for this process's heap. Any thread may ask. */
  public boolean noRoom() {
    return noRoom;
  }

  /** Whether a proxy's list is in hand, as it was at some moment or later. */
  public boolean hasSince(Node proxy, long moment) {
    Copy copy = copies.get(proxy.name());
    return copy != null && copy.currentAt >= moment;
  }

  /** Whether a proxy has answered so lately that it has a say. */
  public boolean hasSay(Node proxy) {
    Copy copy = copies.get(proxy.name());
    return copy != null && !isSilent(copy);
  }

  /** Whether some proxy has a list, read or not. */
  public boolean anyList() {
    return copies.values().stream().anyMatch(copy -> copy.version != OptOutProtocol.NO_LIST);
  }

  boolean isBehind() {
    return copies.values().stream().anyMatch(Copy::isBehind);
  }

  /** Whether a list is lacking that may yet fit. */
  boolean awaitsAny() {
    return copies.values().stream()
        .anyMatch(copy -> copy.isBehind() && copy.version != copy.tooLong);
  }

  /** Whether there is a list, and no proxy has read it. */
  boolean isUnread() {
    return anyList() && copies.values().stream().noneMatch(c -> OptOutProtocol.isList(c.version));
  }

  /** Why the last fetch failed; empty if none has since the lists were last whole. */
  public String failure() {
    return failure;
  }

  private Stream<PhoneSet> inHand() {
    return copies.values().stream().flatMap(copy -> Stream.ofNullable(copy.phones));
  }

  private boolean isSilent(Copy copy) {
    return loop.runningMillis() - copy.heardAt > SILENT_MILLIS;
  }

  /** One version of one proxy's list, page by page. */
  private final class Fetch {
    private final Copy copy;
    private final long version;
    private final long askedAt;
    private final List<long[]> pages = new ArrayList<>();
    private int have;

    Fetch(Copy copy) {
      this.copy = copy;
      version = copy.version;
      askedAt = copy.askedAt;
    }

    void next() {
      loop.when(
          network.call(copy.proxy, method, new PageRequest(version, have), CALL_MILLIS),
          this::take,
          this::fail);
    }

    private void take(Page page) {
      pages.add(page.phones());
      have += page.phones().length;
      if (page.total() > OptOutList.MAX_NAMES) {
        noRoom = true;
        copy.tooLong = version;
        giveUp("it is too long");
      } else if (have < page.total() && page.phones().length > 0) {
        next();
      } else {
        loop.when(loop.offload(() -> new PhoneSet(pages)), this::keep, this::fail);
      }
    }

    private void keep(PhoneSet phones) {
      fetching = false;
      // It may have gone on to a list that is in hand, and then this one is of no use.
      if (copy.isBehind()) {
        copy.phones = phones;
        copy.currentAt = Math.max(copy.currentAt, askedAt);
      }
      onFetched.run();
    }

    private void fail(RuntimeException cause) {
      giveUp(String.valueOf(cause.getMessage()));
    }

    private void giveUp(String why) {
      fetching = false;
      failure = why;
      copy.failedAt = loop.runningMillis();
    }
  }
}
