package com.tidewell.tideq.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.transport.tls.PeerTls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Who may be at the other end of a link. Every peer proves that it knows the cluster's secret.
 * Unless the link stays on loopback, it is also encrypted, and the peer's certificate must name its
 * ID.
 */
public final class LinkSecurity {
  /** The two ends of a link. A proof made at one is worth nothing at the other. */
  enum End {
    DIALLER,
    LISTENER;

    End other() {
      return this == DIALLER ? LISTENER : DIALLER;
    }
  }

  static final int CHALLENGE_BYTES = 16;

  private static final int PROOF_BYTES = 32;

  /** How many of a challenge's first 64 bits are random. */
  private static final int NONCE_BITS = 16;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final HashFunction mac;
  private final @Nullable PeerTls tls;
  private final boolean tlsOnLoopback;

  private LinkSecurity(Bytes secret, @Nullable PeerTls tls, boolean tlsOnLoopback) {
    // A key of its own, since clients can get the secret applied to text that they choose.
    mac =
        Hashing.hmacSha256(
            Hashing.hmacSha256(secret.toArray()).hashString("peer links", UTF_8).asBytes());
    this.tls = tls;
    this.tlsOnLoopback = tlsOnLoopback;
  }

  /** For a node without certificates, which then has no links beyond loopback. */
  public static LinkSecurity loopbackOnly(Bytes secret) {
    return new LinkSecurity(secret, null, false);
  }

  public static LinkSecurity withTls(Bytes secret, PeerTls tls, boolean tlsOnLoopback) {
    return new LinkSecurity(secret, tls, tlsOnLoopback);
  }

  /** A name for this run of a node, which is not negative. */
  static long newProcess() {
    return RANDOM.nextLong() >>> NONCE_BITS;
  }

  /** The name of the process, and 80 random bits. */
  static Bytes newChallenge(long process) {
    return new Encoder(CHALLENGE_BYTES)
        .fixed64(process << NONCE_BITS | RANDOM.nextInt(1 << NONCE_BITS))
        .fixed64(RANDOM.nextLong())
        .toBytes();
  }

  static long processOf(Bytes challenge) {
    return new Decoder(challenge).fixed64() >>> NONCE_BITS;
  }

  boolean allows(SocketAddress peer) {
    return tls != null || isLoopback(peer);
  }

  /**
   * Puts TLS on a new channel, if it needs it. The peer must be one that {@link #allows} passes.
   */
  void protect(Channel channel, End end, SocketAddress peer) {
    if (isLoopback(peer) && !tlsOnLoopback) return;
    var certified = requireNonNull(tls);
    channel
        .pipeline()
        .addFirst(end == End.DIALLER ? certified.dialler(channel) : certified.listener(channel));
  }

  /** The frame with which this end answers the other's challenge. */
  Bytes sign(End end, Bytes challenge, Hello hello) {
    var content = hello.toBytes();
    return new Encoder(PROOF_BYTES + content.length())
        .raw(Bytes.wrap(proof(end, challenge, content)))
        .raw(content)
        .toBytes();
  }

  /** Opens what the given end has signed, and refuses it unless it is from whom it says. */
  Hello verify(Channel channel, End end, Bytes challenge, Bytes frame) {
    var in = new Decoder(frame);
    var proof = in.raw(PROOF_BYTES);
    var content = in.rest();
    if (!MessageDigest.isEqual(proof.toArray(), proof(end, challenge, content))) {
      throw new MalformedException("it does not know this cluster's secret");
    }
    var hello = Hello.decode(new Decoder(content));
    var encryption = channel.pipeline().get(SslHandler.class);
    if (encryption != null && !PeerTls.isFrom(encryption, hello.from())) {
      throw new MalformedException(
          "it claims to be node " + hello.from() + ", with another node's certificate");
    }
    return hello;
  }

  private byte[] proof(End end, Bytes challenge, Bytes content) {
    return mac.newHasher()
        .putBoolean(end == End.DIALLER)
        .putBytes(challenge.asBuffer())
        .putBytes(content.asBuffer())
        .hash()
        .asBytes();
  }

  static boolean isLoopback(@Nullable SocketAddress address) {
    return address instanceof InetSocketAddress socket
        && !socket.isUnresolved()
        && socket.getAddress().isLoopbackAddress();
  }
}
