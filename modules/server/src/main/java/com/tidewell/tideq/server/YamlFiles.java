package com.tidewell.tideq.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads and writes settings files. Whatever is wrong with one is refused by name or line. */
public final class YamlFiles {
  private static final YAMLMapper WRITER =
      YAMLMapper.builder()
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .changeDefaultPropertyInclusion(
              value -> value.withValueInclusion(JsonInclude.Include.NON_EMPTY))
          .build();

  private YamlFiles() {}

  /** The type is a record, with a component for each setting. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    var documents = documentsIn(file);
    UserException.require(!documents.isEmpty(), file + " is empty");
    try {
      if (documents.size() > 1)
        throw YamlBinder.problem(
            documents.get(1), "a second document begins. Remove the '---' before it.");
      return YamlBinder.bind(documents.getFirst(), type);
    } catch (UserException e) {
      throw new UserException(file + ": " + e.getMessage(), e);
    }
  }

  /** Only the owner may read the new file, since settings hold secrets. */
  public static void create(Path file, Object value) throws IOException {
    PrivateFiles.create(file, WRITER.writeValueAsString(value));
  }

  /** Those that are not empty, with every alias replaced by what it names. */
  private static List<Node> documentsIn(Path file) throws IOException {
    var settings = LoadSettings.builder().setMaxAliasesForCollections(Integer.MAX_VALUE).build();
    var documents = new ArrayList<Node>();
    try (var in = Files.newInputStream(file)) {
      new Compose(settings).composeAllFromInputStream(in).forEach(documents::add);
    } catch (YamlEngineException e) {
      throw new UserException(file + ": " + problem(e), e);
    }
    documents.removeIf(YamlBinder::isNull);
    return documents;
  }

  private static String problem(YamlEngineException e) {
    // The parser's own message quotes the line, which may hold the secret.
    if (e instanceof MarkedYamlEngineException syntax) {
      return syntax.getProblemMark().map(mark -> "line " + (mark.getLine() + 1) + ": ").orElse("")
          + syntax.getProblem();
    }
    if (e.getCause() instanceof CharacterCodingException) return "save it as UTF-8";
    return String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
  }
}
