package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.simkit.SimDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * A cluster on migrated disks with forms that this build no longer writes. {@code MakeOldDisks}
 * lies beside the files, and has each one's history.
 *
 * @param notes what that history's clients knew
 */
public record OldDisks(TestCluster cluster, Map<String, String> notes) {
  public static OldDisks start(String name) {
    var path = Path.of("src/test/old-disks", name + ".gz");
    try (var file = new GZIPInputStream(Files.newInputStream(path))) {
      var in = new Decoder(Bytes.wrap(file.readAllBytes()));
      long stoppedMillis = in.number();
      int shards = in.smallNumber();
      var notes = new HashMap<String, String>();
      for (long left = in.number(); left > 0; left--) notes.put(in.text(), in.text());
      var disks = in.list(SimDisk.Image::decode);
      return new OldDisks(new TestCluster(71, shards, stoppedMillis, disks), notes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long number(String note) {
    return Long.parseLong(notes.get(note));
  }
}
