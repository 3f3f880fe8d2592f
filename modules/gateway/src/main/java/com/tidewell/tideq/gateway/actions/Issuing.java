package com.tidewell.tideq.gateway.actions;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the actions that make keys share, an operator's and a tenant's. */
public final class Issuing {
  /** Stands for no right at all. Every key can watch. */
  private static final String WATCH = "watch";

  private Issuing() {}

  /**
   * The stamp of a call that makes a key. Its retry must make another, as no secret is given twice,
   * so its attempts are told apart by their numbers. With no ID there are none.
   */
  public static @Nullable CallStamp stamp(Exchange exchange, String name) {
    var call = exchange.invocation();
    if (!call.hasId()) return null;
    int number = Math.clamp(call.attempt(), 1, AttemptTag.LAST_NUMBER);
    return exchange.stamp(name, "").withAttempt(AttemptTag.doubtful(number, call.request()));
  }

  /** From the members of those names. One that is absent is as in the given scope. */
  public static Scope scope(
      Params params, String rightsMember, String prefixMember, Scope ifAbsent) {
    String prefix =
        Objects.requireNonNullElse(params.optionalText(prefixMember), ifAbsent.prefix());
    if (!prefix.isEmpty() && !QueueName.isValid(prefix))
      throw Params.invalid(prefixMember, "No queue's name can start with it.");
    if (!params.has(rightsMember)) return new Scope(ifAbsent.rights(), prefix);
    var names = Set.copyOf(params.texts(rightsMember));
    var rights = Scope.ALL.rights().stream().filter(right -> names.contains(word(right))).toList();
    if (names.isEmpty() || rights.size() + (names.contains(WATCH) ? 1 : 0) != names.size())
      throw Params.invalid(
          rightsMember, "It lists one or more of send, receive, manage and watch.");
    return new Scope(rights, prefix);
  }

  public static List<String> rightsOf(Scope scope) {
    return scope.rights().isEmpty()
        ? List.of(WATCH)
        : scope.rights().stream().map(Issuing::word).toList();
  }

  private static String word(Scope.Right right) {
    return Ascii.toLowerCase(right.name());
  }
}
