package throng.proxy.publishing;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Place;
import throng.model.PrivacyRecords;
import throng.model.RestoreNotes;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Says which catalog the ledger should have, given those that storage servers have shown. After a
 * restore or a recovery, two may have grown apart from one. Only a catalog that fits the {@link
 * CatalogStamp} of the newest epoch can go on. Of those, the one that more servers hold does, above
 * the others' versions, with all that any has revoked, excluded or recorded in its audit trail.
 */
final class CatalogArbiter {
  /**
   * @param change the catalog to take in place of the ledger's
   * @param dispute why none can be chosen
   */
  record Ruling(Optional<Catalog> change, Optional<String> dispute) {}

  /**
   * @param ledgers the catalog that the proxy goes by, which may be only in its settings
   * @param decided the one that the ledger has recorded
   * @param head the manifest that sealing will go on from
   * @param sealedHere whether this ledger made that manifest
   */
  record Question(
      Catalog ledgers, @Nullable Catalog decided, @Nullable Manifest head, boolean sealedHere) {
    /** Takes the newest manifest that storage has shown. */
    static Question of(Catalog ledgers, LedgerState state, @Nullable Manifest stored) {
      return stored != null && stored.epoch() > state.lastEpoch()
          ? new Question(ledgers, state.catalog(), stored, false)
          : new Question(
              ledgers, state.catalog(), state.last(), state.sealedByItsCatalog() != Epochs.NONE);
    }
  }

  /** Proxies work on a few epochs beyond the newest, whose ground must not change under them. */
  private static final int OPEN_EPOCHS = 4;

  private final NodeContext context;
  private final Catalog settings;
  private final Epochs epochs;
  private final Map<String, StorageHighWatermark> shown = new TreeMap<>();
  private final UnprovenRecords unproven = new UnprovenRecords();

  /** The servers that have answered since the last revoked name was learned. */
  private final Set<String> answering = new HashSet<>();

  private Revocations revocations;
  private PrivacyRecords records;
  private boolean settingsConfirmed;
  private boolean hasUnproven;

  /** The last ruling, which takes long with many places, and its question. */
  private @Nullable Ruling ruling;

  private @Nullable Question asked;

  /** The head of the last ruling, if an earlier release made it. */
  private @Nullable UnstampedEpoch unstamped;

  CatalogArbiter(NodeContext context) {
    this.context = context;
    epochs = context.settings().parameters().epochs();
    settings = context.settings().catalog();
    revocations = Revocations.of(settings);
    records = PrivacyRecords.of(settings);
    readConfirmation(LedgerState.NOTHING);
  }

  /** Looks for the operator's {@link SettingsConfirmation}, while that can make a difference. */
  void readConfirmation(LedgerState state) {
    boolean wanted = state.catalog() == null || hasUnproven;
    if (settingsConfirmed && !wanted) {
      SettingsConfirmation.remove(context.data());
    }
    boolean confirmed = wanted && SettingsConfirmation.isIn(context.data());
    ruling = confirmed == settingsConfirmed ? ruling : null;
    settingsConfirmed = confirmed;
  }

  /** Notes a server's answer, and returns whether it has news that rivals the ledger's catalog. */
  boolean show(String server, StorageHighWatermark tip, Catalog ledgers) {
    // Servers that hold one catalog share its memory.
    Optional<Catalog> catalog =
        tip.catalog().map(sent -> published().filter(sent::equals).findFirst().orElse(sent));
    StorageHighWatermark before = shown.put(server, tip.with(catalog));
    if (before == null || !before.unproven().equals(tip.unproven())) {
      unproven.note(server, tip.unproven());
      ruling = null;
    }
    if (answering.add(server) && !revocations.nodesIn(ledgers).isEmpty()) {
      ruling = null;
    }
    if (before != null && before.catalog().equals(catalog)) {
      ruling = unstamped == null ? ruling : null;
      return false;
    }
    catalog.ifPresent(this::keepFrom);
    answering.add(server);
    ruling = null;
    return catalog
        .filter(each -> each.version() >= ledgers.version() && !each.follows(ledgers))
        .isPresent();
  }

