package dev.tidemark.sim.spi;

import dev.tidemark.spec.Assumption;
import dev.tidemark.verdict.Check;
import dev.tidemark.verdict.Scope.Assumed;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Where an engine, a binding or the simulator says what bears on this job's results. Report a
 * hazard whether or not the spec assumes it. Saying a thing twice changes nothing.
 */
public final class Hazards {
  private final Set<Hazard> all =
      new TreeSet<>(
          Comparator.comparing(Hazard::modelled)
              .thenComparing(Hazard::name)
              .thenComparing(Hazard::detail));
  private final Set<Hazard> missed = new LinkedHashSet<>();
  private final Set<Hazard> met = new LinkedHashSet<>();
  private final Set<Assumed> trusted = new LinkedHashSet<>();
  private final Map<String, String> untried = new TreeMap<>();
  private final Map<String, String> owed = new TreeMap<>();
  private final SortedSet<String> leftOut = new TreeSet<>();
  private final Map<Check, SortedSet<String>> notChecked = new EnumMap<>(Check.class);

  /** The hazard applies to this job, and trials exercise it unless the spec assumes it away. */
  public void exercised(Assumption assumption, String detail) {
    all.add(new Hazard(assumption, null, true, detail));
  }

  /** The hazard applies and no trial exercises it, so none passes until the spec assumes it. */
  public void notModelled(Assumption assumption, String detail) {
    all.add(new Hazard(assumption, null, false, detail));
  }

  /** The same, of one output or setting. */
  public void notModelled(Assumption assumption, String subject, String detail) {
    all.add(new Hazard(assumption, subject, false, detail));
  }

  /**
   * The hazard is simulated, but did not come about in this trial. If it does in none, the run is
   * inconclusive until the spec assumes it.
   */
  public void missed(Assumption assumption, String subject, String detail) {
    Hazard hazard = new Hazard(assumption, subject, true, detail);
    all.add(hazard);
    missed.add(hazard);
  }

  /** The very hazard that another trial may report as {@link #missed} has come about. */
  public void met(Assumption assumption, String subject, String detail) {
    met.add(new Hazard(assumption, subject, true, detail));
  }

  public List<Hazard> met() {
    return List.copyOf(met);
  }

  public List<Hazard> missed() {
    return List.copyOf(missed);
  }

  /**
   * The job needs this of its surroundings, and trials grant it. It is listed as assumed, and bars
   * no pass, so it is only for that whose absence stops a job before any wrong row.
   */
  public void trusted(String key, String value) {
    trusted.add(new Assumed(key, value));
  }

  public List<Assumed> trusted() {
    return List.copyOf(trusted);
  }

  /**
   * The answer is not put to the test, and so is not {@code pass}. A finding still fails it.
   *
   * @param why a short clause that is the same for every seed, such as "the sink of alerts is
   *     replaced"
   */
  public void notChecked(Check check, String why) {
    notChecked.computeIfAbsent(check, unused -> new TreeSet<>()).add(why);
  }

  /** This seed does not try something that others do. A run with none of those lists it. */
  public void untried(String what, String why) {
    untried.put(what, why);
  }

  /** The same, of something that the spec asks for. A run with none of those does not pass. */
  public void owed(String what, String why) {
    owed.put(what, why);
  }

  public Map<String, String> owed() {
    return Collections.unmodifiableMap(owed);
  }

  public Map<String, String> untried() {
    return Collections.unmodifiableMap(untried);
  }

  /** Something that the job writes, and that the contract does not speak of. */
  public void leftOut(String what) {
    leftOut.add(what);
  }

  public SortedSet<String> leftOut() {
    return Collections.unmodifiableSortedSet(leftOut);
  }

  /** Those that are not modelled come first. */
  public List<Hazard> all() {
    return List.copyOf(all);
  }

  public Map<Check, SortedSet<String>> notChecked() {
    return Collections.unmodifiableMap(notChecked);
  }
}
