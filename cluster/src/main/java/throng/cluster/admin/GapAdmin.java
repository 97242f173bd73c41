package throng.cluster.admin;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.Gap;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.protocol.BackupProtocol;

/** Finds the hours of which storage has lost every copy of something, and declares them gaps. */
public final class GapAdmin {
  /** How sure a loss is. */
  public enum State {
    /** No server that answers has a copy, but one may exist. */
    MISSING,
    LOST,
    DECLARED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** An hour, and the loss that it is part of. */
  public record Hour(Instant start, State state, Gap gap) {}

  /**
   * The hours, in order.
   *
   * @param caveats why there may be fewer or more
   */
  public record Listing(List<Hour> hours, List<String> caveats) {}

  private final AdminClient admin;
  private final Placement spans;

  public GapAdmin(AdminClient admin) {
    this.admin = admin;
    spans = new Placement(admin.knownCatalog(), admin.parameters().epochs());
  }

  public Listing list() throws IOException {
    Catalog catalog = admin.catalog();
    StorageSurvey survey = StorageSurvey.settled(admin, catalog);
    List<Gap> losses = losses(survey, survey.suspects());
    List<Hour> hours = new ArrayList<>(hours(catalog.gaps(), State.DECLARED));
    hours.addAll(hours(losses, survey.doubts().isEmpty() ? State.LOST : State.MISSING));
    hours.sort(Comparator.comparing(Hour::start));
    List<String> caveats = new ArrayList<>(survey.doubts());
    survey
        .shortfalls()
        .forEach(
            (server, shortfall) -> {
              if (shortfall.unchecked() > 0) {
                caveats.add(server.name() + " has " + shortfall.unchecked() + " h left to check");
              }
            });
    return new Listing(hours, caveats);
  }

  /**
   * Declares what is lost of the hours that hold these times a gap, for good. It declares nothing
   * unless every server of the catalog says, twice, that it has no copy: a block that was on its
   * way from one server to another could be missed once.
   *
   * @return the hours of their gaps, with the names of the nodes that could not be told as caveats
   */
  public Listing declare(List<Instant> times) throws IOException {
    NavigableSet<Long> wanted = new TreeSet<>();
    times.forEach(time -> wanted.add(Math.floorDiv(time.toEpochMilli(), Placement.SPAN_MILLIS)));
    Catalog before = admin.catalog();
    Set<Gap> gaps = certainLosses(before, wanted);
    if (!gaps.equals(certainLosses(before, wanted))) {
      throw new IOException("what the storage servers hold is changing, so a copy may still exist");
    }
    Catalog after = gaps.isEmpty() ? before : add(gaps, before);
    List<Gap> declared =
        after.gaps().stream().filter(gap -> gap.spans(spans).anyMatch(wanted::contains)).toList();
    return new Listing(
        hours(declared, State.DECLARED), admin.awaitSpread(after, TopologyRules.NODE_ROLES));
  }

  /** Tells every storage server that a restore which was stopped will not go on. */
  public void endRestore() throws IOException {
    List<String> untold = new ArrayList<>();
    for (Node server : admin.catalog().nodes(Role.STORAGE)) {
      try {
        admin.call(server, BackupProtocol.END, Empty.VALUE);
      } catch (IOException e) {
        untold.add(server.name() + " was not told: " + e.getMessage());
      }
    }
    if (!untold.isEmpty()) {
      untold.add("every other server was; run this again once these are back");
      throw new IOException(String.join("\n", untold));
    }
  }

  private Catalog add(Set<Gap> gaps, Catalog before) throws IOException {
    return admin.change(
        current -> {
          if (!current.catalog().nodes(Role.STORAGE).equals(before.nodes(Role.STORAGE))) {
            throw new IllegalArgumentException("the storage servers have just changed; try again");
          }
          CatalogDraft draft = CatalogDraft.after(current.catalog());
          draft.gaps().removeAll(gaps);
          draft.gaps().addAll(gaps);
          return draft;
        });
  }

  private Set<Gap> certainLosses(Catalog catalog, NavigableSet<Long> wanted) throws IOException {
    StorageSurvey survey = StorageSurvey.settled(admin, catalog);
    List<Gap> losses = losses(survey, wanted);
    if (!survey.doubts().isEmpty()) {
      throw new IOException(
          "a copy may still exist. Start or mend these servers, or remove those that are gone:\n  "
              + String.join("\n  ", survey.doubts()));
    }
    Set<Gap> gaps = new LinkedHashSet<>();
    for (long span : wanted) {
      List<Gap> own = losses.stream().filter(gap -> touches(gap, span)).toList();
      if (own.isEmpty() && catalog.gaps().stream().noneMatch(gap -> touches(gap, span))) {
        throw new IllegalArgumentException(
            "nothing of %s is lost, so it can't be declared a gap; see 'throng gap list'"
                .formatted(Placement.hours(List.of(span))));
      }
      gaps.addAll(own);
    }
    return gaps;
  }

  private static List<Gap> losses(StorageSurvey survey, Collection<Long> spans) throws IOException {
    List<Gap> losses = new ArrayList<>(survey.lostManifests());
    for (long span : spans) {
      survey.lostBlocks(span).ifPresent(losses::add);
    }
    return losses;
  }

  private boolean touches(Gap gap, long span) {
    return gap.spans(spans).anyMatch(each -> each == span);
  }

  private List<Hour> hours(List<Gap> gaps, State state) {
    return gaps.stream()
        .flatMap(
            gap -> gap.spans(spans).mapToObj(span -> new Hour(Placement.start(span), state, gap)))
        .toList();
  }
}
