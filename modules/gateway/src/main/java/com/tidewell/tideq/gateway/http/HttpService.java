package com.tidewell.tideq.gateway.http;

/** What answers the requests of one loop. */
public interface HttpService {
  /** Why a request is refused before it has been read in full. */
  enum Trouble {
    MALFORMED,
    TOO_LARGE,
    TOO_SLOW,
    OVERLOADED
  }

  /** Must lead to one {@link HttpCall#respond}, even if the call is abandoned. */
  void serve(HttpCall call);

  Response refusal(RequestHead headers, Trouble trouble);
}
