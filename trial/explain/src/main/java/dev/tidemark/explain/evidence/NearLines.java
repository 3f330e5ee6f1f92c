package dev.tidemark.explain.evidence;

import dev.tidemark.verdict.Texts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The last lines of a job's log up to a moment, and the first few after it. */
final class NearLines implements Consumer<LogLines.Line> {
  private static final int BEFORE = 12;
  private static final int AFTER = 3;
  private static final int LINES_OF_AN_ENTRY = 4;
  private static final int LINE_CHARACTERS = 300;

  private final long atMillis;
  private final Deque<String> kept = new ArrayDeque<>();
  private int later;

  NearLines(long atMillis) {
    this.atMillis = atMillis;
  }

  @Override
  public void accept(LogLines.Line line) {
    if (line.atMillis() <= atMillis && kept.size() >= BEFORE) {
      kept.removeFirst();
    }
    if (line.atMillis() <= atMillis || later++ < AFTER) {
      kept.add(line.text());
    }
  }

  List<String> lines() {
    return kept.stream()
        .flatMap(entry -> entry.lines().limit(LINES_OF_AN_ENTRY))
        .map(line -> Texts.start(line.replace("\t", "    "), LINE_CHARACTERS))
        .toList();
  }
}
