package com.tidewell.tideq.bench;

/**
 * One run, as its workers see it. Rates and limits are for one worker.
 *
 * @param mode {@code RUN}, {@code FILL} or {@code DRAIN}
 * @param startNanos the zero of the times in message labels
 * @param maxSends the number of sends after which all workers stop
 * @param sendsPerSecond 0 for a closed loop
 * @param sendsAtOnce a third of the connections, as a message takes three calls
 * @param receivesAtOnce the rest, each of which also carries its delete; or the standing polls
 */
record Plan(
    Options.Mode mode,
    long startNanos,
    long maxSends,
    double sendsPerSecond,
    int sendsAtOnce,
    int receivesAtOnce) {
  static Plan of(Options options, Options.Mode mode, Traffic traffic) {
    int window = options.shareOfWindow(options.window());
    int third = options.connections / 3 / options.threads;
    int polls =
        Math.ceilDiv(Math.ceilDiv(options.standingPolls, options.part.count()), options.threads);
    int receives =
        polls > 0 ? Math.max(polls, Math.ceilDiv(traffic.queues(), options.threads)) : 2 * third;
    return new Plan(
        mode,
        System.nanoTime(),
        mode == Options.Mode.RUN
            ? Long.MAX_VALUE
            : Math.round(options.messages * traffic.share() / options.batch),
        options.rate * traffic.share() / options.batch / options.threads,
        third,
        mode == Options.Mode.DRAIN ? Math.min(receives, window / options.batch) : receives);
  }

  boolean isOpenLoop() {
    return sendsPerSecond > 0;
  }
}
