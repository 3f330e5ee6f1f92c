package dev.tidemark.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * What the corpus keeps of one verdict. It is read from JSON, so that any release can give it.
 *
 * @param outcome a verdict's, or {@code refused} or {@code died} if the job got none
 * @param answers the five answers, each as its first letter
 * @param digests the beginnings of the trace's and the output's
 * @param checksum of the whole verdict, with its words and its coverage
 */
record Entry(
    long seed,
    String outcome,
    String ending,
    List<String> kinds,
    String answers,
    String digests,
    String checksum,
    List<String> notChecked) {
  private static final List<String> CHECKS =
      List.of(
          "totalsRight",
          "lateEventsRouted",
          "nothingWrittenTwice",
          "nothingLost",
          "lineageReconciles");

  static Entry of(JsonNode verdict) {
    CRC32 checksum = new CRC32();
    checksum.update(verdict.toString().getBytes(UTF_8));
    return new Entry(
        verdict.path("seed").asLong(),
        verdict.path("outcome").asText(),
        verdict.path("ending").asText("-"),
        sorted(verdict.path("findings"), "kind"),
        CHECKS.stream()
            .map(check -> beginning(verdict.path("checks").path(check), 1))
            .collect(Collectors.joining()),
        beginning(verdict.path("traceSha256"), 6)
            + "/"
            + beginning(verdict.path("outputSha256"), 6),
        "%08x".formatted(checksum.getValue()),
        sorted(verdict.path("notChecked"), "what"));
  }

  private static List<String> sorted(JsonNode items, String field) {
    return items.valueStream().map(item -> item.path(field).asText()).distinct().sorted().toList();
  }

  private static String beginning(JsonNode text, int length) {
    return text.isTextual() ? text.asText().substring(0, length) : "-";
  }

  /** What must not change unless the meaning of a check does. */
  String judgement() {
    return String.join(
        " ", outcome, ending, kinds.isEmpty() ? "-" : String.join(",", kinds), answers);
  }

  /** As {@link Frozen} has it, less the gaps that all of the job's seeds share. */
  String line(List<String> shared) {
    return Stream.concat(
            Stream.of(seed + " " + judgement() + " " + digests + " " + checksum),
            notChecked.stream().filter(gap -> !shared.contains(gap)))
        .collect(Collectors.joining(Frozen.BAR));
  }

  static Entry parse(String line, List<String> shared) {
    List<String> parts = Frozen.parts(line);
    String[] words = parts.get(0).split(" ", -1);
    if (words.length != 7) {
      throw new IllegalArgumentException("This is no frozen verdict: " + line);
    }
    return new Entry(
        Long.parseLong(words[0]),
        words[1],
        words[2],
        words[3].equals("-") ? List.of() : List.of(words[3].split(",", -1)),
        words[4],
        words[5],
        words[6],
        Stream.concat(shared.stream(), parts.stream().skip(1)).sorted().toList());
  }
}
