package dev.tidemark.spec;

import dev.tidemark.spec.WorkloadSpec.Feed;
import dev.tidemark.spec.WorkloadSpec.Skew;
import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Grid;
import dev.tidemark.spec.contract.Life;
import dev.tidemark.spec.contract.Sample;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.spec.fields.Mapping;
import dev.tidemark.spec.fields.Room;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.spec.yaml.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code workload} section, many of whose defaults follow from the contract. */
final class WorkloadReader {
  private static final double PARTNER_SHARE = 0.025;
  private static final double FOLLOWED_SHARE = 0.75;
  private static final double CORRUPT_SHARE = 0.0002;
  private static final double RESENT_SHARE = 0.02;
  private static final double FAR_AHEAD_SHARE_IF_SET_ASIDE = 0.5;
  private static final int WINDOWS = 120;
  private static final long SHORTEST_USUAL_SPAN_MILLIS = 600_000;
  private static final String NOTHING_LATE =
      "with 'compare' nothing may be late, since faults rightly change which events are";
  private static final int MAX_ONLY = 1_000_000;
  private static final long MAX_SPAN_MILLIS = 3_650 * 86_400_000L;

  private final Node node;
  private final Node contractInputs;
  private final Contract contract;
  private final boolean compared;
  private final boolean fixedPartitions;
  private final boolean noNullValues;
  private final List<String> bounded;

  WorkloadReader(Node root, Contract contract) {
    this.node = root.at("workload");
    this.contractInputs = root.at("contract").at("inputs");
    this.fixedPartitions = root.at("assume").at(Assumption.FIXED_PARTITIONS.toString()).asBoolean();
    this.noNullValues = root.at("assume").at(Assumption.NO_NULL_VALUES.toString()).asBoolean();
    this.bounded = root.at("pipeline").at("bounded").list(Node::text);
    this.contract = contract;
    this.compared = contract.basis() == Contract.Basis.FAULT_FREE;
  }

  static Skew skew(String text) {
    String[] words = text.strip().split("\\h+", 2);
    boolean alone = words.length == 1;
    if (words[0].equals("uniform") && alone) {
      return new Skew(0, 0);
    }
    if (words[0].equals("hot")) {
      return new Skew(0, alone ? 0.5 : Quantities.share(words[1]));
    }
    if (!words[0].equals("zipf")) {
      throw new Mistake(Nearest.unknown("skew", text, List.of("uniform", "zipf 1.0", "hot 50%")));
    }
    double exponent = alone ? 1 : Quantities.number(words[1]).doubleValue();
    if (exponent < 0 || exponent > 10) {
      throw new Mistake("Zipf's exponent must be from 0 to 10");
    }
    return new Skew(exponent, 0);
  }

  WorkloadSpec read() {
    node.at("inputs")
        .entries()
        .forEach(
            (name, feed) -> {
              if (!contract.inputs().containsKey(name)) {
                throw feed.error(Nearest.unknown("input", name, contract.inputs().keySet()));
              }
            });
    Map<String, Feed> feeds = new LinkedHashMap<>();
    contract.inputs().forEach((name, input) -> feeds.put(name, feed(name, input)));
    if (Math.abs(feeds.values().stream().mapToDouble(Feed::share).sum() - 1) > 1e-9) {
      throw node.at("inputs").error("the inputs' shares must add up to 100%");
    }
    Node only = node.at("only");
    if (only.items().size() > MAX_ONLY) {
      throw only.error("it lists at most " + MAX_ONLY + " events");
    }

    WorkloadSpec workload =
        new WorkloadSpec(
            node.at("events").asLong(),
            keys(Objects.requireNonNull(contract.inputs().get(contract.mainInput()))),
            spanMillis(),
            node.at("delays").as(WorkloadSpec.Delays.class),
            edges(feeds.values().stream().anyMatch(feed -> feed.late() + feed.tooLate() > 0)),
            feeds,
            node.at("generator").textOrNull(),
            null,
            null,
            null);
    if (workload.spanMillis() > WorkloadSpec.MAX_SPAN_IN_AN_INT_MILLIS) {
      contract.inputs().values().forEach(this::requireRoomForLaterTimes);
    }
    return only.given() ? workload.withOnly(only.list(Node::asLong)) : workload;
  }

  private void requireRoomForLaterTimes(Contract.Input input) {
    for (Contract.Version version : input.versions()) {
      Map<String, Column> columns = version.wire().columns();
      for (Mapping mapping : version.mappings()) {
        Field field = input.fields().get(input.indexOf(mapping.field()));
        if (field.draw() == Field.Draw.TIME
            && Room.of(field, mapping, columns.get(mapping.column())).max() < field.max()) {
          throw node.at("span")
              .error(
                  "'%s' has no room for times past 2038, so the span is at most 2000d"
                      .formatted(mapping.column()));
        }
      }
    }
  }

