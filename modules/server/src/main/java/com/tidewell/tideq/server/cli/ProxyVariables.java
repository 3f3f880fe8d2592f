package com.tidewell.tideq.server.cli;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.client.HttpProxy;
import com.tidewell.tideq.server.UserException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads HTTPS_PROXY, HTTP_PROXY and NO_PROXY. As for the AWS CLI, lower case comes first. */
final class ProxyVariables {
  private ProxyVariables() {}

  /** Null if the endpoint is to be called directly. */
  static @Nullable HttpProxy proxyFor(URI endpoint, Map<String, String> environment) {
    String name = Ascii.toUpperCase(endpoint.getScheme()) + "_PROXY";
    String url = valueOf(name, environment);
    boolean isExempt =
        Splitter.on(CharMatcher.anyOf(", "))
            .omitEmptyStrings()
            .splitToStream(Ascii.toLowerCase(valueOf("NO_PROXY", environment)))
            .anyMatch(entry -> covers(entry, endpoint));
    return url.isEmpty() || isExempt ? null : parse(name, url);
  }

  private static String valueOf(String name, Map<String, String> environment) {
    return environment
        .getOrDefault(Ascii.toLowerCase(name), environment.getOrDefault(name, ""))
        .strip();
  }

  /** An entry is a star, or a host with all its subdomains, on every port or on one. */
  private static boolean covers(String entry, URI endpoint) {
    int port = Endpoints.portOf(endpoint);
    var own = HostAndPort.fromParts(Ascii.toLowerCase(endpoint.getHost()), port);
    String suffix = "." + CharMatcher.anyOf("*.").trimLeadingFrom(entry);
    return entry.equals("*")
        || ("." + own.getHost()).endsWith(suffix)
        || ("." + own).endsWith(suffix);
  }

  /** No message quotes the URL, which may hold a password. */
  private static HttpProxy parse(String name, String text) {
    try {
      var url = new URI(text.contains("://") ? text : "http://" + text);
      if (Ascii.equalsIgnoreCase(Strings.nullToEmpty(url.getScheme()), "http")
          && url.getHost() != null
          && url.getPort() <= Character.MAX_VALUE) {
        var login = Splitter.on(':').limit(2).splitToList(Strings.nullToEmpty(url.getUserInfo()));
        return new HttpProxy(
            url.getHost(),
            url.getPort() < 0 ? 80 : url.getPort(),
            login.getFirst(),
            login.size() > 1 ? login.getLast() : "");
      }
    } catch (URISyntaxException _) {
      // Refused below, in our own words.
    }
    throw new UserException(
        name
            + " must look like http://proxy.example.com:3128, or http://USER:PASSWORD@proxy.example.com:3128 with any signs percent-encoded. A proxy by https or SOCKS cannot be used.");
  }
}
