package com.tidewell.tideq.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.primitives.Primitives;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads and writes settings files. Whatever is wrong with one is refused by name. */
public final class YamlFiles {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .disable(
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
              DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .changeDefaultPropertyInclusion(
              value -> value.withValueInclusion(JsonInclude.Include.NON_EMPTY))
          .build();

  private YamlFiles() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    try (var in = Files.newInputStream(file)) {
      var tree = MAPPER.readTree(in);
      UserException.require(!tree.isMissingNode() && !tree.isNull(), file + " is empty");
      UserException.require(
          tree.isObject(), file + " must hold settings, as lines of 'name: value'");
      requireKnownNames(file, tree, MAPPER.constructType(type));
      return MAPPER.treeToValue(tree, type);
    } catch (JacksonException e) {
      throw new UserException(file + ": " + problem(e), e);
    }
  }

  /** Only the owner may read the new file, since settings hold secrets. */
  public static void create(Path file, Object value) throws IOException {
    PrivateFiles.create(file, MAPPER.writeValueAsString(value));
  }

  /** Done first, since a mistyped name would otherwise be reported as a missing setting. */
  private static void requireKnownNames(Path file, JsonNode value, JavaType type) {
    if (type.isCollectionLikeType()) {
      for (var element : value) {
        UserException.require(!element.isNull(), file + ": a list has an empty entry");
        requireKnownNames(file, element, type.getContentType());
      }
    } else if (type.isRecordType()) {
      var known = new TreeMap<String, JavaType>();
      for (var setting : type.getRawClass().getRecordComponents()) {
        known.put(setting.getName(), MAPPER.constructType(setting.getGenericType()));
      }
      for (var given : value.properties()) {
        var settingType = known.get(given.getKey());
        if (settingType == null) {
          throw new UserException(
              "%s: there is no setting '%s'. The settings here are %s."
                  .formatted(file, given.getKey(), String.join(", ", known.keySet())));
        }
        requireKnownNames(file, given.getValue(), settingType);
      }
    }
  }

  private static String problem(JacksonException e) {
    if (e.getCause() instanceof UserException cause) return String.valueOf(cause.getMessage());
    // The parser's own message quotes the line, which may hold the secret.
    if (e.getCause() instanceof MarkedYamlEngineException syntax) {
      return syntax.getProblemMark().map(mark -> "line " + (mark.getLine() + 1) + ": ").orElse("")
          + syntax.getProblem();
    }
    if (e.getOriginalMessage().startsWith("Duplicate")) {
      return "line %d: setting %s is given twice"
          .formatted(
              e.getLocation().getLineNr(),
              e.getOriginalMessage().replaceAll("[^\"]*\"(.*)\"", "'$1'"));
    }
    var setting = e.getPath().isEmpty() ? null : e.getPath().getLast().getPropertyName();
    if (setting != null && e instanceof MismatchedInputException mismatch) {
      return "setting '%s' must be %s".formatted(setting, kind(mismatch.getTargetType()));
    }
    return (setting == null ? "" : "setting '" + setting + "': ") + e.getOriginalMessage();
  }

  private static String kind(Class<?> type) {
    if (type == boolean.class) return "true or false";
    if (type == String.class) return "text";
    return Number.class.isAssignableFrom(Primitives.wrap(type))
        ? "a whole number, without a unit"
        : "a list of entries, each beginning with '- '";
  }
}
