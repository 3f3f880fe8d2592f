package com.tidewell.tideq.gateway.wire;

/**
 * Parses one loop's requests. Each is copied into the same array, which so stays in the processor's
 * cache, and decoded there. The parameters last until the next request, unless they are {@linkplain
 * #keep kept}.
 */
public final class Parser {
  /** A larger request gets an array made to measure. */
  private static final int USUAL_BYTES = 64 << 10;

  /** For the 500 queries of CloudWatch's GetMetricData, as a form has them too. */
  private static final int METRIC_VALUES = 9_000;

  private static final int METRIC_DEPTH = 9;

  private final byte[] usual = new byte[USUAL_BYTES];
  private final Tape tape = new Tape();
  private final JsonReader json = new JsonReader(tape);
  private final QueryReader form = new QueryReader(tape);
  private final Params root = new Params(tape, Tape.ROOT);
  private final Slice queryCopy = new Slice();
  private final Slice bodyCopy = new Slice();

  /** Sets the limits for the next requests. */
  public void expect(boolean isLarge) {
    tape.mostValues = isLarge ? METRIC_VALUES : Params.MAX_VALUES;
    tape.mostDepth = isLarge ? METRIC_DEPTH : Params.MAX_DEPTH;
  }

  public Params readCbor(Slice body) {
    return readJson(Cbor.toJson(body));
  }

  public Params readJson(Slice body) {
    tape.original().set(body.array(), body.start(), body.length());
    json.read(copy(body, 0));
    return root;
  }

  public Params readQuery(Slice query, Slice body) {
    copy(query, body);
    form.read(queryCopy, bodyCopy);
    return root;
  }

  public Params readSnsQuery(Slice query, Slice body) {
    copy(query, body);
    form.readWrapped(queryCopy, bodyCopy);
    return root;
  }

  private void copy(Slice query, Slice body) {
    byte[] room = copy(body, query.length() + 1).array();
    System.arraycopy(query.array(), query.start(), room, 0, query.length());
    queryCopy.set(room, 0, query.length());
  }

  /** The last request's parameters, in a copy that lasts. */
  public Params keep() {
    return new Params(tape.copy(bodyCopy.end()), Tape.ROOT);
  }

  /** Lets go of the last request, if that was large. */
  public void finish() {
    if (bodyCopy.end() <= USUAL_BYTES) return;
    queryCopy.clear();
    bodyCopy.clear();
    tape.reset(usual);
    tape.original().clear();
  }

  private Slice copy(Slice body, int to) {
    int length = to + body.length();
    byte[] room = length <= USUAL_BYTES ? usual : new byte[length];
    System.arraycopy(body.array(), body.start(), room, to, body.length());
    return bodyCopy.set(room, to, body.length());
  }
}
