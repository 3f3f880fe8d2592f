package com.tidewell.tideq.gateway.federation;

import com.google.common.base.CharMatcher;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.text.ParseException;

/** A token that has been read, but not yet verified. */
public final class IdentityToken {
  private static final int MOST_CHARACTERS = 20_000;

  /** How far an issuer's clock may be from the node's. */
  private static final long SKEW_MILLIS = 60_000;

  private final SignedJWT jwt;
  private final JWTClaimsSet claims;

  private IdentityToken(SignedJWT jwt) throws ParseException {
    this.jwt = jwt;
    claims = jwt.getJWTClaimsSet();
  }

  /** A token's file may end with a new line, which not every SDK removes. */
  public static IdentityToken parse(String text) {
    if (text.length() > MOST_CHARACTERS)
      throw invalid("It has over " + MOST_CHARACTERS + " characters.");
    try {
      return new IdentityToken(SignedJWT.parse(text.strip()));
    } catch (ParseException | RuntimeException _) {
      throw invalid("It is not a signed JSON Web Token.");
    }
  }

  /** Whether it says that it is of the role's issuer, subject and audience. */
  public boolean claims(Role role) {
    return role.issuer().equals(claims.getIssuer())
        && claims.getAudience().contains(role.audience())
        && role.admitsSubject(subject());
  }

  /** Empty unless it has one, in printable ASCII. */
  public String subject() {
    String subject = claims.getSubject();
    return subject != null && CharMatcher.inRange(' ', '~').matchesAllOf(subject) ? subject : "";
  }

  /**
   * Only the key's ID, use and algorithm must suit. A key need not have the header's thumbprint.
   */
  boolean isSignedBy(JWK key) {
    var header = jwt.getHeader();
    if ((header.getKeyID() != null && !header.getKeyID().equals(key.getKeyID()))
        || (key.getKeyUse() != null && !key.getKeyUse().equals(KeyUse.SIGNATURE))
        || (key.getAlgorithm() != null && !key.getAlgorithm().equals(header.getAlgorithm())))
      return false;
    try {
      return switch (key) {
        case RSAKey rsa -> jwt.verify(new RSASSAVerifier(rsa));
        case ECKey ec -> jwt.verify(new ECDSAVerifier(ec));
        default -> false;
      };
    } catch (JOSEException | RuntimeException _) {
      // The key is unsound, or is not for the header's algorithm.
      return false;
    }
  }

  /** Throws unless it is valid at that time. */
  void checkTimes(long wallMillis) {
    var end = claims.getExpirationTime();
    var start = claims.getNotBeforeTime();
    if (end == null) throw invalid("It has no expiry.");
    if (end.toInstant().toEpochMilli() <= wallMillis - SKEW_MILLIS)
      throw SqsError.STS_EXPIRED_TOKEN.because(
          "The web identity token expired at " + end.toInstant() + ".");
    if (start != null && start.toInstant().toEpochMilli() > wallMillis + SKEW_MILLIS)
      throw invalid("It is not valid before " + start.toInstant() + ".");
  }

  static SqsException invalid(String reason) {
    return SqsError.STS_INVALID_TOKEN.because("The web identity token is not valid. " + reason);
  }
}
