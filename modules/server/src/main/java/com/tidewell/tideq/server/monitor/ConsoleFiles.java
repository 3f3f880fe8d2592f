package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The console's static files. They hold no data: the page signs ordinary API calls with the key
 * that its user types in.
 */
final class ConsoleFiles {
  private static final String ROOT = "/console";
  private static final Pattern FILE = Pattern.compile(ROOT + "/[a-z]+\\.(html|js|css|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  /** With no trusted types allowed, the browser refuses to parse any string as markup or script. */
  private static final String HEADERS =
      "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'\r\n"
          + "X-Content-Type-Options: nosniff\r\nCache-Control: no-cache\r\n";

  private final Map<String, Response> loaded = new ConcurrentHashMap<>();

  static boolean covers(String path) {
    return path.equals(ROOT) || path.startsWith(ROOT + "/");
  }

  static Response redirect(String path) {
    return Response.of(
        302, "Location: " + (path.equals("/") ? ROOT : ROOT + "/icon.svg") + "\r\n", Bytes.EMPTY);
  }

  Response get(String path) {
    String file = path.length() <= ROOT.length() + 1 ? ROOT + "/index.html" : path;
    var found = loaded.computeIfAbsent(file, ConsoleFiles::load);
    return found != null ? found : Response.plain(404, "The console is at /console.\n");
  }

  private static @Nullable Response load(String path) {
    var file = FILE.matcher(path);
    if (!file.matches()) return null;
    try (var in = ConsoleFiles.class.getResourceAsStream(path)) {
      if (in == null) return null;
      byte[] bytes = in.readAllBytes();
      String type = "Content-Type: " + TYPES.get(file.group(1)) + "; charset=utf-8\r\n";
      return Response.of(200, type + HEADERS, Bytes.wrap(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
