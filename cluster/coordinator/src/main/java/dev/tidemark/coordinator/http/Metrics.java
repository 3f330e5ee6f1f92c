package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.service.Leadership;
import dev.tidemark.coordinator.service.NodeService;
import dev.tidemark.coordinator.service.WorkService;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.protocol.message.Receipt;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The numbers behind {@code /metrics}. The registry is built at the first scrape, since a local run
 * is never scraped and should not wait for it to load; acknowledgements are timed from then on.
 */
public final class Metrics {
  private final NodeService node;
  private final WorkService work;
  private final Leadership leadership;
  private final Database database;
  private final TeamMetrics teams;
  private @Nullable PrometheusMeterRegistry registry;
  private volatile @Nullable Timer acknowledgements;

  public Metrics(
      NodeService node,
      WorkService work,
      Leadership leadership,
      Database database,
      TeamMetrics teams) {
    this.teams = teams;
    this.node = node;
    this.work = work;
    this.leadership = leadership;
    this.database = database;
  }

  CompletableFuture<Receipt> timeReport(Supplier<CompletableFuture<Receipt>> report) {
    long startNanos = System.nanoTime();
    return report
        .get()
        .thenApply(
            receipt -> {
              Timer timer = acknowledgements;
              if (timer != null) {
                timer.record(Duration.ofNanos(System.nanoTime() - startNanos));
              }
              return receipt;
            });
  }

  synchronized Route.Raw scrape() {
    if (registry == null) {
      registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      register(registry);
    }
    teams.refresh(registry);
    return new Route.Raw(
        "text/plain; version=0.0.4; charset=utf-8", registry.scrape().getBytes(UTF_8));
  }

  private void register(PrometheusMeterRegistry meters) {
    Map<String, Supplier<Number>> gauges = new TreeMap<>();
    gauges.put("leader", () -> leadership.scheduler().isPresent() ? 1 : 0);
    gauges.put("ready", () -> node.status().ready() ? 1 : 0);
    gauges.put("applied.index", () -> node.status().appliedIndex());
    gauges.put("chunks.missing", () -> node.status().missingChunks());
    gauges.put("disk.free.bytes", () -> node.status().freeDiskBytes());
    gauges.put("state.bytes", database::diskBytes);
    gauges.put("trials.left", () -> scheduled(Scheduler::trialsLeft));
    gauges.put("queued.core.seconds", () -> scheduled(s -> s.queuedCoreSeconds(false)));
    gauges.put("background.core.seconds", () -> scheduled(s -> s.queuedCoreSeconds(true)));
    gauges.put("workers", () -> scheduled(s -> s.workers().workers().size()));
    gauges.put(
        "workers.set.aside",
        () ->
            scheduled(
                s -> s.workers().workers().stream().filter(w -> w.setAside() != null).count()));
    gauges.forEach((name, value) -> Gauge.builder("tidemark." + name, value).register(meters));
    FunctionCounter.builder("tidemark.verdicts.saved", work, WorkService::savedVerdicts)
        .register(meters);
    FunctionCounter.builder("tidemark.chunks.sent.bytes", node, n -> n.status().chunkBytesSent())
        .register(meters);
    acknowledgements =
        Timer.builder("tidemark.report.acknowledgement")
            .serviceLevelObjectives(
                LongStream.of(5, 10, 25, 50, 100, 250, 1_000, 5_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meters);
    new JvmMemoryMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
  }

  private double scheduled(ToDoubleFunction<Scheduler> measure) {
    return leadership.scheduler().map(measure::applyAsDouble).orElse(0.0);
  }
}
