package com.tidewell.tideq.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.tidewell.tideq.base.disk.NoSpaceException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux's call to give a file its blocks without writing them, which Java lacks. */
final class Fallocate {
  private static final int O_WRONLY = 1;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final MethodHandle OPEN =
      link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle ALLOCATE =
      link("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private Fallocate() {}

  /** A file system that cannot promise room leaves the file as it is, and so does a failed open. */
  static void allocate(Path path, long bytes) {
    int error;
    try (var arena = Arena.ofConfined()) {
      int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
      error = (int) ALLOCATE.invokeExact(file, 0L, bytes);
      int _ = (int) CLOSE.invokeExact(file);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot allocate " + path, e);
    }
    if (error == ENOSPC || error == EDQUOT)
      throw new NoSpaceException(path + ": no room for " + bytes + " bytes", null);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor type) {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
