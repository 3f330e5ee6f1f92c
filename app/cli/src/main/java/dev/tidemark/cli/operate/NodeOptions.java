package dev.tidemark.cli.operate;

import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import picocli.CommandLine.Option;

/** What coordinators and workers have in common as processes. */
@SuppressWarnings("NullAway.Init")
final class NodeOptions {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The folder for all that the node stores.")
  Path data;

  @Option(
      names = "--stop-with-input",
      description = "Ends when standard input closes, so that the node cannot outlive its parent.")
  boolean stopWithInput;

  void watchInput() {
    if (stopWithInput) {
      Threads.named("input").newThread(NodeOptions::haltAtEndOfInput).start();
    }
  }

  /** Keeps other processes out of the folder until the result is closed. */
  static FileChannel lock(Path folder, String holder) throws IOException {
    return lockAsItIs(SecretFiles.createFolder(folder), holder);
  }

  /** The same, for a folder that exists and may hold a user's own files. */
  static FileChannel lockAsItIs(Path folder, String holder) throws IOException {
    FileChannel channel =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new BadInputException(folder + " is in use by another " + holder + ".");
    }
    return channel;
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException closed) {
      // The same as its end.
    }
    Runtime.getRuntime().halt(0);
  }
}
