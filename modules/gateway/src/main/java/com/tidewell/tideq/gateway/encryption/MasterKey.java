package com.tidewell.tideq.gateway.encryption;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.util.HexFormat;

/** One of the operator's keys. Queues name its alias, and payloads its ID. */
public final class MasterKey {
  /** That of every encrypted queue that names no other. */
  public static final String DEFAULT_ALIAS = "alias/aws/sqs";

  private final String alias;
  private final int id;
  private final byte[] root;

  public MasterKey(String alias, Bytes secret) {
    this.alias = alias;
    id = Ints.fromByteArray(Crypto.derive(secret, "master key's ID"));
    root = Crypto.derive(secret, "tenants' keys");
  }

  public static boolean isAlias(String text) {
    return text.equals(DEFAULT_ALIAS) || text.matches("alias/(?!aws/)[A-Za-z0-9/_-]{1,80}");
  }

  /** An ID as people see it. */
  public static String show(int id) {
    return HexFormat.of().toHexDigits(id);
  }

  public String alias() {
    return alias;
  }

  public int id() {
    return id;
  }

  byte[] root() {
    return root;
  }
}
