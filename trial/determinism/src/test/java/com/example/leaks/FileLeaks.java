package com.example.leaks;

import java.io.File;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What code may ask of a supplied file, none of which comes from the worker's disk. */
@SuppressWarnings("all")
public final class FileLeaks {
  private static final String NAME = "conf/job.conf";

  @Leak(gives = "[file:/conf/job.conf, /conf/job.conf, /conf/job.conf, 1, false]")
  public static Object namesOfFile() throws Exception {
    File file = new File(NAME);
    return List.of(
        file.toURI(),
        file.getAbsoluteFile(),
        file.getCanonicalPath(),
        file.lastModified(),
        file.isHidden());
  }

  @Leak(gives = "[file:///conf/job.conf, /conf/job.conf, /conf/job.conf, false]")
  public static Object namesOfPath() throws Exception {
    Path path = Path.of(NAME);
    return List.of(path.toUri(), path.toAbsolutePath(), path.toRealPath(), Files.isDirectory(path));
  }

  @Leak(gives = "8 8")
  public static Object throughChannels() throws Exception {
    try (var bytes = Files.newByteChannel(Path.of(NAME));
        var file = FileChannel.open(Path.of(NAME))) {
      return bytes.read(ByteBuffer.allocate(99)) + " " + file.size();
    }
  }

  @Leak(gives = "supplied")
  public static Object throughItsUrl() throws Exception {
    try (InputStream in = new File(NAME).toURI().toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
