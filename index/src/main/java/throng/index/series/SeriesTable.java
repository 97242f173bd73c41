package throng.index.series;

/** A {@link Series} for each key. */
public abstract class SeriesTable extends KeyedTable {
  SeriesTable(int[] keys) {
    super(keys);
  }

  public abstract Series.Reader reader(int entry);
}
