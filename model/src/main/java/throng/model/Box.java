package throng.model;

/** A box in the units of a {@link Grid}. It holds its west and south edges, not the other two. */
public record Box(int west, int south, int east, int north) {
  public static Box read(Input in) {
    int max = Integer.MAX_VALUE;
    return new Box(in.upTo(max), in.upTo(max), in.upTo(max), in.upTo(max));
  }

  public void write(Output out) {
    out.unsigned(west).unsigned(south).unsigned(east).unsigned(north);
  }

  /** Whether it has no width or no height. */
  public boolean isEmpty() {
    return west >= east || south >= north;
  }

  /** The smallest box that holds this one and {@code other}. */
  public Box union(Box other) {
    return new Box(
        Math.min(west, other.west),
        Math.min(south, other.south),
        Math.max(east, other.east),
        Math.max(north, other.north));
  }
}