  private int keys(Contract.Input input) {
    return input.keyCount(node.at("keys").asInt());
  }

  private Map<String, Double> edges(boolean anyLate) {
    Map<String, Double> shares = new LinkedHashMap<>();
    Node all = node.at("edges").at("all");
    for (Edge edge : Edge.values()) {
      Node own = node.at("edges").at(edge.toString());
      if (compared && edge.makesLate() && own.given() && own.asDouble() > 0) {
        throw own.error(NOTHING_LATE);
      }
      double share = (own.given() || !all.given() ? own : all).asDouble();
      if (edge == Edge.NEGATIVE_TIME && !contract.queried().isEmpty()) {
        if (own.given() && share > 0) {
          throw own.error("the windows of a query begin in 1970");
        }
        share = 0;
      }
      if (edge == Edge.FAR_AHEAD && !own.given() && !all.given() && setsFarAheadAside()) {
        share = FAR_AHEAD_SHARE_IF_SET_ASIDE;
      }
      shares.put(edge.toString(), edge.makesLate() && !anyLate && !own.given() ? 0 : share);
    }
    return shares;
  }

  private boolean setsFarAheadAside() {
    return contractInputs.at(contract.mainInput()).at("max-ahead").given();
  }

  private Feed feed(String name, Contract.Input input) {
    boolean main = name.equals(contract.mainInput());
    int partitions = setting(name, "partitions", Node::asInt, main ? 4 : 1);
    double share = share(name);
    double usualLate = compared && !node.at("late").given() ? 0 : node.at("late").asDouble();
    double usualTooLate =
        node.at("too-late").given() ? node.at("too-late").asDouble() : usualLate / 10;
    boolean table = input.changelog() != null;
    boolean mayBeLate = !table && !isSampledInOrder(input);
    boolean windowed = mayBeLate && (main || reaches(name, Stage.Kind.WINDOW));
    boolean partners = mayBeLate && isAPartnerByTime(name);
    double lateAsAsked = setting(name, "late", Node::asDouble, windowed ? usualLate : 0);
    double late = setting(name, "late", Node::asDouble, windowed || partners ? usualLate : 0);
    double tooLate = setting(name, "too-late", Node::asDouble, windowed ? usualTooLate : 0);
    boolean routed = contractInputs.at(name).at("unreadable").given();
    // No codec reads a null value, whichever bytes it does.
    boolean damageable = !noNullValues || !input.versions().get(0).wire().freeForm();
    double few = Math.min(0.01, Math.max(CORRUPT_SHARE, 4 / (share * node.at("events").asLong())));
    double corrupt = setting(name, "corrupt", Node::asDouble, routed && damageable ? few : 0);
    Node place = Objects.requireNonNullElse(node.at("inputs").entries().get(name), node);
    if (corrupt > 0 && !(routed && damageable)) {
      throw place
          .at("corrupt")
          .error(
              damageable
                  ? "say where they go, with 'unreadable' in the contract's input"
                  : "Tidemark cannot know which bytes your codec fails to read, and null values are assumed away");
    }
    if (compared && late + tooLate > 0) {
      throw place.error(NOTHING_LATE);
    }
    boolean ordered =
        table || (input.life() != null && input.life().inOrder()) || isSampledInOrder(input);
    boolean byKey = setting(name, "by-key", Node::asBoolean, compared || ordered);
    if (isSampledInOrder(input) && !byKey) {
      throw place
          .at("by-key")
          .error("with no watermarks, only one partition keeps the order of a sampled key");
    }
    boolean preloaded = setting(name, "preloaded", Node::asBoolean, false);
    if (preloaded && (main || (!compared && contract.accountsFor(name)))) {
      throw place
          .at("preloaded")
          .error(
              "only rules can be preloaded: not the first input, nor one that a window, join or model takes");
    }
    if (late + tooLate + corrupt > 1) {
      throw place.error("late, too-late and corrupt events add up to more than 100%");
    }
    List<Double> weights =
        setting(
            name,
            "weights",
            given -> weights(given, partitions),
            usualWeights(input, partitions, byKey));
    // A new partition's first events come late, since it takes a while to be found. A few
    // late partners are no reason to demand that.
    boolean growing =
        !fixedPartitions
            && lateAsAsked + tooLate > 0
            && !bounded.contains(name)
            && lastIsOneOfSeveral(partitions, weights);
    Feed feed =
        new Feed(
            partitions,
            share,
            weights,
            setting(
                name,
                "skew",
                skew -> skew.as(Skew.class),
                main ? node.at("skew").as(Skew.class) : new Skew(0, 0)),
            late,
            tooLate,
            corrupt,
            setting(name, "versions", shares -> versions(shares, input), List.of()),
            byKey,
            preloaded,
            growing,
            resends(name, input));
    ChangelogChecks.check(place, input, feed, keys(input));
    return feed;
  }

