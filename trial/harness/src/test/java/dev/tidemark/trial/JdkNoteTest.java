package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.JdkNote;
import java.util.List;
import org.junit.jupiter.api.Test;

class JdkNoteTest {
  @Test
  void bothJdksAreNamedOnlyIfTheyAreKnownToDiffer() {
    List<String> notes = List.of("Real: the job", JdkNote.of(25));

    assertThat(JdkNote.difference(notes, 17).orElseThrow()).contains("JDK 17", "JDK 25");
    assertThat(JdkNote.difference(notes, 25)).isEmpty();
    assertThat(JdkNote.difference(notes.subList(0, 1), 17)).isEmpty();
  }
}
