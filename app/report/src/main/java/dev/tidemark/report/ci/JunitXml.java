package dev.tidemark.report.ci;

import static dev.tidemark.report.html.Html.tag;

import dev.tidemark.protocol.message.Problem;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.report.html.Html;
import dev.tidemark.report.text.GateReport;
import dev.tidemark.report.text.ProblemText;
import dev.tidemark.report.text.RunText;
import dev.tidemark.report.text.ScopeText;
import dev.tidemark.report.text.Style;
import java.util.ArrayList;
import java.util.List;

/**
 * A run as one JUnit test suite. Seeds differ from commit to commit, so a test is a problem, whose
 * name stays, and one more stands for the gate itself. It is green only on a pass.
 */
public final class JunitXml {
  private static final String GATE = "every trial passes";

  private JunitXml() {}

  public static String of(RunStatus run, RunText text, List<Problem> problems) {
    return document(List.of(suite(run, text, problems)));
  }

  /** A suite for each spec. */
  public static String of(GateReport gate) {
    List<Html> suites = new ArrayList<>();
    gate.runs()
        .forEach(each -> suites.add(suite(each.run(), each.text(Style.PLAIN), each.problems())));
    for (GateReport.Untested each : gate.untested()) {
      Html test = testCase(each.spec(), GATE).add(trouble("error", "not tested", each.error()));
      suites.add(counted(tag("testsuite", test), each.spec(), 1, 0, 1));
    }
    return document(suites);
  }

  private static String document(List<Html> suites) {
    return "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + tag("testsuites", suites) + "\n";
  }

  private static Html suite(RunStatus run, RunText text, List<Problem> problems) {
    List<Html> cases = new ArrayList<>();
    boolean failed = run.outcome() == RunStatus.Result.FAIL;
    boolean passed = run.outcome() == RunStatus.Result.PASS;
    Html gate = testCase(run.pipeline(), GATE);
    if (!passed) {
      gate.add(
          trouble(
              failed ? "failure" : "error",
              run.outcome() + ": " + RunText.counts(run),
              text.brief(run, problems)));
    }
    cases.add(gate.add(tag("system-out", text.summary(run, problems))));
    for (Problem problem : problems) {
      String message =
          problem.finding().kind().meaning() + " (" + ProblemText.shares(problem) + ")";
      cases.add(
          testCase(run.pipeline(), problem.name())
              .add(trouble("failure", message, text.problem(problem, run))));
    }
    Long endedAtMillis = run.timing().endedAtMillis();
    long millis = endedAtMillis == null ? 0 : endedAtMillis - run.timing().acceptedAtMillis();
    return counted(
            tag("testsuite", properties(run), cases),
            run.pipeline(),
            cases.size(),
            problems.size() + (failed ? 1 : 0),
            passed || failed ? 0 : 1)
        .with("time", millis / 1000.0);
  }

  private static Html counted(Html suite, String pipeline, int tests, int failures, int errors) {
    return suite
        .with("name", "tidemark." + pipeline)
        .with("tests", tests)
        .with("failures", failures)
        .with("errors", errors)
        .with("skipped", 0);
  }

  private static Html properties(RunStatus run) {
    Html properties = tag("properties");
    ScopeText.facts(run.scope(), run.sets())
        .forEach(
            (label, value) ->
                properties.add(
                    tag("property").with("name", label).with("value", value.replace("\n", " | "))));
    return properties;
  }

  private static Html testCase(String pipeline, String name) {
    return tag("testcase").with("classname", "tidemark." + pipeline).with("name", name);
  }

  private static Html trouble(String element, String message, String details) {
    return tag(element, details).with("message", message);
  }
}