  private static boolean isSampledInOrder(Contract.Input input) {
    return input.sample() != null && input.watermarks().unstated();
  }

  private static boolean lastIsOneOfSeveral(int partitions, List<Double> weights) {
    return weights.isEmpty()
        ? partitions > 1
        : weights.get(partitions - 1) > 0 && weights.stream().filter(each -> each > 0).count() > 1;
  }

  /** Such a join says what becomes of a late partner, so some must be. */
  private boolean isAPartnerByTime(String input) {
    Graph graph = contract.graph();
    return graph != null
        && Stream.of(Stage.JoinKind.AS_OF, Stage.JoinKind.INTERVAL)
            .anyMatch(kind -> !graph.joinsWith(input, kind).isEmpty());
  }

  /** Whether an input's events reach a stage of this kind, and not only as a join's partners. */
  private boolean reaches(String input, Stage.Kind kind) {
    Graph graph = contract.graph();
    return graph != null
        && graph.stages().values().stream()
            .filter(stage -> stage.kind() == kind)
            .flatMap(stage -> graph.upstreamOf(stage.name()).stream())
            .anyMatch(stage -> stage.from().contains(input));
  }

  private WorkloadSpec.@Nullable Resends resends(String name, Contract.Input input) {
    boolean deduplicated = input.deduplicateBy() != null;
    if (deduplicated && compared) {
      throw contractInputs
          .at(name)
          .at("deduplicate-by")
          .error("'compare' cannot check it, since a job would count a repeat without faults too");
    }
    Sample sample = input.sample();
    double usual =
        deduplicated || input.fromDebezium() || reaches(name, Stage.Kind.DEDUPLICATION)
            ? RESENT_SHARE
            : sample == null ? 0 : sample.resentShare();
    double share = setting(name, "resent", Node::asDouble, usual);
    // A comparison can blame no difference on the faults if a record was late.
    boolean atOnce =
        sample != null
            && compared
            && contract.hasEventTime(name)
            && !setting(name, "resent", any -> true, false);
    long withinMillis =
        atOnce ? WorkloadSpec.Resends.AT_ONCE : WorkloadSpec.Resends.USUALLY_WITHIN_MILLIS;
    return share == 0
        ? null
        : new WorkloadSpec.Resends(
            share, setting(name, "resent-within", Node::asLong, withinMillis));
  }

  /**
   * Leaves a partition empty if no key is left for it. Where one watermark serves several
   * partitions, catching up after a restore makes events late, so a comparison fills only one.
   */
  private List<Double> usualWeights(Contract.Input input, int partitions, boolean byKey) {
    int filled =
        compared && !input.watermarks().perPartition() ? 1 : byKey ? keys(input) : partitions;
    return filled >= partitions
        ? List.of()
        : IntStream.range(0, partitions).mapToObj(p -> p < filled ? 1.0 : 0.0).toList();
  }

  private double share(String name) {
    if (!name.equals(contract.mainInput())) {
      if (sampledRows(name) > 0) {
        double unsampled =
            contract.inputs().keySet().stream()
                .filter(other -> sampledRows(other) == 0)
                .mapToDouble(this::share)
                .sum();
        double all = contract.inputs().keySet().stream().mapToDouble(this::eventsPerCopy).sum();
        return Math.max(0, 1 - unsampled) * eventsPerCopy(name) / all;
      }
      if (eventsPerLifeOfTheFirst(name) > 0) {
        double all =
            contract.inputs().keySet().stream().mapToDouble(this::eventsPerLifeOfTheFirst).sum();
        double others =
            PARTNER_SHARE
                * contract.inputs().keySet().stream()
                    .filter(other -> eventsPerLifeOfTheFirst(other) == 0)
                    .count();
        return setting(
            name, "share", Node::asDouble, (1 - others) * eventsPerLifeOfTheFirst(name) / all);
      }
      // A sparse input holds a window's watermark so far back that no event is late.
      long windowed =
          contract.inputs().keySet().stream()
              .filter(input -> reaches(input, Stage.Kind.WINDOW))
              .count();
      boolean alike = reaches(name, Stage.Kind.WINDOW);
      return setting(
          name,
          "share",
          Node::asDouble,
          alike
              ? (1 - PARTNER_SHARE * (contract.inputs().size() - windowed)) / Math.max(2, windowed)
              : wakefulShare(name));
    }
    double others =
        contract.inputs().keySet().stream()
            .filter(other -> !other.equals(name))
            .mapToDouble(this::share)
            .sum();
    return setting(name, "share", Node::asDouble, Math.max(0, 1 - others));
  }

