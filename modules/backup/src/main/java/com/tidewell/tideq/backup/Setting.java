package com.tidewell.tideq.backup;

import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.io.IOException;
import java.util.List;

/**
 * What {@code backup start} has asked for. The catalog keeps it encrypted.
 *
 * @param site some addresses of the cluster, none of which a copy of it has
 * @param claimedMillis cuts up to this time need not be of the cluster's own past
 * @param keepMillis how old a cut may be, unless it is the newest
 */
public record Setting(
    Place place,
    String chain,
    List<String> site,
    long startedMillis,
    long claimedMillis,
    long everyMillis,
    long keepMillis) {
  private static final String NAME = "setting";

  public Bytes close(Envelope envelope) {
    var out = new Encoder(256).value(place).text(chain).list(site, Encoder::text);
    out.number(startedMillis).signed(claimedMillis).number(everyMillis).number(keepMillis);
    return Bytes.wrap(envelope.close(NAME, out.toBytes()));
  }

  public static Setting open(Envelope envelope, Bytes row) throws IOException {
    var in = new Decoder(envelope.open(NAME, row.toArray()));
    return new Setting(
        Place.decode(in),
        in.text(),
        in.list(Decoder::text),
        in.number(),
        in.signed(),
        in.number(),
        in.number());
  }
}
