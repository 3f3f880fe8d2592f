package com.tidewell.tideq.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads and writes settings files. Whatever is wrong with one is refused by name. */
public final class YamlFiles {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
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
      T value = MAPPER.readValue(in, type);
      UserException.require(value != null, file + " is empty");
      return value;
    } catch (UnrecognizedPropertyException e) {
      var known = e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      throw new UserException(
          "%s: there is no setting '%s'. The settings here are %s."
              .formatted(file, e.getPropertyName(), String.join(", ", known)),
          e);
    } catch (JacksonException e) {
      var problem =
          e.getCause() instanceof UserException cause
              ? cause.getMessage()
              : place(e) + e.getOriginalMessage();
      throw new UserException(file + ": " + problem, e);
    }
  }

  /** Only the owner may read the new file, since settings hold secrets. */
  public static void create(Path file, Object value) throws IOException {
    PrivateFiles.create(file, MAPPER.writeValueAsString(value));
  }

  private static String place(JacksonException e) {
    var setting = e.getPath().isEmpty() ? null : e.getPath().getLast().getPropertyName();
    return setting == null ? "" : "setting '" + setting + "': ";
  }
}
