package dev.tidemark.spec.expression;

import java.util.HashSet;
import java.util.Set;

/** Notes which boundaries one trial's formulas have met. Once all are, it costs nothing. */
public final class BoundaryWatch {
  /** Looks at the registers of one program after each run. */
  public final class Watcher {
    private final Boundary[] unmet;
    private int count;

    private Watcher(Program program) {
      unmet = program.boundaries().toArray(Boundary[]::new);
      count = unmet.length;
    }

    public void look(long[] registers) {
      for (int i = count - 1; i >= 0; i--) {
        if (unmet[i].isMet(registers[unmet[i].left], registers[unmet[i].right])) {
          meet(i);
        }
      }
    }

    public void look(long[][] columns, int from, int to) {
      for (int i = count - 1; i >= 0; i--) {
        Boundary boundary = unmet[i];
        for (int row = from; row < to; row++) {
          if (boundary.isMet(columns[boundary.left][row], columns[boundary.right][row])) {
            meet(i);
            break;
          }
        }
      }
    }

    private void meet(int place) {
      met.add(unmet[place]);
      unmet[place] = unmet[--count];
    }
  }

  private final Set<Boundary> met = new HashSet<>();

  public Watcher of(Program program) {
    return new Watcher(program);
  }

  public boolean hasMet(Boundary boundary) {
    return met.contains(boundary);
  }
}
