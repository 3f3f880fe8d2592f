package com.tidewell.tideq.server.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Rows of text in aligned columns. */
final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  Table(Object... firstRow) {
    row(firstRow);
  }

  /** An array as one cell. */
  static String joined(JsonNode array) {
    return array.isEmpty()
        ? "-"
        : array.valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
  }

  @CanIgnoreReturnValue
  Table row(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).map(Terminal::safeLine).toList());
    return this;
  }

  @Override
  public String toString() {
    var format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .mapToObj(width -> "%-" + (width + 2) + "s")
            .collect(Collectors.joining());
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
