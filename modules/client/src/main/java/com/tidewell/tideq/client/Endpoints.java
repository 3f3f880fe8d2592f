package com.tidewell.tideq.client;

import java.net.URI;
import java.net.URISyntaxException;

/** Judges the endpoints that people give. */
public final class Endpoints {
  private static final int HIGHEST_PORT = 65_535;

  /** An endpoint cannot be dialled. The message is fit to show to a person. */
  public static final class InvalidException extends IllegalArgumentException {
    private InvalidException(Object endpoint, String problem) {
      super("the endpoint " + endpoint + " " + problem + ".");
    }
  }

  private Endpoints() {}

  public static URI parse(String endpoint) {
    try {
      return new URI(endpoint);
    } catch (URISyntaxException e) {
      throw new InvalidException(endpoint, "is not a URL: " + e.getReason());
    }
  }

  /** However each is spelt: with a final slash, its scheme's own port, or capitals in its host. */
  public static boolean areSame(URI one, URI other) {
    return portOf(one) == portOf(other)
        && one.getScheme().equals(other.getScheme())
        && one.getHost().equalsIgnoreCase(other.getHost());
  }

  /** The port to dial, if the endpoint can be dialled. */
  public static int portOf(URI endpoint) {
    boolean isHttps = "https".equals(endpoint.getScheme());
    if (!isHttps && !"http".equals(endpoint.getScheme()))
      throw new InvalidException(endpoint, "must begin with https:// or http://");
    if (endpoint.getHost() == null)
      throw new InvalidException(
          endpoint, "needs an IP address, or a host name of letters, digits, hyphens and dots");
    int port = endpoint.getPort();
    if (port > HIGHEST_PORT)
      throw new InvalidException(endpoint, "has a port above " + HIGHEST_PORT);
    return port >= 0 ? port : isHttps ? 443 : 80;
  }
}
