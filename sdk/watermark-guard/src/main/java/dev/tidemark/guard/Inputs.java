package dev.tidemark.guard;

import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.streaming.api.datastream.DataStream;

/**
 * Names what a stream is read from, and how it is stamped. A watermark holds only for the inputs
 * that made it: the whole history of an added one may lie behind it, and a removed one may have led
 * it past an idle one.
 */
final class Inputs implements Serializable {
  /** The uids of sources that the guard cannot look into, and that read what they read before. */
  static final ConfigOption<List<String>> UNCHANGED =
      ConfigOptions.key("tidemark.guard.unchanged-sources").stringType().asList().defaultValues();

  /** The digests, as the guard logs them, of edited code that gives events the times it gave. */
  static final ConfigOption<List<String>> UNCHANGED_TIMES =
      ConfigOptions.key("tidemark.guard.unchanged-times").stringType().asList().defaultValues();

  private static final long serialVersionUID = 1;

  /** Begins the names that savepoints of 0.6.0 and 0.7.0 lack, and are trusted without. */
  private static final String DETAIL = "with ";

  private static final String TIMES = DETAIL + "times by code ";

  private final Set<String> vouched = new TreeSet<>();

  final Set<String> names = new TreeSet<>();

  /** Why no later deployment will trust the watermark. Trials read this field by its name. */
  final Set<String> unknown = new TreeSet<>();

  /**
   * Each source by its uid, or else by its place in the job, and what it reads. One that does not
   * say gets a name that no other submission of the job has.
   */
  static Inputs of(DataStream<?> stream) {
    List<Transformation<?>> sources =
        stream.getTransformation().getTransitivePredecessors().stream()
            .filter(step -> step.getInputs().isEmpty())
            .distinct()
            .sorted(Comparator.comparingInt(Transformation::getId))
            .collect(Collectors.toList());
    List<String> unchanged = stream.getExecutionEnvironment().getConfiguration().get(UNCHANGED);
    Inputs inputs = new Inputs();
    int withoutUid = 0;
    for (Transformation<?> source : sources) {
      String uid = source.getUid();
      inputs.add(
          uid == null ? "source number " + ++withoutUid : "source '" + uid + "'",
          Subscription.of(source),
          uid != null && unchanged.contains(uid));
    }
    stream.getTransformation().getTransitivePredecessors().stream()
        .distinct()
        .forEach(inputs::addStamps);
    stream
        .getExecutionEnvironment()
        .getConfiguration()
        .get(UNCHANGED_TIMES)
        .forEach(digest -> inputs.vouched.add(TIMES + digest));
    return inputs;
  }

  private void addStamps(Transformation<?> step) {
    Object strategy = Fields.field(step, "watermarkStrategy");
    if (strategy == null) {
      strategy = Subscription.of(step).strategy;
    }
    if (!(strategy instanceof WatermarkStrategy)) {
      return;
    }
    List<Object> before =
        step.getTransitivePredecessors().stream()
            .distinct()
            .sorted(Comparator.comparingInt(Transformation::getId))
            .flatMap(Inputs::functionsOf)
            .collect(Collectors.toList());
    String digest = Stamps.of((WatermarkStrategy<?>) strategy, before);
    if (digest == null) {
      addUnknown("how a timestamp assigner or decoder that cannot be read stamps events");
    } else {
      names.add(TIMES + digest);
    }
  }

  /** What makes or changes the events in a step. */
  private static Stream<Object> functionsOf(Transformation<?> step) {
    if (step.getInputs().isEmpty()) {
      return Subscription.of(step).decoders.stream();
    }
    Object factory = Fields.field(step, "operatorFactory");
    Object operator = Fields.field(factory, "operator");
    return Stream.of(
            Fields.field(step, "reducer"),
            Fields.field(factory, "asyncFunction"),
            Fields.field(operator, "userFunction"),
            operator == null || JobCode.isLibrary(operator.getClass()) || Chains.isGuard(step)
                ? null
                : operator)
        .filter(function -> function != null && !(function instanceof FilterFunction));
  }

  private void addUnknown(String what) {
    unknown.add(what);
    names.add(what + ", in submission " + UUID.randomUUID());
  }

  private void add(String source, Subscription reads, boolean unchanged) {
    names.add(source);
    reads.parts.forEach(part -> names.add(part + " in " + source));
    reads.origins.forEach(origin -> names.add(DETAIL + origin + " in " + source));
    if (!reads.complete && !unchanged) {
      addUnknown("what " + source + " reads, whose uid is not in " + UNCHANGED.key());
    }
  }

  /** The names that only these inputs have, or only the saved ones. */
  Set<String> differences(Set<String> saved) {
    Set<String> differences = new TreeSet<>(names);
    differences.addAll(saved);
    differences.removeIf(name -> names.contains(name) && saved.contains(name));
    if (saved.stream().noneMatch(name -> name.startsWith(DETAIL))) {
      differences.removeIf(name -> name.startsWith(DETAIL));
    }
    Set<String> edited =
        differences.stream()
            .filter(name -> name.startsWith(TIMES) && names.contains(name))
            .collect(Collectors.toSet());
    if (!edited.isEmpty() && vouched.containsAll(edited)) {
      differences.removeIf(name -> name.startsWith(TIMES));
    }
    return differences;
  }
}
