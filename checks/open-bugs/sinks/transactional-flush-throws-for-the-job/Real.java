import java.util.*;

/**
 * Each sink writes a row, the repro's broker is killed, and each writes another and takes a
 * snapshot.
 */
public final class Real {
  public static void main(String[] arguments) throws Exception {
    Map<TwoPhase, String> sinks = new LinkedHashMap<>();
    for (String variant : List.of("right", "ignores")) {
      TwoPhase sink = new TwoPhase(variant, arguments[0]);
      sink.more.putAll(
          Map.of(
              "max.block.ms",
              "120000",
              "delivery.timeout.ms",
              "15000",
              "request.timeout.ms",
              "10000")); // Not to wait 2 minutes.
      String transaction = sink.beginTransaction();
      sink.invoke(transaction, "first", null);
      sink.producers.get(transaction).flush();
      if (sink.failure != null) throw sink.failure;
      sinks.put(sink, transaction);
    }
    ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow().destroyForcibly();
    Thread.sleep(1000);
    sinks.forEach((sink, transaction) -> sink.invoke(transaction, "second", null));
    for (var each : sinks.entrySet()) {
      try {
        each.getKey().preCommit(each.getValue());
        System.out.println(
            "Real broker, "
                + each.getKey().variant
                + ": preCommit returns, though a record got "
                + each.getKey().failure);
      } catch (Exception e) {
        System.out.println("Real broker, " + each.getKey().variant + ": preCommit throws " + e);
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
