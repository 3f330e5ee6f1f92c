package dev.tidemark.spec.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A job that is a file of SQL. A spec holds it as one of the job's files, so it is stored, compared
 * and handed down to a later release as those are.
 *
 * @param name the file's, for errors
 */
public record Script(String name, String text) {
  private static final int DEEPEST = 500;
  private static final String FOLDER = "/tidemark/script/";

  /** The script among a job's files, which are in Base64. */
  public static Optional<Script> among(Map<String, String> files) {
    return files.entrySet().stream()
        .filter(file -> file.getKey().startsWith(FOLDER))
        .findFirst()
        .map(file -> decoded(file.getKey().substring(FOLDER.length()), file.getValue()));
  }

  /** The script in a file that has this text. */
  public static Script of(Path file, String text) {
    return new Script(String.valueOf(file.getFileName()), text.replace("\r\n", "\n"));
  }

  static Script decoded(String name, String base64) {
    return new Script(name, new String(Base64.getDecoder().decode(base64), UTF_8));
  }

  public static void removeFrom(Map<String, String> files) {
    files.keySet().removeIf(file -> file.startsWith(FOLDER));
  }

  public void addTo(Map<String, String> files) {
    files.put(FOLDER + name, Base64.getEncoder().encodeToString(text.getBytes(UTF_8)));
  }

  /** The start and the end of a statement set are statements of their own. */
  public List<Statement> statements() {
    List<Statement> statements = new ArrayList<>();
    List<Token> open = new ArrayList<>();
    int line = 1;
    int counted = 0;
    for (Token token : Token.in(text)) {
      if (token.kind() == Token.Kind.UNCLOSED) {
        throw error(lineOf(token), "the " + token.text() + " that opens here is never closed");
      }
      if (open.isEmpty()) {
        line += breaksIn(text.substring(counted, token.start()));
        counted = token.start();
      }
      if (!token.is(";")) {
        open.add(token);
      }
      if (token.is(";")
          || new Cursor(open).take("EXECUTE", "STATEMENT", "SET", "BEGIN")
          || new Cursor(open).take("BEGIN", "STATEMENT", "SET")) {
        close(open, line, statements);
      }
    }
    close(open, line, statements);
    return statements.stream()
        .takeWhile(each -> !each.cursor().peek().isAny(List.of("QUIT", "EXIT")))
        .toList();
  }

  private void close(List<Token> open, int line, List<Statement> statements) {
    if (!open.isEmpty()) {
      refuseDeepBrackets(open, line);
      int end = Token.endWithHints(text, open.get(open.size() - 1).end());
      String own = text.substring(open.get(0).start(), end);
      statements.add(new Statement(own, line, List.copyOf(open)));
      open.clear();
    }
  }

  /** Types and lists are read by recursion. */
  private void refuseDeepBrackets(List<Token> statement, int line) {
    int round = 0;
    int angled = 0;
    Token before = statement.get(0);
    for (Token token : statement) {
      round += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (token.is("<") && before.isAny(Cursor.NESTING_TYPES)) {
        angled++;
      } else if (token.is(">") && angled > 0) {
        angled--;
      }
      if (round + angled > DEEPEST) {
        throw error(line, "more than " + DEEPEST + " brackets are open at once");
      }
      before = token;
    }
  }

  private int lineOf(Token token) {
    return 1 + breaksIn(text.substring(0, token.start()));
  }

  private static int breaksIn(String part) {
    return (int) part.chars().filter(each -> each == '\n').count();
  }

  /** Stands for an entry point, by whose package the job's own code is told from libraries. */
  public String ownClass() {
    return statements().stream()
        .flatMap(statement -> statement.functionClass().stream())
        .findFirst()
        .orElse("sql.script.WithoutFunctions");
  }

  /** Whether planning it runs none of the job's own code, and points no sink at a trial's files. */
  public boolean hasOnePlan() {
    return !text.contains("'filesystem'")
        && statements().stream()
            .allMatch(each -> each.functionClass().isEmpty() && !each.cursor().take("LOAD"));
  }

  /** The greatest number of up to four digits that limits a rank or a query, or 0. */
  public int mostRowsKept() {
    Set<String> ranks = new HashSet<>();
    int most = 0;
    for (Cursor cursor = new Cursor(Token.in(text)); cursor.hasMore(); ) {
      Token token = cursor.next();
      if (token.isAny(List.of("ROW_NUMBER", "RANK", "DENSE_RANK"))
          && cursor.take("(", ")", "OVER")) {
        cursor.skip();
        cursor.take("AS");
        ranks.add(cursor.name());
      } else if (token.is("LIMIT") || (ranks.contains(token.text()) && cursor.take("<"))) {
        cursor.take("=");
        String number = cursor.peek().text();
        most = number.matches("\\d{1,4}") ? Math.max(most, Integer.parseInt(number)) : most;
      }
    }
    return most;
  }

  /** The connector of each table that it reads, and that a stand-in replaces. */
  public Map<String, String> replacedSources() {
    Map<String, String> connectors = new LinkedHashMap<>();
    new Catalog(this, Map.of(), AgreedTables.NONE)
        .sources()
        .forEach(each -> connectors.put(each.name, each.connector()));
    connectors.values().removeIf(Connector::isKafka);
    return connectors;
  }

  /** With a value in the place of each <code>${NAME}</code> that has one. */
  public Script with(Map<String, String> environment) {
    String filled = text;
    for (var variable : environment.entrySet()) {
      filled = filled.replace("${" + variable.getKey() + "}", variable.getValue());
    }
    return new Script(name, filled);
  }

  BadInputException error(int line, String problem) {
    return new BadInputException(name + ":" + line + ": " + problem);
  }
}
