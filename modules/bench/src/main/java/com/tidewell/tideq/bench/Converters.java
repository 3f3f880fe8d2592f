package com.tidewell.tideq.bench;

import com.tidewell.tideq.bench.Options.Mode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;

/** Reads the values of the options that are neither numbers nor text. */
final class Converters {
  private Converters() {}

  private static <E extends Enum<E>> E constant(E[] values, String text) {
    return Arrays.stream(values)
        .filter(value -> value.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() ->
            new CommandLine.TypeConversionException(
                "expected one of " + Arrays.toString(values).toLowerCase(Locale.ROOT)));
  }

  static final class Time implements ITypeConverter<Duration> {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,6})(ms|s|m|h|)");

    @Override
    public Duration convert(String text) {
      var parts = FORMAT.matcher(text);
      if (!parts.matches()) {
        throw new CommandLine.TypeConversionException("expected a time such as 500ms, 30s or 10m");
      }
      long amount = Long.parseLong(parts.group(1));
      return switch (parts.group(2)) {
        case "ms" -> Duration.ofMillis(amount);
        case "m" -> Duration.ofMinutes(amount);
        case "h" -> Duration.ofHours(amount);
        default -> Duration.ofSeconds(amount);
      };
    }
  }

  static final class ModeName implements ITypeConverter<Mode> {
    @Override
    public Mode convert(String text) {
      return constant(Mode.values(), text);
    }
  }

  static final class KindName implements ITypeConverter<Bodies.Kind> {
    @Override
    public Bodies.Kind convert(String text) {
      return constant(Bodies.Kind.values(), text);
    }
  }

  static final class PartName implements ITypeConverter<Part> {
    @Override
    public Part convert(String text) {
      try {
        return Part.parse(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    }
  }
}