  private void keepFrom(Catalog catalog) {
    if (!revocations.names().containsAll(catalog.revoked())) {
      answering.clear();
    }
    revocations = revocations.plus(catalog);
    records = records.plus(catalog);
  }

  /** Names the nodes of a catalog that another has revoked, and unproven records that it lacks. */
  List<String> warnings(Catalog catalog) {
    Stream<String> nodes =
        Stream.concat(revocations.nodesIn(catalog).stream(), RestoreNotes.shunned(catalog).stream())
            .distinct()
            .map(Revocations::adviceFor);
    return Stream.concat(nodes, unproven.warnings(catalog).stream()).toList();
  }

  Ruling rule(Question question) {
    if (ruling == null || !question.equals(asked)) {
      keepFrom(question.ledgers);
      ruling = ruleAnew(question);
    }
    asked = question;
    return ruling;
  }

  /** Reads the blocks that the last ruling rests on, and returns whether to wait for them. */
  boolean awaitsBlocks(Catalog members) {
    return unstamped != null && unstamped.poll(members);
  }

  private Ruling ruleAnew(Question question) {
    Catalog ledgers = question.ledgers;
    // A version below the ledger's is no rival, so a choice that has been made stands.
    List<Catalog> rivals =
        new ArrayList<>(
            Stream.concat(Stream.of(ledgers), published())
                .filter(each -> each.version() >= ledgers.version())
                .distinct()
                .toList());
    Predicate<Catalog> fits = fitting(question);
    if (needsConfirmation(question)) {
      return new Ruling(Optional.empty(), Optional.of(SettingsConfirmation.REQUEST));
    }
    Optional<Catalog> live = best(rivals.stream().filter(fits)).or(() -> earlier(question, fits));
    if (live.isEmpty()) {
      return new Ruling(Optional.empty(), Optional.of(dispute(question)));
    }
    if (settings.version() > ledgers.version() && !rivals.contains(settings)) {
      // They were given up, and other nodes that have them must take this for the later.
      rivals.add(settings);
    }
    long freeSlot =
        question.head == null ? Place.ALWAYS : epochs.slot(question.head.epoch() + OPEN_EPOCHS) + 1;
    Catalog next = above(withRecords(withRevocations(live.get()), freeSlot), rivals);
    Optional<String> doubt = doubtAbout(next, question);
    hasUnproven = doubt.isPresent();
    if (hasUnproven && !settingsConfirmed) {
      return new Ruling(Optional.empty(), doubt);
    }
    if (hasUnproven && !next.wasChanged()) {
      // Only a published catalog ends the other proxies' doubt, and the first is never published.
      next = next.withVersion(next.version() + 1);
    }
    return new Ruling(
        Optional.of(next).filter(each -> each.version() > ledgers.version()), Optional.empty());
  }

  private Catalog withRecords(Catalog live, long freeSlot) {
    Catalog next = records.applyTo(live, freeSlot);
    List<String> notes = RestoreNotes.ofRemovals(revocations, next);
    return RestoreNotes.addTo(next, notes, context.loop().wallMillis());
  }

  /** While another server is down, the cluster may need a revoked one. */
  private Catalog withRevocations(Catalog live) {
    boolean othersRun =
        live.nodes(Role.STORAGE).stream()
            .map(Node::name)
            .allMatch(name -> answering.contains(name) || revocations.names().contains(name));
    return othersRun ? revocations.applyWithNodesTo(live) : revocations.applyTo(live);
  }

  /** Once the cluster has gone on under the current key, no retired key can stop it. */
  private Optional<String> doubtAbout(Catalog next, Question question) {
    return question.decided != null && published().findAny().isPresent()
        ? Optional.empty()
        : UnprovenRecords.dispute(
            shown, next, question.head == null ? Epochs.NONE : question.head.epoch());
  }

