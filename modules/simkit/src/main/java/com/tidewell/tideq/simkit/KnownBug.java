package com.tidewell.tideq.simkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that shows an open bug. It is reported as skipped while an assertion of it fails,
 * and fails once it passes, or if it throws anything else.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectFailure.class)
public @interface KnownBug {
  /** The bug, as the README's known issues name it. */
  String value();

  /** Turns the test's outcome around. */
  final class ExpectFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context)
        throws Throwable {
      String bug = context.getRequiredTestMethod().getAnnotation(KnownBug.class).value();
      try {
        test.proceed();
      } catch (AssertionError expected) {
        throw new TestAbortedException("Known bug: " + bug, expected);
      }
      throw new AssertionError("Passed, though it is marked as a known bug: " + bug);
    }
  }
}
