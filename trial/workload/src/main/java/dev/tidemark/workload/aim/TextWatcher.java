package dev.tidemark.workload.aim;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.Sight;
import dev.tidemark.workload.probe.TextTest;
import dev.tidemark.workload.probe.Watcher;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Learns which field a model tests for which constant. A field is known by how its texts begin. */
final class TextWatcher implements Watcher {
  private static final int LONGEST_TEXT = 256;

  /** A field with texts, and what has been asked of it. */
  private record Tested(String input, Field field, Set<String> texts, Set<TextTest> tests) {
    boolean mayHaveMade(String text) {
      String stem = field.pattern().substring(0, Math.max(0, field.pattern().indexOf('#')));
      return (text.length() > stem.length()
              && !field.pattern().isEmpty()
              && text.regionMatches(true, 0, stem, 0, stem.length())
              && Character.isDigit(text.charAt(stem.length())))
          || isCutTo(text)
          || (field.ceiling() == 0 && field.symbols().contains(text));
    }

    /** As by {@code isin.substring(0, 2)}. */
    boolean isCutTo(String text) {
      return field.ceiling() > 0 && field.pattern().startsWith(text) && !field.name().equals(text);
    }
  }

  private final List<Tested> fields = new ArrayList<>();
  private final Map<List<String>, List<String>> known;
  private final Set<String> inputs;

  /** By name, of the tests that no text is added for. */
  private final Map<String, Boolean> met = new TreeMap<>();

  /** By line, and then by each regular expression that the line tries. */
  private final Map<String, Map<String, Boolean>> matched = new TreeMap<>();

  TextWatcher(Contract contract, Map<List<String>, List<String>> known) {
    this.known = known;
    inputs = contract.inputs().keySet();
    contract
        .inputs()
        .forEach(
            (name, input) ->
                input.fields().stream()
                    .filter(field -> field.type().kind() == Type.Kind.TEXT)
                    .map(
                        field ->
                            new Tested(
                                name, field, new TreeSet<>(), EnumSet.noneOf(TextTest.class)))
                    .forEach(fields::add));
  }

  @Override
  public void sees(Place place, Sight sight) {}

  @Override
  public void sees(Place place, String text, TextTest test, String constant, int flags) {
    for (Tested each : fields) {
      if (!each.mayHaveMade(text) || inputs.contains(text) || constant.length() > LONGEST_TEXT) {
        continue;
      }
      each.tests.add(test);
      if (test == TextTest.DROPS_CASE || test == TextTest.DROPS_SPACES) {
        continue;
      }
      if (each.field.ceiling() == 0 || test.hasAPattern()) {
        String name = "the model's test for '%s' at %s".formatted(constant, place.line());
        boolean held =
            Stream.concat(Stream.of(text), each.field.symbols().stream())
                .anyMatch(value -> holds(value, test, constant, flags));
        if (test.hasAPattern()) {
          matched
              .computeIfAbsent(place.line(), line -> new TreeMap<>())
              .merge(constant, held, Boolean::logicalOr);
        } else {
          met.merge(name, held, Boolean::logicalOr);
        }
      } else if (!holds(text, test, constant, flags)) {
        String rest = each.isCutTo(text) ? each.field.pattern().substring(text.length()) : "";
        each.texts.add(constant + rest.replace('#', '0'));
        if (test == TextTest.HAS_PART) {
          each.texts.addAll(List.of("x" + constant, constant + "x"));
        }
      }
    }
  }

  private static boolean holds(String text, TextTest test, String constant, int flags) {
    return switch (test) {
      case HAS_PART -> text.contains(constant);
      case MATCHES -> text.matches(constant);
      case HAS_MATCH -> Pattern.compile(constant, flags).matcher(text).find();
      case EQUALS_IN_ANY_CASE -> text.equalsIgnoreCase(constant);
      default -> text.equals(constant);
    };
  }

  ModelTexts found() {
    Map<List<String>, List<String>> drawn = new HashMap<>();
    for (Tested each : fields) {
      List<String> name = List.of(each.input, each.field.name());
      Set<String> texts = new TreeSet<>(known.getOrDefault(name, List.of()));
      for (String text : each.texts) {
        texts.add(text);
        if (each.tests.contains(TextTest.DROPS_CASE)
            || each.tests.contains(TextTest.EQUALS_IN_ANY_CASE)) {
          texts.addAll(List.of(text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT)));
        }
        if (each.tests.contains(TextTest.DROPS_SPACES)) {
          texts.add(" " + text + " ");
        }
      }
      if (!texts.isEmpty()) {
        drawn.put(name, List.copyOf(texts));
      }
    }
    List<String> unmatched =
        matched.entrySet().stream()
            .filter(line -> line.getValue().containsValue(false))
            .map(Map.Entry::getKey)
            .toList();
    return new ModelTexts(Map.copyOf(drawn), neverTrue(met), unmatched);
  }

  private static List<String> neverTrue(Map<String, Boolean> tests) {
    return tests.entrySet().stream()
        .filter(test -> !test.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }
}
