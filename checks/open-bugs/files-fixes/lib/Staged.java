package com.acme;

import java.io.*;
import java.nio.file.*;
import java.util.UUID;
import org.apache.flink.api.common.typeutils.base.*;
import org.apache.flink.streaming.api.functions.sink.TwoPhaseCommitSinkFunction;

/**
 * A two-phase sink of JSON lines: a transaction is a staged file, and its commit moves that file.
 * In both paths, ID stands for the transaction.
 */
public class Staged {
  public static void main(String[] arguments) throws Exception {
    Kit kit = new Kit(arguments);
    Kit.totals(kit.payments())
        .addSink(new Sink(kit.options.getRequired("staged"), kit.options.getRequired("published")))
        .uid("totals")
        .name("totals");
    kit.flink.execute();
  }

  static class Sink extends TwoPhaseCommitSinkFunction<Kit.Total, String, Void> {
    final String staged, published;

    Sink(String staged, String published) {
      super(StringSerializer.INSTANCE, VoidSerializer.INSTANCE);
      this.staged = staged;
      this.published = published;
    }

    static Path path(String pattern, String id) {
      return Paths.get(pattern.replace("ID", id));
    }

    @Override
    protected String beginTransaction() throws IOException {
      String id = UUID.randomUUID().toString();
      Files.createDirectories(path(staged, id).getParent());
      Files.createDirectories(path(published, id).getParent());
      return id;
    }

    @Override
    protected void invoke(String id, Kit.Total total, Context context) throws IOException {
      String line =
          "{\"card\":\""
              + total.card
              + "\",\"at\":"
              + total.at
              + ",\"cents\":"
              + total.cents
              + "}\n";
      Files.writeString(
          path(staged, id), line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    @Override
    protected void preCommit(String id) {}

    @Override
    protected void commit(String id) {
      try {
        if (Files.exists(path(staged, id)))
          Files.move(path(staged, id), path(published, id), StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    protected void abort(String id) {
      try {
        Files.deleteIfExists(path(staged, id));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
