package com.tidewell.tideq.gateway.actions.admin;

import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the pieces of a backup's page that is too long for one request, as the page of a topic from
 * 0.3.0 can be. They belong to the node, since a connection may change loops between two calls. The
 * page's seal shows whether one was missed.
 */
final class PagePieces {
  private static final long KEPT_MILLIS = 120_000;

  /** Opening a page, and logging and applying its entry, make about so many copies of it. */
  private static final int COPIES = 16;

  private static final Map<String, byte[]> BY_UPLOAD = new ConcurrentHashMap<>();

  private PagePieces() {}

  /** Returns the whole page if this piece ends it, and else null. */
  static @Nullable Bytes add(Loop loop, String upload, int pageBytes, int offset, Bytes piece) {
    if (pageBytes > Runtime.getRuntime().maxMemory() / COPIES)
      throw new RejectedException(
          "The backup has a topic of %d MB, which is too large for this node. Raise memoryMb on every node."
              .formatted(pageBytes >> 20));
    if (offset == 0) {
      BY_UPLOAD.put(upload, new byte[pageBytes]);
      loop.schedule(KEPT_MILLIS, () -> BY_UPLOAD.remove(upload));
    }
    byte[] page = BY_UPLOAD.get(upload);
    if (page == null || piece.length() > page.length - offset)
      throw new RejectedException("This node lacks the first pieces of that page. Restore again.");
    System.arraycopy(piece.array(), piece.offset(), page, offset, piece.length());
    if (offset + piece.length() < page.length) return null;
    BY_UPLOAD.remove(upload);
    return Bytes.wrap(page);
  }
}
