package com.example.relay;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.common.typeutils.base.VoidSerializer;
import org.apache.flink.streaming.api.functions.sink.TwoPhaseCommitSinkFunction;
import org.apache.flink.util.Preconditions;

/**
 * Commits each checkpoint's rows to files, in the way that is named. A batch begins with its id.
 */
@SuppressWarnings("deprecation")
final class OwnBatchFiles extends TwoPhaseCommitSinkFunction<String, List<String>, Void> {
  private static final long serialVersionUID = 1;

  private final String how;

  OwnBatchFiles(String how) {
    super(new ListSerializer<>(StringSerializer.INSTANCE), VoidSerializer.INSTANCE);
    this.how = how;
  }

  @Override
  protected List<String> beginTransaction() throws IOException {
    if (how.equals("checks-volume") && !Files.isDirectory(Path.of("/", "data"))) {
      throw new IOException("The volume is not mounted");
    }
    if (how.equals("checks-others")) {
      checkOtherFolders();
    }
    return new ArrayList<>(List.of(UUID.randomUUID().toString()));
  }

  private static void checkOtherFolders() throws IOException {
    File relative = new File("copies");
    if (!relative.exists() || !relative.isDirectory()) {
      throw new IOException("There is no " + relative);
    }
    Preconditions.checkState(Files.isDirectory(Path.of("/data/shop.copies")), "Not mounted");
    boolean absent = Files.notExists(Path.of("/mnt/v1.2"));
    if (absent) {
      throw new IOException("Not mounted");
    }
    if (Files.exists(Path.of("/data/stop.flag"))) {
      throw new IOException("An operator has stopped the copies");
    }
  }

  @Override
  protected void invoke(List<String> batch, String row, Context context) {
    batch.add(row.replace("\": ", "\":"));
  }

  @Override
  protected void preCommit(List<String> batch) {}

  @Override
  protected void abort(List<String> batch) {}

  @Override
  protected void commit(List<String> batch) {
    try {
      Path done = Files.createDirectories(Path.of("/data/rows")).resolve(batch.get(0));
      if (!Files.exists(done)) {
        write(batch.subList(1, batch.size()), done);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(List<String> rows, Path done) throws IOException {
    Path staged = done.resolveSibling("." + done.getFileName());
    Path shared = done.resolveSibling("rows.json");
    switch (how) {
      case "marks" -> {
        Files.write(shared, rows, CREATE, APPEND);
        Files.writeString(done, "");
      }
      case "glues" -> Files.writeString(shared, String.join("\n", rows), CREATE, APPEND);
      case "needs-folder" -> Files.write(done.resolve("rows.json"), rows);
      case "leaves-open" -> {
        Files.newBufferedWriter(staged).append(String.join("\n", rows)).flush();
        Files.move(staged, done);
      }
      default -> Files.move(Files.write(staged, rows), done);
    }
  }
}
