package throng.checker.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.City;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Grid;
import throng.model.IdKind;
import throng.model.Parameters;
import throng.model.Place;

/**
 * The ground that a run excludes, and its phones that have opted out.
 *
 * @param optOuts the file that lists those phones
 */
public record Exclusions(Grid grid, Epochs epochs, List<Square> squares, Optional<Path> optOuts) {
  private static final int OPTED_OUT_ONE_IN = 97;

  /** In degrees: a few cells, with some hundreds of the station's crowd. */
  private static final double SIDE = 0.0017;

  /** Ground as it is drawn, in degrees and with no regard to cells. */
  public record Square(Envelope drawn, long fromSlot, long untilSlot) {}

  public static Exclusions none(Parameters parameters) {
    return new Exclusions(
        parameters.grid(parameters.initialRules()),
        parameters.epochs(),
        List.of(),
        Optional.empty());
  }

  /**
   * Three squares in the crowd at the station. As the next slot begins, one is opened and another
   * is closed.
   */
  public static Exclusions from(long nowMillis, Parameters parameters, Path file) {
    long slot = parameters.epochs().slot(parameters.epochs().at(nowMillis));
    return new Exclusions(
        parameters.grid(parameters.initialRules()),
        parameters.epochs(),
        List.of(
            new Square(square(0), slot, Place.FOREVER),
            new Square(square(-2), slot, slot + 1),
            new Square(square(2), slot + 1, Place.FOREVER)),
        Optional.of(file.toAbsolutePath()));
  }

  private static Envelope square(int sidesNorth) {
    double west = City.HALVERN.station().longitude();
    double south = City.HALVERN.station().latitude() + sidesNorth * SIDE;
    return new Envelope(west, west + SIDE, south, south + SIDE);
  }

  /** Writes the list of opt-outs among so many phones, and gives the catalog that has all this. */
  public Catalog applyTo(Catalog catalog, int phones) throws IOException {
    Path file = optOuts.orElseThrow();
    Files.write(
        file,
        Stream.concat(
                IntStream.range(0, phones)
                    .filter(this::optedOut)
                    .mapToObj(phone -> FeedSpec.PHONE_PREFIX + phone),
                Stream.of("# end"))
            .toList());
    List<Exclusion> all = new ArrayList<>();
    for (Square square : squares) {
      String shape = new GeometryFactory().toGeometry(square.drawn).toText();
      all.add(
          new Exclusion(
              all.size(), "square " + all.size(), shape, square.fromSlot, square.untilSlot));
    }
    return catalog
        .with(CatalogPart.EXCLUSIONS, List.copyOf(all))
        .with(CatalogPart.IDS, IdKind.parse("text"))
        .with(CatalogPart.JSON_OPT_OUT, file.toString())
        .withVersion(catalog.version() + 1);
  }

  public boolean optedOut(int phone) {
    return optOuts.isPresent() && phone % OPTED_OUT_ONE_IN == 0;
  }

  /** The squares that are excluded in any of the epochs from one to another. */
  public List<Square> between(long first, long last) {
    return squares.stream().filter(square -> holds(square, first, last)).toList();
  }

  /** The epochs in which a tile of an area has ground that was excluded less than a carry ago. */
  public Set<Long> justOpened(BitSet tiles, long carryMillis) {
    Set<Long> all = new HashSet<>();
    for (Square square : squares) {
      Envelope box = square.drawn;
      boolean touches =
          Stream.of(new GeometryFactory().toGeometry(box).getCoordinates())
              .anyMatch(at -> tiles.get(grid.nearestTile(grid.x(at.x), grid.y(at.y))));
      if (touches && square.untilSlot != Place.FOREVER) {
        long first = square.untilSlot * epochs.perSlot();
        LongStream.iterate(
                first,
                epoch -> epochs.referenceMillis(epoch) - carryMillis < epochs.startMillis(first),
                epoch -> epoch + 1)
            .forEach(all::add);
      }
    }
    return all;
  }

  /** Whether a cell overlaps ground that is excluded in any of those epochs. */
  public boolean covers(long cell, long first, long last) {
    for (Square square : squares) {
      if (cell >= 0 && holds(square, first, last)) {
        Box box = grid.servedBox(grid.regionOfCell(cell, 0));
        if (grid.x(square.drawn.getMinX()) < box.east()
            && grid.x(square.drawn.getMaxX()) > box.west()
            && grid.y(square.drawn.getMinY()) < box.north()
            && grid.y(square.drawn.getMaxY()) > box.south()) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same, for the point of a report. */
  public boolean covers(ReportSheet sheet, int phone, long first, long last) {
    return !squares.isEmpty()
        && covers(grid.cellAt(sheet.longitudeE7(phone), sheet.latitudeE7(phone)), first, last);
  }

  private boolean holds(Square square, long first, long last) {
    return square.fromSlot <= epochs.slot(last) && epochs.slot(first) < square.untilSlot;
  }
}
