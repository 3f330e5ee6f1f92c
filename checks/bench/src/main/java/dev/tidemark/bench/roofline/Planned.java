package dev.tidemark.bench.roofline;

import dev.tidemark.spec.PipelineSpec;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;

/** An environment that keeps a job's graph, and ends its {@code main} where it would run it. */
final class Planned extends StreamExecutionEnvironment {
  private static final class Stop extends Error {
    private static final long serialVersionUID = 1;
  }

  private List<Transformation<?>> graph = transformations;

  private Planned() {
    super(new Configuration());
  }

  static List<Transformation<?>> by(PipelineSpec pipeline) throws ReflectiveOperationException {
    Planned environment = new Planned();
    initializeContextEnvironment(settings -> environment);
    List<String> arguments =
        new ArrayList<>(List.of(System.getProperty("arguments", "").split(" ", -1)));
    arguments.remove("");
    pipeline.options().forEach((name, value) -> arguments.addAll(List.of("--" + name, value)));
    try {
      Class.forName(pipeline.entryPoint())
          .getMethod("main", String[].class)
          .invoke(null, (Object) arguments.toArray(String[]::new));
    } catch (InvocationTargetException e) {
      if (!(e.getCause() instanceof Stop)) {
        throw e;
      }
    }
    return environment.graph;
  }

  @Override
  public StreamGraph getStreamGraph(boolean clear) {
    throw new Stop();
  }

  @Override
  public StreamGraph generateStreamGraph(List<Transformation<?>> ofTables) {
    graph = ofTables;
    throw new Stop();
  }
}
