package com.tidewell.tideq.bench;

/**
 * Broken promises. Each should be zero.
 *
 * @param lost acknowledged, and then never delivered or not counted
 * @param duplicated deleted twice, or handed to a second worker before its timeout
 * @param changed delivered with another body, or from another queue, or never sent
 * @param leftOver held by the server at the end, beyond what it should hold
 */
record Checks(long lost, long duplicated, long changed, long leftOver) {
  boolean passed() {
    return lost == 0 && duplicated == 0 && changed == 0 && leftOver == 0;
  }

  String line() {
    return "%s: %,d lost, %,d duplicated, %,d changed, %,d left over"
        .formatted(passed() ? "passed" : "FAILED", lost, duplicated, changed, leftOver);
  }
}
