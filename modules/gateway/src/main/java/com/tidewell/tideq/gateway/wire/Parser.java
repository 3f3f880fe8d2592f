package com.tidewell.tideq.gateway.wire;

/**
 * Parses one loop's requests, in place: a body is overwritten, so its signature must have been
 * checked already. The parameters last until the next request, unless they are {@linkplain
 * Params#keep kept}.
 */
public final class Parser {
  private final Tape tape = new Tape();
  private final JsonReader json = new JsonReader(tape);
  private final QueryReader form = new QueryReader(tape);
  private final Params root = new Params(tape, Tape.ROOT);

  public Params readJson(Slice body) {
    json.read(body);
    return root;
  }

  public Params readQuery(Slice query, Slice body) {
    form.read(query, body);
    return root;
  }
}
