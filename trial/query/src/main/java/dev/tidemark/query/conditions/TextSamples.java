package dev.tidemark.query.conditions;

import dev.tidemark.query.run.Formula;
import dev.tidemark.query.sql.Program;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Finds texts that pass a test, and like ones that fail it. It guesses from the test's constants,
 * and lets the query's own engine say how each guess comes out, so it need know no function.
 */
final class TextSamples {
  private static final int EACH_WAY = 4;
  private static final int LONGEST = 1_000;
  private static final int MOST_CONSTANTS = 8;
  private static final String LETTERS = "aA1bB2xX0 -_.@/:";
  private static final Pattern GROUP =
      Pattern.compile("(?<!\\\\)\\((?:\\?\\w*:?)?([^()|]*)[^()]*\\)");
  private static final Pattern ATOM =
      Pattern.compile("(\\[[^]]+]|\\\\.|[^^$])(?:\\{(\\d{1,3})[^}]*}|[*+?]*)");

  private TextSamples() {}

  /**
   * @param test has one column, which is a text
   */
  static List<String> of(RexNode test, RexBuilder rex) {
    Formula formula = Program.formulaOf(test, Terms.columnsOf(test).get(0).getType(), rex);
    List<RexLiteral> constants =
        Terms.partsOf(RexUtil.expandSearch(rex, null, test))
            .filter(RexLiteral.class::isInstance)
            .map(RexLiteral.class::cast)
            .filter(each -> !each.isNull())
            .toList();
    List<String> texts =
        constants.stream()
            .filter(each -> SqlTypeUtil.isCharacter(each.getType()))
            .map(each -> String.valueOf(each.getValueAs(String.class)))
            .distinct()
            .limit(MOST_CONSTANTS)
            .toList();
    List<String> pads =
        constants.stream()
            .filter(each -> SqlTypeUtil.isIntType(each.getType()))
            .flatMapToLong(TextSamples::around)
            .filter(length -> length > 0 && length <= LONGEST)
            .distinct()
            .limit(3 * MOST_CONSTANTS)
            .mapToObj(length -> "x".repeat((int) length))
            .toList();
    Set<String> passing = new LinkedHashSet<>();
    Set<String> failing = new LinkedHashSet<>();
    for (String text : texts.isEmpty() ? List.of("") : texts) {
      List<String> guesses = guessesFrom(text, texts, pads);
      guesses.stream()
          .filter(guess -> gives(formula, guess, true))
          .limit(EACH_WAY)
          .forEach(passing::add);
      guesses.stream()
          .filter(guess -> gives(formula, guess, false))
          .limit(EACH_WAY)
          .forEach(failing::add);
    }
    // A blank is an odd key, so it is drawn only for a test that names it or needs it.
    for (String blank : List.of("", " ")) {
      Set<String> side = gives(formula, blank, true) ? passing : failing;
      boolean named = blank.isEmpty() && texts.contains(blank);
      if (named || side.stream().allMatch(String::isBlank)) {
        side.add(blank);
      }
    }
    return passing.isEmpty() || failing.isEmpty()
        ? List.of()
        : inTurns(List.copyOf(passing), List.copyOf(failing));
  }

  /** There may be room for only the first few. */
  private static List<String> inTurns(List<String> some, List<String> others) {
    return IntStream.range(0, Math.max(some.size(), others.size()))
        .boxed()
        .flatMap(turn -> Stream.of(some, others).flatMap(list -> list.stream().skip(turn).limit(1)))
        .toList();
  }

  static LongStream around(RexLiteral number) {
    long value = Objects.requireNonNull(number.getValueAs(Long.class));
    return LongStream.of(value, value + 1, value - 1);
  }

  private static boolean gives(Formula formula, String text, boolean outcome) {
    try {
      return Boolean.valueOf(outcome).equals(formula.of(new Object[] {text})[0]);
    } catch (RuntimeException noSuchText) {
      return false;
    }
  }

  private static List<String> guessesFrom(String constant, List<String> all, List<String> pads) {
    List<String> guesses = new ArrayList<>();
    for (String text : List.of(constant.replace("%", ""), matchOf(constant), constant)) {
      guesses.addAll(
          List.of(
              text,
              text + "x",
              "x" + text,
              text.toLowerCase(Locale.ROOT),
              text.toUpperCase(Locale.ROOT)));
      pads.forEach(pad -> guesses.addAll(List.of(pad + text, text + pad)));
      for (String sign : all) {
        guesses.add(text + sign + "x");
        for (int parts = 1; parts <= EACH_WAY; parts++) {
          guesses.add(("x" + sign).repeat(parts) + text);
        }
        guesses.add(matchOf(GROUP.matcher(sign).replaceFirst("\0")).replace("\0", text));
      }
    }
    return guesses.stream()
        .filter(guess -> !guess.isBlank() && guess.length() <= LONGEST)
        .distinct()
        .toList();
  }

  /** What a plain regular expression matches by the first of each of its choices. */
  private static String matchOf(String regex) {
    String flat = regex;
    for (String before = ""; !before.equals(flat); ) {
      before = flat;
      flat = GROUP.matcher(flat).replaceAll("$1");
    }
    return ATOM.matcher(flat.replaceFirst("(?<!\\\\)\\|.*", ""))
        .results()
        .map(
            atom ->
                letterOf(atom.group(1))
                    .repeat(atom.group(2) == null ? 1 : Integer.parseInt(atom.group(2))))
        .collect(Collectors.joining());
  }

  private static String letterOf(String atom) {
    try {
      return (LETTERS + atom)
          .codePoints()
          .mapToObj(Character::toString)
          .filter(Pattern.compile(atom).asMatchPredicate())
          .findFirst()
          .orElse("");
    } catch (PatternSyntaxException noExpression) {
      return atom;
    }
  }
}
