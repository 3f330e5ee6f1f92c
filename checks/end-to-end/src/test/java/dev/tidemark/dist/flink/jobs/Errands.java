package dev.tidemark.dist.flink.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.flink.util.Preconditions.checkState;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * What a main method does before it builds its job. Each throws unless it gets the right answer.
 */
final class Errands {
  private Errands() {}

  static void run(String errand, StreamExecutionEnvironment env) throws Exception {
    switch (errand) {
      case "all" -> {
        admin();
        files();
        registry();
      }
      case "one-task" -> env.setParallelism(1);
      case "job" -> {
        env.fromData(1).print();
        env.execute();
      }
      default -> {}
    }
  }

  private static void admin() throws Exception {
    Properties settings = new Properties();
    settings.setProperty("bootstrap.servers", "kafka.invalid:9092");
    try (Admin admin = Admin.create(settings);
        Admin other = AdminClient.create(settings)) {
      if (!admin.listTopics().names().get().contains("audit")) {
        admin.createTopics(List.of(new NewTopic("audit", 1, (short) 1))).all().get();
      }
      checkState(
          other.listTopics().names().get().containsAll(List.of("orders", "totals", "audit")));
      checkState(
          admin
                  .describeTopics(List.of("orders"))
                  .allTopicNames()
                  .get()
                  .values()
                  .iterator()
                  .next()
                  .partitions()
                  .size()
              == 3);
    }
  }

  private static void files() throws IOException {
    checkState(!new File("/etc/orders.conf").exists());
    File temporary = File.createTempFile("orders", ".txt");
    temporary.deleteOnExit();
    try (OutputStream out = new FileOutputStream(temporary)) {
      out.write('a');
    }
    Path copy =
        Files.write(
            Files.createTempDirectory("orders").resolve("copy"),
            Files.readAllBytes(Path.of(temporary.toURI())));
    checkState(Files.readString(copy).equals("a"));
    try (InputStream absent = new FileInputStream("orders.properties")) {
      checkState(false, absent);
    } catch (FileNotFoundException optional) {
      // The defaults apply.
    }
  }

  private static void registry() throws IOException {
    URLConnection post =
        URI.create("http://registry.invalid/subjects/audit-value/versions")
            .toURL()
            .openConnection();
    post.getOutputStream().write("{\"schema\": \"\\\"long\\\"\"}".getBytes(UTF_8));
    post.getInputStream().close();
    try (InputStream in =
        URI.create("http://registry.invalid/subjects/audit-value/versions/latest")
            .toURL()
            .openStream()) {
      checkState(new String(in.readAllBytes(), UTF_8).contains("long"));
    }
    try (InputStream health = URI.create("http://warehouse.invalid/health").toURL().openStream()) {
      checkState(false, health);
    } catch (ConnectException away) {
      // The sink will try again.
    }
  }
}