  /**
   * How many events an input needs for each life of the first, or 0 if its own are not tied to
   * those. One that follows them gets too few in every seed, so that it seldom lacks a life to
   * follow.
   */
  private double eventsPerLifeOfTheFirst(String name) {
    Life life = Objects.requireNonNull(contract.inputs().get(name)).life();
    if (life == null) {
      return 0;
    }
    if (name.equals(contract.mainInput())) {
      return life.usualEvents(true);
    }
    boolean follows = life.after() != null && life.after().input().equals(contract.mainInput());
    return follows ? FOLLOWED_SHARE * life.usualEvents(false) : 0;
  }

  /**
   * The size of an input's sample, if it is copied as often as the first input's is; or else 0.
   * That keeps their shared keys and ids together.
   */
  private int sampledRows(String name) {
    Sample main = Objects.requireNonNull(contract.inputs().get(contract.mainInput())).sample();
    Sample own = Objects.requireNonNull(contract.inputs().get(name)).sample();
    boolean stated =
        !name.equals(contract.mainInput()) && setting(name, "share", any -> true, false);
    return main == null
            || own == null
            || (own.renamed().isEmpty() && !name.equals(contract.mainInput()))
            || stated
        ? 0
        : own.rows().size();
  }

  /** Resends take events too. A record that was picked to be one is never repeated itself. */
  private double eventsPerCopy(String name) {
    WorkloadSpec.Resends resends =
        resends(name, Objects.requireNonNull(contract.inputs().get(name)));
    double picked = resends == null ? 0 : resends.share();
    return sampledRows(name) / (1 - picked * (1 - picked));
  }

  /** Under {@code compare} no input may go idle beside another, or its next event would be late. */
  private double wakefulShare(String name) {
    boolean stated =
        node.at("inputs").entries().values().stream().anyMatch(feed -> feed.at("share").given());
    double needed = spanMillis() / wakefulSpanMillis(name);
    return stated
        ? PARTNER_SHARE
        : Math.max(PARTNER_SHARE, Math.min(needed, 1.0 / contract.inputs().size()));
  }

  /** For how long all of the workload's events would keep an input awake, if it has to be. */
  private double wakefulSpanMillis(String name) {
    double gapMillis =
        Feed.wakefulGapMillis(Objects.requireNonNull(contract.inputs().get(name)).watermarks());
    return compared && gapMillis > 0 && !setting(name, "preloaded", Node::asBoolean, false)
        ? gapMillis * node.at("events").asLong()
        : Double.POSITIVE_INFINITY;
  }

  private long spanMillis() {
    if (node.at("span").given()) {
      return node.at("span").asLong();
    }
    int inputs = contract.inputs().size();
    return contract.inputs().keySet().stream()
        .filter(any -> inputs > 1)
        .mapToLong(
            name -> Math.max(SHORTEST_USUAL_SPAN_MILLIS, (long) (wakefulSpanMillis(name) / inputs)))
        .reduce(usualSpanMillis(contract), Math::min);
  }

  private static List<Double> weights(Node weights, int partitions) {
    List<Double> values = weights.list(Node::asDouble);
    if (values.size() != partitions || values.stream().allMatch(weight -> weight == 0)) {
      throw weights.error(
          "give one weight for each of the " + partitions + " partitions, not all 0");
    }
    return values;
  }

  private static List<Double> versions(Node shares, Contract.Input input) {
    List<String> names = input.versions().stream().map(Contract.Version::name).toList();
    shares
        .entries()
        .forEach(
            (name, share) -> {
              if (!names.contains(name)) {
                throw share.error(Nearest.unknown("version", name, names));
              }
            });
    Map<String, Double> given = shares.map(Node::asDouble);
    if (Math.abs(given.values().stream().mapToDouble(share -> share).sum() - 1) > 0.011) {
      throw shares.error("the versions' shares must add up to 100%");
    }
    for (String name : names) {
      if (!given.containsKey(name)) {
        throw shares.error(
            "version %s has no share, so it would not be tested. Give it one, or '%1$s: 0' to leave it out"
                .formatted(name));
      }
    }
    return names.stream().map(name -> given.getOrDefault(name, 0.0)).toList();
  }

  private <T> T setting(String input, String key, Function<Node, T> read, T fallback) {
    @Nullable Node feed = node.at("inputs").entries().get(input);
    return feed != null && feed.at(key).given() ? read.apply(feed.at(key)) : fallback;
  }

  static long usualSpanMillis(Contract contract) {
    return Math.min(MAX_SPAN_MILLIS, WINDOWS * Grid.of(contract).slideMillis());
  }
}
