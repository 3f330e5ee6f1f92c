package dev.tidemark.sim.spi;

import dev.tidemark.spec.Assumption;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope.Assumed;
import dev.tidemark.verdict.Scope.Gap;
import dev.tidemark.verdict.Target;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
  private final Set<Gap> gaps = new LinkedHashSet<>();
  private final Set<Target> targets = new LinkedHashSet<>();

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
   * no pass, so it is only for that whose absence stops a job before any wrong row, or for what
   * every job needs and no code of its own can bring about.
   */
  public void trusted(String key, String value) {
    trusted.add(new Assumed(key, value));
  }

  public List<Assumed> trusted() {
    return List.copyOf(trusted);
  }

  /** Something that this trial does not put to the test. A finding still fails it. */
  public void untested(Gap gap) {
    gaps.add(gap);
  }

  /** Something that some trial of a run must meet, and whether this one has. */
  public void owed(Target target) {
    targets.add(target);
  }

  public List<Target> targets() {
    return List.copyOf(targets);
  }

  /** Something that the job writes, and that the contract does not speak of. */
  public void leftOut(String what) {
    untested(GapKind.UNNAMED.of(what, "the contract does not name them"));
  }

  public List<Gap> gaps() {
    return List.copyOf(gaps);
  }

  /** Those that are not modelled come first. */
  public List<Hazard> all() {
    return List.copyOf(all);
  }
}
