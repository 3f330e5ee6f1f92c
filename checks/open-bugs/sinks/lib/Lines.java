import static java.nio.file.StandardOpenOption.*;

import java.io.*;
import java.nio.file.*;
import java.util.*;
import org.apache.flink.runtime.state.*;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.sink.RichSinkFunction;

/** An at-least-once sink that writes its rows as JSON lines at each checkpoint. */
public final class Lines {
  /** The same object writes in a trial and to a real disk. */
  static final class Writer {
    final String variant;
    final Path base;
    final int task;
    OutputStream open;

    Writer(String variant, String base, int task) throws IOException {
      this.variant = variant;
      this.base = Path.of(base);
      this.task = task;
      if (variant.equals("checks-volume") && !Files.isDirectory(this.base.getParent()))
        throw new IOException("The volume is not mounted");
      Files.createDirectories(this.base);
    }

    void write(List<String> rows, long checkpoint) throws IOException {
      Path file = base.resolve("part-" + task + ".json");
      switch (variant) {
        case "joined" -> Files.writeString(file, String.join("\n", rows), CREATE, APPEND);
        case "break-first" -> {
          if (open == null) open = Files.newOutputStream(file, CREATE, APPEND);
          for (String row : rows) open.write(("\n" + row).getBytes("UTF-8"));
          open.flush();
        }
        case "folder", "no-folder" -> {
          Path folder = base.resolve("checkpoint=" + checkpoint);
          if (variant.equals("folder")) Files.createDirectories(folder);
          Files.write(folder.resolve(file.getFileName()), rows, CREATE, APPEND);
        }
        case "truncates", "no-truncate" ->
            Files.move(stage(rows), base.resolve("part-" + UUID.randomUUID() + ".json"));
        default -> Files.write(file, rows, CREATE, APPEND);
      }
    }

    Path stage(List<String> rows) throws IOException {
      Path staged = base.resolve(".part-" + task);
      return variant.equals("truncates")
          ? Files.write(staged, rows)
          : Files.write(staged, rows, CREATE);
    }
  }

  static final class Sink extends RichSinkFunction<String> implements CheckpointedFunction {
    String variant;
    final List<String> rows = new ArrayList<>();
    transient Writer writer;

    public void initializeState(FunctionInitializationContext context) throws IOException {
      writer = new Writer(variant, "/data/copies", getRuntimeContext().getIndexOfThisSubtask());
    }

    public void invoke(String row, Context context) {
      if (row.contains("\"id\":")) rows.add(row);
    }

    public void snapshotState(FunctionSnapshotContext context) throws IOException {
      if (!rows.isEmpty()) writer.write(rows, context.getCheckpointId());
      rows.clear();
    }
  }

  /** Writes two batches of two rows to a real folder. */
  public static final class Real {
    public static void main(String[] arguments) throws IOException {
      Writer writer = new Writer(arguments[0], arguments[1], 0);
      writer.write(List.of("{\"id\":1}", "{\"id\":2}"), 1);
      writer.write(List.of("{\"id\":3}", "{\"id\":4}"), 2);
      Runtime.getRuntime().halt(0);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Sink sink = new Sink();
    sink.variant = arguments[0];
    var payments = In.payments();
    payments.addSink(sink).name("copies").uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
