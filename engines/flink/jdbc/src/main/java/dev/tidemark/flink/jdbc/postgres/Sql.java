package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.jdbc.postgres.Lexer.Kind;
import dev.tidemark.flink.jdbc.postgres.Lexer.Token;
import dev.tidemark.flink.jdbc.tables.DriverRules;
import dev.tidemark.sim.spi.EngineFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A text for the server, which alone knows what it means. This tells only what kind of request it
 * is, and refuses what could not replay or would change rows unseen.
 */
final class Sql {
  enum Verb {
    WRITE,
    READ,
    /** It must find that what it would create is there. */
    CREATE,
    BEGIN,
    COMMIT,
    PREPARE,
    COMMIT_PREPARED,
    ROLLBACK_PREPARED,
    /** A rollback or a setting, which no fault falls on. */
    LOCAL
  }

  private static final String UNREPEATABLE = "cannot be replayed";
  private static final String UNSEEN = "could change rows unseen";

  private static final Map<String, String> REFUSED =
      Map.of(
          "xmin", UNREPEATABLE,
          "xmax", UNREPEATABLE,
          "tableoid", UNREPEATABLE,
          "tablesample", UNREPEATABLE,
          "with recursive", "might never end",
          "rollback to", UNSEEN);

  private static final Map<String, String> REFUSED_IN_FUNCTIONS =
      Map.of(
          "execute",
          UNSEEN,
          "truncate",
          UNSEEN,
          "exception when",
          UNSEEN,
          "commit",
          UNSEEN,
          "rollback",
          UNSEEN,
          "loop",
          "might never end");

  /** Those that bear on no clock, no wait and nothing that the server reports. */
  private static final Set<String> SETTINGS =
      Set.of(
          "application_name",
          "extra_float_digits",
          "client_encoding",
          "datestyle",
          "timezone",
          "time",
          "search_path",
          "schema",
          "synchronous_commit",
          "constraints",
          "characteristics",
          "transaction");

  private static final Set<String> BEFORE_TABLES = Set.of("into", "update", "from", "join", "only");

  final String text;
  final List<Token> tokens;

  /** What the server is sent. */
  final String sent;

  Sql(String text) {
    this(text, Lexer.tokensOf(text));
    for (int i = 0; i < tokens.size(); i++) {
      requireAllowed(i);
    }
  }

  private Sql(String text, List<Token> tokens) {
    this.text = text;
    this.tokens = tokens;
    sent = Clocks.simulated(text, tokens);
  }

  private void requireAllowed(int i) {
    Token token = tokens.get(i);
    if (token.kind() == Kind.STRING && Clocks.isRelative(token.text())) {
      throw refusal("'" + token.text() + "', which is the machine's time. Use now()");
    }
    if (token.kind() == Kind.STRING && word(i - 1).equals("as") && has("function")) {
      throw refusal("a function between single quotes. Put it between $$ and $$");
    }
    // A comparison with zero tells an insert from an update, and no more.
    boolean tellsUpdate = token.is("xmax") && (word(i + 2).equals("0") || word(i + 3).equals("0"));
    for (String words : List.of(word(i), word(i) + " " + word(i + 1))) {
      String reason =
          REFUSED.getOrDefault(words, token.inBody() ? REFUSED_IN_FUNCTIONS.get(words) : null);
      if (reason != null && !tellsUpdate) {
        throw refusal(words + ", which " + reason);
      }
    }
  }

  EngineFailure refusal(String what) {
    return new EngineFailure("A trial cannot use %s: %s".formatted(what, text.strip()));
  }

  private String word(int i) {
    return i >= 0 && i < tokens.size() && tokens.get(i).kind() != Kind.STRING
        ? tokens.get(i).text()
        : "";
  }

  boolean has(String word) {
    return tokens.stream().anyMatch(token -> token.is(word));
  }

  /** Those between its semicolons, or one that is empty. */
  List<Sql> statements() {
    List<Sql> statements = new ArrayList<>();
    int from = 0;
    for (int i = 0; i <= tokens.size(); i++) {
      if (i == tokens.size() || tokens.get(i).is(";")) {
        if (i > from) {
          statements.add(new Sql(text, tokens.subList(from, i)));
        }
        from = i + 1;
      }
    }
    return statements.isEmpty() ? List.of(new Sql(text, List.of())) : statements;
  }

  /** Of a single statement. */
  Verb verb() {
    boolean prepared = word(1).equals("prepared");
    return switch (word(0)) {
      case "insert", "update", "merge", "delete" -> Verb.WRITE;
      case "with" -> has("into") || has("update") || has("delete") ? Verb.WRITE : Verb.READ;
      case "select", "values", "call", "" -> Verb.READ;
      case "begin", "start" -> Verb.BEGIN;
      case "commit", "end" -> prepared ? Verb.COMMIT_PREPARED : unchained(Verb.COMMIT);
      case "rollback", "abort" -> prepared ? Verb.ROLLBACK_PREPARED : unchained(Verb.LOCAL);
      case "show", "savepoint", "release" -> Verb.LOCAL;
      case "set" -> {
        String setting = word(word(1).equals("session") || word(1).equals("local") ? 2 : 1);
        if (!SETTINGS.contains(setting) && !Clocks.TIMEOUTS.contains(setting)) {
          throw refusal("the setting " + setting);
        }
        yield Verb.LOCAL;
      }
      default -> {
        if (word(0).equals("prepare") && word(1).equals("transaction")) {
          yield Verb.PREPARE;
        }
        if (word(0).equals("create") && has("exists")) {
          yield Verb.CREATE;
        }
        throw refusal(
            word(0)
                + ". Define tables under pipeline.tables, and write with INSERT, UPDATE, MERGE or DELETE");
      }
    };
  }

  private Verb unchained(Verb verb) {
    if (has("chain")) {
      throw refusal("a chained transaction");
    }
    return verb;
  }

  /** The id in a statement about a prepared transaction. */
  String transactionId() {
    return tokens.get(tokens.size() - 1).text();
  }

  /** What follows each of some keywords, in order and without its schema. */
  private List<String> namesAfter(Set<String> keywords) {
    return IntStream.range(0, tokens.size())
        .filter(i -> keywords.contains(word(i)))
        .mapToObj(i -> word(word(i + 2).equals(".") ? i + 3 : i + 1))
        .toList();
  }

  /** The functions and procedures that it may define. */
  List<String> routines() {
    return namesAfter(Set.of("function", "procedure"));
  }

  /** What it says of how durable a commit is, as settings. */
  Map<String, String> durability() {
    Map<String, String> settings = new TreeMap<>();
    for (int i = 0; i < tokens.size(); i++) {
      if (word(i).equals("unlogged")
          && (word(i + 1).equals("table") || word(i - 1).equals("set"))) {
        settings.put(DriverRules.UNLOGGED, "true");
      }
      if (word(i).equals(DriverRules.SYNCHRONOUS_COMMIT) && i + 2 < tokens.size()) {
        settings.put(DriverRules.SYNCHRONOUS_COMMIT, tokens.get(i + 2).text());
      }
    }
    settings.remove(DriverRules.SYNCHRONOUS_COMMIT, "on");
    settings.remove(DriverRules.SYNCHRONOUS_COMMIT, "remote_apply");
    return settings;
  }

  /** The names that stand where a table's would. */
  List<String> relations() {
    return namesAfter(BEFORE_TABLES);
  }
}
