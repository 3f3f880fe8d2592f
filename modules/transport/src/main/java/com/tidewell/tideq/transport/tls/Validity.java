package com.tidewell.tideq.transport.tls;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** From when and until when a certificate holds. */
public record Validity(Instant start, Instant end) {
  /** As in the alert. */
  private static final Duration NOTICE = Duration.ofDays(14);

  private static final int NOTICE_DIVISOR = 4;

  /** Of the one that ends first, since a chain is no better than that. */
  static Validity ofFirstToEnd(List<X509Certificate> certificates) {
    var first = Collections.min(certificates, Comparator.comparing(X509Certificate::getNotAfter));
    return new Validity(first.getNotBefore().toInstant(), first.getNotAfter().toInstant());
  }

  public Duration lifetime() {
    return Duration.between(start, end);
  }

  /** Negative once it has ended. */
  public Duration leftAt(Instant now) {
    return Duration.between(now, end);
  }

  /**
   * Renewal tools wait until a third is left, so one that lasts only days is not always overdue.
   */
  public boolean isOverdueAt(Instant now) {
    var left = leftAt(now);
    return left.compareTo(NOTICE) < 0 && left.compareTo(lifetime().dividedBy(NOTICE_DIVISOR)) < 0;
  }
}
