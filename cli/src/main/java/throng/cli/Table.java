package throng.cli;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Text in aligned columns. No cell can break a line or steer the terminal. */
final class Table {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  Table(Object... firstRow) {
    widths = new int[firstRow.length];
    add(firstRow);
  }

  void add(Object... cells) {
    List<String> row =
        Arrays.stream(cells)
            .map(cell -> CharMatcher.javaIsoControl().replaceFrom(cell.toString(), ' '))
            .toList();
    Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    rows.add(row);
  }

  @Override
  public String toString() {
    return rows.stream().map(this::line).collect(Collectors.joining("\n"));
  }

  private String line(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      if (widths[column] > 0) {
        line.append(Strings.padEnd(row.get(column), widths[column] + 2, ' '));
      }
    }
    return line.toString().stripTrailing();
  }
}
