import java.util.*;
import org.apache.kafka.clients.admin.*;

/**
 * Counts the records that are still unacknowledged when snapshotState returns. The repro's broker
 * is killed before the last two.
 */
public final class Real {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin =
        Admin.create(
            Map.<String, Object>of(
                "bootstrap.servers", arguments[0], "default.api.timeout.ms", 120_000))) {
      admin.createTopics(List.of(new NewTopic("copies", 7, (short) 1))).all().get();
    }
    List<Waits> sinks = new ArrayList<>();
    for (String variant : List.of("last-only", "right", "gives-up", "ignores-result")) {
      Waits sink = new Waits(variant, arguments[0]);
      sink.initializeState(null);
      sink.invoke("{\"card\":\"quiet\"}", null);
      sink.producer.flush();
      sinks.add(sink);
    }
    String busy = "{\"card\":\"busy\",\"note\":\"" + "x".repeat(8000) + "\"}";
    for (Waits sink : sinks) {
      if (sink.variant.equals("gives-up")) {
        ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow().destroyForcibly();
        Thread.sleep(1000);
      }
      for (int row = 0; row < 2000; row++) sink.invoke(busy, null);
      sink.invoke("{\"card\":\"quiet\"}", null);
      var sent = List.copyOf(sink.sent);
      sink.snapshotState(null);
      System.out.println(
          "Real broker, "
              + sink.variant
              + ": "
              + sent.stream().filter(each -> !each.isDone()).count()
              + " records are unacknowledged after the snapshot");
      sink.close();
    }
  }
}
