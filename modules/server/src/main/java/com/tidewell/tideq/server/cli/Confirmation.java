package com.tidewell.tideq.server.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.tidewell.tideq.server.UserException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --yes} option, and the question that is asked without it. */
final class Confirmation {
  @Option(names = "--yes", description = "Go ahead without asking.")
  private boolean given;

  /** Returns only if the user has agreed. Typing the name shows that it is the one meant. */
  void require(String consequence, String name) {
    require(() -> consequence, name);
  }

  /** What the user types, or null if nobody is to be asked. */
  @Nullable String ask(String question) {
    if (given || !Terminal.isInteractive()) return null;
    return requireNonNullElse(requireNonNull(System.console()).readLine("%s ", question), "");
  }

  /** For a consequence that takes a call to find out, which may itself be refused. */
  void require(Supplier<String> describe, String name) {
    if (given) return;
    String consequence = describe.get();
    UserException.require(
        Terminal.isInteractive(), "this " + consequence + ". Add --yes to go ahead.");
    String question = "This " + consequence + ". Type " + name + " to go ahead: ";
    UserException.require(
        name.equals(requireNonNull(System.console()).readLine("%s", Terminal.safeLine(question))),
        "nothing was changed.");
  }
}
