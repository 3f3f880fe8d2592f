package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.cluster.catalog.CatalogImage;
import com.tidewell.tideq.cluster.catalog.LaterAccess;
import com.tidewell.tideq.cluster.placement.Groups;
import java.io.IOException;
import java.util.List;

/** A cut that is to be restored, with its catalog at hand. */
public record Cut(Archive archive, Manifest manifest, CatalogImage catalog) {
  /** It blocks. */
  public static Cut read(Archive archive, long timeMillis) throws IOException {
    var manifest = archive.cut(timeMillis);
    var pages = LoadedPages.of(archive, manifest.parts().get(Groups.CATALOG), _ -> true);
    return new Cut(archive, manifest, new CatalogImage(pages.rows));
  }

  /** It blocks. The cuts come in their order. See {@link LaterAccess}. */
  public Cut withAccessOf(List<Shelf.Entry> later) throws IOException {
    if (later.isEmpty()) return this;
    var access = new LaterAccess(catalog);
    for (var each : later) access.add(read(each.archive(), each.timeMillis()).catalog);
    return new Cut(archive, manifest, catalog.with(access));
  }

  /** Those of the groups that the node was a member of. */
  public List<Part> partsOn(int node) {
    return manifest.parts().stream()
        .filter(part -> part.point().membership().seats().containsKey(node))
        .toList();
  }

  /** What a restore of that node reads, beside the catalog. */
  public long bytesFor(int node) {
    return partsOn(node).stream()
        .filter(part -> part.group() != Groups.CATALOG)
        .mapToLong(part -> Run.bytesOf(part.runs()))
        .sum();
  }
}
