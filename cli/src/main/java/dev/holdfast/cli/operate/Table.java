package dev.holdfast.cli.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Columns for people. Numbers stand to the right, and all else to the left. */
final class Table {
  private final List<List<String>> rows = new ArrayList<>();
  private final boolean[] numeric;

  Table(String... headings) {
    rows.add(List.of(headings));
    numeric = new boolean[headings.length];
  }

  void row(Object... cells) {
    var row = new ArrayList<String>();
    for (Object cell : cells) {
      numeric[row.size()] |= cell instanceof Number;
      row.add(
          switch (cell) {
            case Double real -> String.format(Locale.ROOT, "%,.2f", real);
            case Number whole -> String.format(Locale.ROOT, "%,d", whole.longValue());
            // An exception's text comes from outside, and must not be able to command a terminal.
            default -> cell.toString().replaceAll("\\p{Cc}", " ");
          });
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    var format = new StringJoiner("  ");
    for (int column = 0; column < numeric.length; column++) {
      format.add((numeric[column] ? "%" : "%-") + width(column) + "s");
    }
    return rows.stream()
        .map(row -> format.toString().formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  private int width(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
  }
}
