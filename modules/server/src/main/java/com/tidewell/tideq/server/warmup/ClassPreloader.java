package com.tidewell.tideq.server.warmup;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initialises a node's own classes before anything is compiled. A method that is compiled while a
 * class in one of its branches is missing is thrown away when that branch is first taken, which is
 * in the middle of a fault. See journal/a-zones-return.md.
 */
final class ClassPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);
  private static final Pattern NODES_JAR = Pattern.compile("tideq-(?!bench|client|server).*\\.jar");
  private static final String SUFFIX = ".class";

  private ClassPreloader() {}

  /** No other thread may use those classes meanwhile, or two initialisers could deadlock. */
  static void run() throws IOException {
    for (String path :
        Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
      if (!NODES_JAR.matcher(new File(path).getName()).matches()) continue;
      try (var jar = new ZipFile(path)) {
        jar.stream()
            .map(ZipEntry::getName)
            .filter(file -> file.endsWith(SUFFIX))
            .forEach(ClassPreloader::initialise);
      }
    }
  }

  private static void initialise(String file) {
    try {
      var _ = Class.forName(file.replace(SUFFIX, "").replace('/', '.'));
    } catch (ClassNotFoundException | LinkageError e) {
      LOG.debug("{} is not for this system", file, e);
    }
  }
}
