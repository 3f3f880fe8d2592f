package com.tidewell.tideq.bench;

/** This generator's place among {@code count} that share a workload. The first is number 1. */
public record Part(int number, int count) {
  public static final Part WHOLE = new Part(1, 1);

  public Part {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException("a part is one of 1/N to N/N");
    }
  }

  static Part parse(String text) {
    if (!text.matches("\\d{1,4}/\\d{1,4}")) {
      throw new IllegalArgumentException("expected a part such as 2/3");
    }
    int slash = text.indexOf('/');
    return new Part(
        Integer.parseInt(text, 0, slash, 10), Integer.parseInt(text.substring(slash + 1)));
  }
}
