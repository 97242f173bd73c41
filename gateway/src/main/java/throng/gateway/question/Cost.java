package throng.gateway.question;

/**
 * What work is charged to a key, in units of one small count. But for a shape's crossings it is
 * known before the work starts, and follows what the indexes do: an area's outline times the epochs
 * that are read.
 */
public final class Cost {
  /** An answer that the gateway has already worked out. */
  public static final double REPEAT = 1;

  /**
   * A place's share of the work that is done once for all of an epoch's places, or of their list.
   */
  public static final double SWEPT = 0.05;

  private static final double SEARCHED_PER_UNIT = 500;
  private static final double CELL_READS_PER_UNIT = 10_000;
  private static final double EPOCHS_PER_UNIT = 500;
  private static final double POINTS_PER_UNIT = 200;
  private static final double SWEPT_VERTICES_PER_UNIT = 8;
  private static final double STILL_VERTICES_PER_UNIT = 100;
  private static final double READ_VERTICES_PER_UNIT = 25;
  private static final double BODY_BYTES_PER_UNIT = 512;
  private static final double GRID_CELLS_PER_UNIT = 100;
  private static final double MEANS_PER_UNIT = 10;
  private static final double CELL_EPOCHS_PER_UNIT = 1000;

  /** A predicted epoch is read once for each motion class, though most of them quickly. */
  private static final int READS_PER_PREDICTED_EPOCH = 16;

  /** Working out how an outline cuts the quadtree is like reading it this many times. */
  private static final int COVER_READS = 50;

  /** Fetching and indexing one partition of an epoch. */
  private static final double PARTITION = 1.25;

  private static final double SEGMENTS_PER_UNIT = 5;
  private static final double LEARNED_HOURS_PER_UNIT = 100;

  /**
   * A predicted heat map reads the newest epoch twice, four more of today, and two of each of 3
   * days.
   */
  private static final int EPOCHS_OF_A_FORECAST = 12;

  /** A heat map pays for a whole city at least. */
  private static final int MIN_PARTITIONS = 16;

  private static final double FLOW_SLOTS_PER_UNIT = 60;
  private static final double FLOW_BLOCKS_PER_UNIT = 50;
  private static final double FLOW_ROWS_PER_UNIT = 2000;
  private static final double MEASURES_PER_UNIT = 200;
  private static final double OUTLINE_BYTES_PER_UNIT = 50_000;

  private Cost() {}

  /** Looking through some places, and writing some of them. */
  public static double ofList(int searched, int written) {
    return Math.floor(searched / SEARCHED_PER_UNIT + SWEPT * written);
  }

  /** Reading a body, and checking the shape in it. */
  public static double ofBody(int bytes) {
    return bytes / BODY_BYTES_PER_UNIT;
  }

  /** What reading a body costs beyond {@link #ofBody}, if its shape has more vertices than text. */
  public static double ofShape(int bodyBytes, int vertices) {
    return Math.max(0, Math.floor(vertices / READ_VERTICES_PER_UNIT - ofBody(bodyBytes)));
  }

  public static double ofCount(QuestionPlan plan) {
    Window window = plan.window();
    long ahead = (window.end() - window.split()) * READS_PER_PREDICTED_EPOCH;
    double cellReads = (double) plan.area().outlineCells() * ahead;
    for (QuestionPlan.Part part : plan.parts()) {
      long stored = Math.min(part.end(), window.split()) - part.first();
      cellReads += (double) part.area().outlineCells() * (COVER_READS + stored);
    }
    return 1
        + cellReads / CELL_READS_PER_UNIT
        + (window.closed()
            ? Math.floor(plan.area().vertices() / STILL_VERTICES_PER_UNIT)
            : plan.area().vertices() / SWEPT_VERTICES_PER_UNIT)
        + window.length() / EPOCHS_PER_UNIT
        + plan.points() / POINTS_PER_UNIT
        + plan.predictedPoints().stream().mapToDouble(Cost::ofCount).sum();
  }

  /** Reading some epochs of each of so many hours, for a forecast to learn from. */
  public static double ofLessons(long hours, int epochs, int partitions, int outlineCells) {
    return hours
        * (partitions / SEGMENTS_PER_UNIT + (double) epochs * outlineCells / CELL_READS_PER_UNIT);
  }

  /** Fitting a forecast to so many hours that the gateway has read. */
  public static double ofLearning(int hours, int outlineCells) {
    return hours * (1 / LEARNED_HOURS_PER_UNIT + outlineCells / CELL_READS_PER_UNIT);
  }

  /** Summing a heat map's stored epochs by tile. */
  public static double ofMeans(int cells, long epochs, int steps) {
    return PARTITION * MIN_PARTITIONS
        + cells * (steps / MEANS_PER_UNIT + epochs / CELL_EPOCHS_PER_UNIT);
  }

  /** Reading the manifests of so many slots of flows, and so many blocks. */
  public static double ofFlows(long slots, int blocks) {
    return 1 + slots / FLOW_SLOTS_PER_UNIT + blocks / FLOW_BLOCKS_PER_UNIT;
  }

  /** What only those blocks can tell: their rows, the ends' coverage, and the answer's rows. */
  public static double ofFlowRows(long read, long measures, int written) {
    return read / FLOW_ROWS_PER_UNIT + measures / MEASURES_PER_UNIT + written / POINTS_PER_UNIT;
  }

  public static double ofOutlines(int heapBytes) {
    return 1 + heapBytes / OUTLINE_BYTES_PER_UNIT;
  }

  public static double ofGrid(int partitions, long cells, boolean regions, boolean predicted) {
    return PARTITION * Math.max(MIN_PARTITIONS, partitions) * (predicted ? EPOCHS_OF_A_FORECAST : 1)
        + (cells + (regions ? Limits.MAX_GRID_REGIONS : 0)) / GRID_CELLS_PER_UNIT;
  }
}
