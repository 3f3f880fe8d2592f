package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.archive.Trail;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a restore has decided, once the old site is dealt with. It lies in the new site's directory,
 * so that a second run fills that in the same way, and seals nothing more.
 *
 * @param manner the options that a second run must repeat
 * @param hosts the new addresses
 * @param later the cuts that have a say on access, each as its chain and time
 */
record RestoreNote(String time, String manner, String hosts, List<String> later) {
  private static final String NAME = "restored-from";

  static RestoreNote of(Shelf.Entry cut, String manner, Hosts hosts, List<Shelf.Entry> later) {
    return new RestoreNote(
        BackupSource.timeOf(cut.timeMillis()),
        manner,
        textOf(hosts),
        later.stream().map(each -> each.archive().chain() + " " + each.timeMillis()).toList());
  }

  static String textOf(Hosts hosts) {
    return hosts.nodes().stream()
        .map(host -> host.address(host.clientPort()) + " " + host.linkPort())
        .collect(Collectors.joining(", "));
  }

  static @Nullable RestoreNote in(Path dir) throws IOException {
    if (!Files.exists(dir.resolve(NAME))) return null;
    var lines = Files.readAllLines(dir.resolve(NAME));
    UserException.require(
        lines.size() >= 3 && !lines.get(1).startsWith("with"),
        dir + " was begun by an earlier release. Finish it with that, or choose another --dir.");
    return new RestoreNote(
        lines.getFirst(), lines.get(1), lines.get(2), lines.subList(3, lines.size()));
  }

  void write(Path dir) throws IOException {
    var lines = new ArrayList<>(List.of(time, manner, hosts));
    lines.addAll(later);
    PrivateFiles.create(dir.resolve(NAME), String.join("\n", lines) + "\n");
  }

  List<Shelf.Entry> laterIn(Trail trail) throws IOException {
    var cuts = new ArrayList<Shelf.Entry>();
    for (var line : later) {
      int space = line.indexOf(' ');
      cuts.add(
          new Shelf.Entry(
              trail.chain(line.substring(0, space)), Long.parseLong(line.substring(space + 1))));
    }
    return cuts;
  }
}
