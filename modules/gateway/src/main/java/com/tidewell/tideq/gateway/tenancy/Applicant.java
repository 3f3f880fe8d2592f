package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.gateway.http.ConnectionCount;
import com.tidewell.tideq.gateway.wire.SqsException;

/**
 * A request with a good signature, whose body has not been parsed. It is either admitted or
 * refused.
 */
public interface Applicant {
  int bodyBytes();

  /**
   * Counts its connection among a tenant's, or closes it after the answer if there are too many.
   */
  void countConnection(ConnectionCount open, int max);

  /** Must lead to {@link Permit#end}. */
  void admit(Permit permit);

  /** It is going to be refused, so its memory can go. */
  void discardBody();

  void refuse(SqsException reason);
}
