package dev.tidemark.spec;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The words that begin a remark by which a spec says that its lines came from the job itself. */
public enum DraftMark {
  /** On a line that {@code init} copied or guessed. No run passes while one is left. */
  CONFIRM("CONFIRM"),
  /** The kind of {@link #CONFIRM} for a line that checks less, which only an edit takes off. */
  BY_HAND("CONFIRM BY HAND"),
  /** What {@code confirm} leaves, so that a pass can say where its contract came from. */
  COPIED("COPIED FROM THE JOB");

  private final String words;
  private final String regex;

  DraftMark(String words) {
    this.words = words;
    regex = "(?m)(^|\\s)# " + words + "\\b";
  }

  static Set<DraftMark> among(List<String> texts) {
    return Stream.of(values())
        .filter(mark -> texts.stream().anyMatch(mark::isIn))
        .collect(Collectors.toSet());
  }

  public boolean isIn(String text) {
    return Pattern.compile(regex).matcher(text).find();
  }

  @Override
  public String toString() {
    return words;
  }
}
