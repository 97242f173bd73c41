package throng.gateway.question;

import throng.net.MemoryBudget.Reservation;

/** About how many bytes of the heap a question holds. Like its {@link Cost}, it is known first. */
public final class Footprint {
  /** A question that waits for its turn, without its shape, which is charged once it is known. */
  public static final int OF_ANY_REQUEST = 24 << 10;

  /** An item that is under way, with its place in each list and a share of a swept answer. */
  private static final int BYTES_PER_ITEM = 500;

  private static final int BYTES_PER_ANSWER = 700;

  /** A point of a series as sums, as an object and as text. */
  private static final int BYTES_PER_POINT = 600;

  private static final int BYTES_PER_POINT_WITH_PEOPLE = 2000;

  private static final int BYTES_PER_CELL_OF_A_STEP = 500;

  /** The sums of a long window are read a page at a time, which bounds them. */
  public static final long PAGE_EPOCHS = 65_536;

  public static final int PAGES_AT_ONCE = 3;

  private static final int BYTES_PER_EPOCH = 150;

  /** A place's columns are all held until its visitors are counted. */
  private static final int BYTES_PER_EPOCH_OF_PLACE = 14;

  /** Other work, for each unit of its cost: a body's tree, or a heat map's cells. */
  private static final int BYTES_PER_UNIT = 64 << 10;

  private static final int MAX_OTHER_BYTES = 24 << 20;

  /** In degrees, projected, in the outline and encoded. */
  private static final int BYTES_PER_VERTEX = 400;

  private static final int BYTES_PER_HEAD = 8 << 10;
  private static final int BYTES_PER_KEPT_BYTE = 8;

  private static final int BYTES_PER_FLOW_ROW = 1000;
  private static final int BYTES_PER_FLOW_SLOT = 200;

  private Footprint() {}

  /** A shape that has been read, and not yet used. */
  public static long ofShape(int vertices) {
    return (long) BYTES_PER_VERTEX * vertices;
  }

  public static int ofAreas(QuestionPlan plan) {
    long bytes = 0;
    for (QuestionPlan.Part part : plan.parts()) {
      bytes += part.area().heapBytes();
    }
    return (int) Math.min(Integer.MAX_VALUE / 2, bytes);
  }

  public static long ofCount(QuestionPlan plan) {
    return ofAreas(plan)
        + (plan.series().people() ? BYTES_PER_POINT_WITH_PEOPLE : BYTES_PER_POINT) * plan.points()
        + BYTES_PER_EPOCH * Math.min(PAGES_AT_ONCE * PAGE_EPOCHS, plan.window().length())
        + (plan.parts().get(0).place() == null
            ? 0
            : BYTES_PER_EPOCH_OF_PLACE * plan.window().length());
  }

  /** The cells of a period's heat map, until all have been counted and written. */
  public static long ofMeans(int cells) {
    return (long) BYTES_PER_POINT * cells;
  }

  /** The cells of all of a heat map's steps, as numbers and as text. */
  public static long ofSteps(int cells) {
    return (long) BYTES_PER_CELL_OF_A_STEP * cells;
  }

  /** So many rows of flows, as sums and as text, and what the manifests say of so many slots. */
  public static long ofFlows(long slots, long rows) {
    return BYTES_PER_FLOW_SLOT * slots + BYTES_PER_FLOW_ROW * rows;
  }

  /** A request that keeps its head, and its body both as it came and as a tree. */
  public static long ofKept(byte[] body) {
    return BYTES_PER_HEAD + (long) BYTES_PER_KEPT_BYTE * body.length;
  }

  /**
   * So many places or areas, from when they are listed until all are written, without their texts.
   *
   * @param withAnswers whether each has an answer of its own, which is kept until then
   */
  public static long ofItems(int items, boolean withAnswers) {
    return (long) items * (BYTES_PER_ITEM + (withAnswers ? BYTES_PER_ANSWER : 0));
  }

  /** Holds so many bytes of a key's share from now on, or throws a {@link Problem}. */
  public static void reserve(Reservation memory, long bytes) {
    if (!memory.resize(bytes)) {
      throw tooMuch();
    }
  }

  public static Problem tooMuch() {
    return Problem.overLimit(
        "this key's requests fill its share of the gateway's memory; ask for less at a time", 1);
  }

  public static long ofOther(double cost) {
    return Math.min(MAX_OTHER_BYTES, (long) (cost * BYTES_PER_UNIT));
  }
}
