package com.tidewell.tideq.base;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/**
 * Checks that are always on. A broken invariant is our bug: the error reaches the {@link Loop},
 * which stops the node. Client input must never be able to trip one.
 */
public final class Invariant {
  private Invariant() {}

  /** Thrown when an invariant is broken. It is an error so that no ordinary handler catches it. */
  public static final class Broken extends Error {
    private Broken(String message) {
      super(message);
    }
  }

  public static void check(boolean holds, String message) {
    if (!holds) throw new Broken(message);
  }

  /** Like the general form, but boxes nothing while the invariant holds. */
  @FormatMethod
  public static void check(boolean holds, String format, long a) {
    if (!holds) throw broken(format, a);
  }

  @FormatMethod
  public static void check(boolean holds, String format, long a, long b) {
    if (!holds) throw broken(format, a, b);
  }

  @FormatMethod
  public static void check(boolean holds, String format, @Nullable Object... values) {
    if (!holds) throw broken(format, values);
  }

  public static <T> T present(@Nullable T value, String what) {
    if (value == null) throw new Broken(what + " is missing");
    return value;
  }

  @FormatMethod
  public static Broken broken(String format, @Nullable Object... values) {
    return new Broken(String.format(format, values));
  }
}
