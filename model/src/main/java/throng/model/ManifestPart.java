package throng.model;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A kind of fact that a manifest may state about its epoch. To add one, declare it here with a tag
 * that was never used, and list it in {@link #ALL}. Its values must be immutable, with {@code
 * equals}. Storage sees them, so a number of phones must be held back like any count.
 */
public record ManifestPart<T>(
    int tag, String name, Class<T> type, BiConsumer<T, Output> writer, Function<Input, T> reader) {
  /** The catalog that the epoch was made under. */
  public static final ManifestPart<CatalogStamp> CATALOG =
      new ManifestPart<>(1, "catalog", CatalogStamp.class, CatalogStamp::write, CatalogStamp::read);

  /** The version of the estimator that answers for the epoch. */
  public static final ManifestPart<Integer> ESTIMATOR =
      new ManifestPart<>(
          2, "estimator", Integer.class, (version, out) -> out.unsigned(version), Input::count);

  /** Where the epoch's count is whole. A gap has none. */
  public static final ManifestPart<Completeness> COMPLETENESS =
      completeness(3, "completeness", false, false);

  /** In place of that, from cluster version 7, if its areas are {@link Completeness#bounded}. */
  public static final ManifestPart<Completeness> BOUNDED_COMPLETENESS =
      completeness(14, "bounded completeness", true, false);

  /** In place of that, from cluster version 8, if it {@link Completeness#hasDoubts}. */
  public static final ManifestPart<Completeness> DOUBTED_COMPLETENESS =
      completeness(16, "doubted completeness", true, true);

  /** The phones with no position or no velocity, unless both are too few. */
  public static final ManifestPart<VaguePhones> VAGUE_PHONES =
      new ManifestPart<>(
          4, "vague phones", VaguePhones.class, VaguePhones::write, VaguePhones::read);

  /** Where those with no velocity are crowded, if anywhere. */
  public static final ManifestPart<NoVelocityPatches> NO_VELOCITY_PATCHES =
      new ManifestPart<>(
          8,
          "patches with no velocity",
          NoVelocityPatches.class,
          NoVelocityPatches::write,
          NoVelocityPatches::read);

  /**
   * The phones in the tiles that hold no object, held back like {@link VaguePhones}. It is there if
   * any ground is excluded, since the rest object then holds phones of no tile, and can't tell.
   */
  public static final ManifestPart<Integer> IN_BLANK_TILES =
      new ManifestPart<>(
          5, "in blank tiles", Integer.class, (phones, out) -> out.unsigned(phones), Input::count);

  /** How old and how coarse the positions were, if enough were either. */
  public static final ManifestPart<PositionDoubt> POSITION_DOUBT =
      new ManifestPart<>(
          12, "position doubt", PositionDoubt.class, PositionDoubt::write, PositionDoubt::read);

  /**
   * From cluster version 6, the epochs that the clock has skipped and expiry has yet to make up. It
   * is there only if the expiry mark can't show them, since the history is shorter than the
   * retention.
   */
  public static final ManifestPart<Integer> EXPIRY_LAG =
      new ManifestPart<>(
          13, "expiry lag", Integer.class, (epochs, out) -> out.unsigned(epochs), Input::count);

  /** From cluster version 7, once any hour of flows has been decided. */
  public static final ManifestPart<FlowProgress> FLOWS =
      new ManifestPart<>(15, "flows", FlowProgress.class, FlowProgress::write, FlowProgress::read);

  private static final List<ManifestPart<?>> ALL =
      List.of(
          CATALOG,
          EXPIRY_LAG,
          FLOWS,
          ESTIMATOR,
          COMPLETENESS,
          BOUNDED_COMPLETENESS,
          DOUBTED_COMPLETENESS,
          VAGUE_PHONES,
          IN_BLANK_TILES,
          NO_VELOCITY_PATCHES,
          POSITION_DOUBT);

  /** Every tag is below this. */
  static final int TAG_LIMIT = 1 + ALL.stream().mapToInt(ManifestPart::tag).max().orElseThrow();

  private static final Map<Integer, ManifestPart<?>> BY_TAG =
      Maps.uniqueIndex(ALL, ManifestPart::tag);

  private static ManifestPart<Completeness> completeness(
      int tag, String name, boolean bounded, boolean doubts) {
    return new ManifestPart<>(
        tag,
        name,
        Completeness.class,
        (stated, out) -> stated.write(out, doubts),
        in -> Completeness.read(in, bounded, doubts));
  }

  /** A part that is unknown may change what the epoch means, so it is never skipped. */
  static ManifestPart<?> tagged(int tag) {
    ManifestPart<?> part = BY_TAG.get(tag);
    if (part == null) {
      throw FormatException.unknownPart("manifest", tag);
    }
    return part;
  }

  @Override
  public String toString() {
    return name;
  }
}
