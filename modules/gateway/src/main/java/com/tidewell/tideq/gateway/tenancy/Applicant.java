package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.gateway.http.ConnectionCount;

/**
 * A request with a good signature, whose body has not been parsed. It is either admitted or
 * refused.
 */
public interface Applicant {
  int bodyBytes();

  /** Whether it is a delete or a change of visibility. It may have to parse the body to tell. */
  boolean usesReceipts();

  /**
   * Counts its connection among a tenant's, or closes it after the answer if there are too many.
   */
  void countConnection(ConnectionCount open, int max);

  /** Must lead to {@link Permit#end}. */
  void admit(Permit permit);

  /** Gives the call's memory back, and returns the task that sends its refusal. */
  Runnable prepareRefusal(Throwable reason);
}
