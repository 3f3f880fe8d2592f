package com.tidewell.tideq.base;
public final class Knobs {
  public static volatile int threads, turn = -1, beat, sync = -1, a, b, c, d, e;
  static {
    var f = System.getProperty("knobs");
    if (f != null) Thread.ofPlatform().daemon().start(() -> { while (true) try {
      var p = new java.util.Properties();
      p.load(new java.io.StringReader(java.nio.file.Files.readString(java.nio.file.Path.of(f))));
      for (var x : Knobs.class.getFields()) x.setInt(null, Integer.parseInt(p.getProperty(x.getName(), x.getName().matches("turn|sync") ? "-1" : "0")));
      Thread.sleep(200);
    } catch (Exception e) { e.printStackTrace(); return; } });
  }
}