  /** Without a stamp, old settings look just like the right ones. */
  private boolean needsConfirmation(Question question) {
    return unstamped != null
        && !question.sealedHere
        && onlySettings(question)
        && !settingsConfirmed;
  }

  private boolean onlySettings(Question question) {
    return question.decided == null && published().findAny().isEmpty();
  }

  /** Whether a catalog gives the epochs up to the head the places and rules that they had. */
  private Predicate<Catalog> fitting(Question question) {
    Manifest head = question.head;
    UnstampedEpoch before = unstamped;
    unstamped = null;
    if (head == null) {
      return any -> true;
    }
    if (head.stamp().isPresent()) {
      // Settings of an earlier version than the epoch's would bring revoked keys back.
      long least = onlySettings(question) ? head.stamp().get().version() : 0;
      // The ledger refuses a release that its catalog does not fit, so that needs no digest.
      return each ->
          (question.sealedHere && each.equals(question.decided))
              || (each.version() >= least && head.fits(each, epochs));
    }
    unstamped =
        before != null && before.isOf(head)
            ? before
            : new UnstampedEpoch(context, head, () -> ruling = null);
    Optional<Catalog> madeUnder = unstamped.catalog(question, shown.values());
    return each -> madeUnder.filter(its -> !each.backdates(its, epochs, head.epoch())).isPresent();
  }

  /**
   * For when every rival is from settings or a disk that a restore gave up. The live catalog then
   * has a lower version, or is the first, which is never published.
   */
  private Optional<Catalog> earlier(Question question, Predicate<Catalog> fits) {
    Catalog decided = question.decided;
    return Optional.ofNullable(decided)
        .filter(fits)
        .or(() -> best(published().distinct().filter(fits)))
        .or(() -> Stream.of(settings, settings.asCreated()).filter(fits).findFirst())
        .map(found -> decided == null ? found : decided.withRulesOf(found));
  }

  private String dispute(Question question) {
    String problem = "it can't tell which places and parameters the stored epochs have, since ";
    List<String> sides =
        shown.entrySet().stream()
            .collect(
                groupingBy(
                    at -> at.getValue().catalog(),
                    LinkedHashMap::new,
                    mapping(Map.Entry::getKey, joining(", "))))
            .values()
            .stream()
            .toList();
    if (unstamped != null && sides.size() > 1) {
      return problem
          + "these servers disagree: "
          + String.join(" against ", sides)
          + ". Start the storage servers that are down. If that is not enough, stop each one whose"
          + " disk is from before a restore, move its data/ away, and start it";
    }
    return problem
        + "no storage server that answers has their catalog. Start those that are down, or restore"
        + " a backup. Or restart every proxy and storage server with the settings.json that was in"
        + " force when the newest of those epochs closed"
        + Optional.ofNullable(question.head)
            .flatMap(Manifest::stamp)
            .map(stamp -> ", whose catalog has version " + stamp.version() + " or more")
            .orElse("");
  }

  private Optional<Catalog> best(Stream<Catalog> catalogs) {
    return catalogs.max(
        Comparator.<Catalog>comparingLong(each -> published().filter(each::follows).count())
            .thenComparingLong(Catalog::version));
  }

  /** A catalog as it is if it is the one highest of the rivals, and else above them all. */
  private static Catalog above(Catalog catalog, List<Catalog> rivals) {
    long highest = rivals.stream().mapToLong(Catalog::version).max().orElseThrow();
    boolean standsAlone =
        catalog.version() == highest
            && rivals.stream().allMatch(each -> each.version() < highest || each.equals(catalog));
    return standsAlone ? catalog : catalog.withVersion(highest + 1);
  }

  /** The catalog of each server that has one. */
  private Stream<Catalog> published() {
    return shown.values().stream().flatMap(tip -> tip.catalog().stream());
  }
}
