package dev.tidemark.report.text;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Names;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** One report on several specs. */
public record GateReport(List<Entry> entries) {
  /** From the best to the worst, which decides for all. */
  public enum Answer {
    PASS,
    RUNNING,
    INCONCLUSIVE,
    ERROR,
    FAIL;

    @Override
    public String toString() {
      return Names.of(this);
    }
  }

  /** What became of one spec. */
  public sealed interface Entry {
    String spec();

    Answer answer();
  }

  public record Tested(String spec, RunReport report) implements Entry {
    @Override
    public Answer answer() {
      return Answer.valueOf(report.run().outcome().name());
    }
  }

  /** A spec that could not be read, or whose pipeline was refused. */
  public record Untested(String spec, String error) implements Entry {
    @Override
    public Answer answer() {
      return Answer.ERROR;
    }
  }

  public Answer answer() {
    return Collections.max(entries.stream().map(Entry::answer).toList());
  }

  public List<RunReport> runs() {
    return only(Tested.class).stream().map(Tested::report).toList();
  }

  public List<Untested> untested() {
    return only(Untested.class);
  }

  private <T> List<T> only(Class<T> kind) {
    return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** The runs that did not pass come last, before the overview, where a log shows them. */
  public String text(Style style, boolean verbose) {
    StringBuilder passes = new StringBuilder();
    StringBuilder others = new StringBuilder();
    for (RunReport each : runs()) {
      (each.run().outcome() == RunStatus.Result.PASS ? passes : others)
          .append(
              verbose
                  ? each.text(style).brief(each.run(), each.problems())
                  : new ShortText(each, style).render())
          .append('\n');
    }
    return passes.append(others).append(overview(style)).toString();
  }

  /** Each error, a line for each spec, and the answer. */
  public String overview(Style style) {
    StringBuilder text = new StringBuilder();
    untested()
        .forEach(
            each ->
                text.append(
                    Style.inert("ERROR  " + each.spec + "\n" + each.error.indent(2) + "\n")));
    Table table = new Table(List.of("outcome", "spec", "trials", "shared with"));
    for (Entry entry : entries) {
      RunStatus run = entry instanceof Tested tested ? tested.report.run() : null;
      table.add(
          List.of(
              entry.answer().toString(),
              entry.spec(),
              run == null ? "none" : RunText.counts(run),
              run == null || run.sharedWith() == null ? "" : run.sharedWith()));
    }
    String counts =
        Arrays.stream(Answer.values())
            .filter(answer -> count(answer) > 0)
            .map(answer -> count(answer) + " " + answer)
            .collect(Collectors.joining(", "));
    return text.append(table.render(style))
        .append('\n')
        .append(style.bold(answer().toString().toUpperCase(Locale.ROOT)))
        .append("  %s: %s\n".formatted(Figures.count(entries.size(), "pipeline"), counts))
        .toString();
  }

  private long count(Answer answer) {
    return entries.stream().filter(entry -> entry.answer() == answer).count();
  }
}
