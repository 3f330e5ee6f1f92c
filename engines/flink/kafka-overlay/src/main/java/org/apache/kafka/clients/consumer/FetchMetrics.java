package org.apache.kafka.clients.consumer;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;

/** The metrics that Flink's reader looks for at each poll until it finds them. All stay at zero. */
final class FetchMetrics {
  private record Zero(MetricName metricName) implements Metric {
    @Override
    public Object metricValue() {
      return 0.0;
    }
  }

  final Map<MetricName, Metric> all = new LinkedHashMap<>();

  FetchMetrics() {
    add("bytes-consumed-total", Map.of());
  }

  void add(TopicPartition partition) {
    add(
        "records-lag",
        Map.of(
            "topic",
            partition.topic().replace('.', '_'),
            "partition",
            String.valueOf(partition.partition())));
  }

  private void add(String name, Map<String, String> tags) {
    all.computeIfAbsent(
        new MetricName(name, "consumer-fetch-manager-metrics", "", tags), Zero::new);
  }
}
