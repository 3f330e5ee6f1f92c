package dev.tidemark.query.sql;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Refuses what no test holds to Flink. */
final class Accepted {
  private static final List<String> NAMES = Form.all().stream().map(Form::name).distinct().toList();
  private static final Set<String> KNOWN = Set.copyOf(NAMES);
  private static final Pattern KIND = Pattern.compile("\\b[a-z]+\\b");
  private static final int MOST_SUGGESTED = 6;

  private Accepted() {}

  static void require(String form) {
    if (KNOWN.contains(form) || (form.contains("null") && fitsWithNulls(form))) {
      return;
    }
    String near =
        NAMES.stream()
            .filter(name -> shape(name).equals(shape(form)))
            .limit(MOST_SUGGESTED)
            .collect(Collectors.joining("; "));
    throw new IllegalArgumentException(
        "%s is not known to mean what it means in Flink. %s"
            .formatted(
                form,
                near.isEmpty()
                    ? "docs/query-forms.txt lists what a query can use, and a model can compute anything"
                    : "Cast its operands, as for " + near));
  }

  /** A bare {@code NULL} is of any kind. */
  private static boolean fitsWithNulls(String form) {
    Pattern any = Pattern.compile(Pattern.quote(form).replace("null", "\\E[a-z]+\\Q"));
    return NAMES.stream().anyMatch(any.asMatchPredicate());
  }

  private static String shape(String form) {
    return KIND.matcher(form).replaceAll("_");
  }
}
