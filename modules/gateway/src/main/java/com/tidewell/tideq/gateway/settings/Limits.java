package com.tidewell.tideq.gateway.settings;

/** The limits of SQS that more than one action needs. */
public final class Limits {
  public static final int MAX_MESSAGE_BYTES = 1 << 20;
  public static final int MAX_BATCH_ENTRIES = 10;
  public static final int MAX_VISIBILITY_SECONDS = 43_200;
  public static final int MAX_DELAY_SECONDS = 900;
  public static final int MAX_WAIT_SECONDS = 20;
  public static final int MAX_PAGE_SIZE = 1_000;

  private Limits() {}
}
