import static java.nio.file.StandardOpenOption.*;

import java.io.*;
import java.nio.file.*;
import java.util.*;
import org.apache.flink.api.common.typeutils.base.*;
import org.apache.flink.streaming.api.functions.sink.TwoPhaseCommitSinkFunction;

public final class Marks {
  /** A transaction is its id, and then its rows. */
  static final class Sink extends TwoPhaseCommitSinkFunction<String, List<String>, Void> {
    final String variant, base;
    transient Runnable between;

    Sink(String variant, String base) {
      super(new ListSerializer<>(StringSerializer.INSTANCE), VoidSerializer.INSTANCE);
      this.variant = variant;
      this.base = base;
    }

    protected List<String> beginTransaction() {
      return new ArrayList<>(List.of(UUID.randomUUID().toString()));
    }

    protected void invoke(List<String> transaction, String row, Context context) {
      if (row.contains("\"id\":")) transaction.add(row);
    }

    protected void preCommit(List<String> transaction) {}

    protected void abort(List<String> transaction) {}

    protected void commit(List<String> transaction) {
      List<String> rows = transaction.subList(1, transaction.size());
      String id = transaction.get(0);
      Path done = Path.of(base, variant.equals("renames") ? id + ".json" : "_done-" + id);
      try {
        Files.createDirectories(Path.of(base));
        if (rows.isEmpty() || Files.exists(done)) return;
        Path first =
            variant.equals("renames")
                ? Files.write(Path.of(base, "." + id), rows)
                : Files.write(Path.of(base, "rows.json"), rows, CREATE, APPEND);
        if (between != null) between.run();
        if (variant.equals("renames")) Files.move(first, done);
        if (variant.equals("marks")) Files.write(done, new byte[0]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public static final class Real {
    public static void main(String[] arguments) {
      Sink sink = new Sink(arguments[0], arguments[1]);
      if (arguments[2].equals("dies")) sink.between = () -> Runtime.getRuntime().halt(137);
      sink.commit(List.of("t1", "{\"id\":1}"));
    }
  }

  public static void main(String[] arguments) throws Exception {
    var payments = In.payments();
    payments.addSink(new Sink(arguments[0], "/data/copies")).name("copies").uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
