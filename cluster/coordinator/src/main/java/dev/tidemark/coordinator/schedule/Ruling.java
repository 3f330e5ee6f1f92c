package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.confirmation.Word;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's judgement of one result, which the state machine cannot make. */
public sealed interface Ruling {
  /**
   * The result is not saved.
   *
   * @param word is logged in its place; null if the result counts for nothing
   */
  record Withhold(@Nullable Word word) implements Ruling {}

  /**
   * The result goes to the state, which saves it if it is conclusive or confirmed.
   *
   * @param confirmed an inconclusive result was seen widely enough to blame the trial
   * @param alone it counts as a recheck even on the machine of the saved verdict
   * @param locating the result does not end its seed's recheck
   * @param decision null unless the result closes a seed whose failure waited for a witness
   */
  record Save(boolean confirmed, boolean alone, boolean locating, @Nullable Decision decision)
      implements Ruling {
    public Save(boolean confirmed, boolean alone, boolean locating) {
      this(confirmed, alone, locating, null);
    }
  }

  /**
   * What ends the wait for a witness.
   *
   * @param beside earlier executions, which are saved after the result in the same entry
   * @param erratic they differ, so a recheck must still look for where they part
   */
  record Decision(List<Word> beside, boolean erratic) {
    static final Decision ALONE = new Decision(List.of(), false);
  }
}
