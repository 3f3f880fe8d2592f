package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes members in either protocol. A list has a name in JSON, and its elements one in XML. */
public interface Output {
  void text(String name, String value);

  /** For text that has been checked for forbidden characters. */
  void text(String name, Bytes utf8);

  void number(String name, long value);

  void bool(String name, boolean value);

  void structure(String name, Result members);

  void structures(String name, String element, List<? extends Result> items);

  void texts(String name, String element, List<String> items);

  void numbers(String name, String element, List<Integer> items);

  /** An empty map is left out. */
  void textMap(MapShape shape, Map<String, String> entries);

  /** An empty map is left out. */
  void structureMap(MapShape shape, Map<String, ? extends Result> entries);

  default void optionalText(String name, @Nullable String value) {
    if (value != null) text(name, value);
  }
}
