package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What the coordinator tells every node after each attempt at a cut.
 *
 * @param cutMillis the time of the newest cut, or -1 if none is known
 * @param ageMillis that of that cut, or with none that of the backup
 * @param problem why the attempt failed, or empty
 */
public record News(long session, long cutMillis, long ageMillis, String problem)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.fixed64(session).signed(cutMillis).number(ageMillis).text(problem);
  }

  static News decode(Decoder in) {
    return new News(in.fixed64(), in.signed(), in.number(), in.text());
  }
}
