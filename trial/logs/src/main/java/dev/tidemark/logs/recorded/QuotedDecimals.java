package dev.tidemark.logs.recorded;

import dev.tidemark.spec.text.Nearest;
import dev.tidemark.workload.format.Misfit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one file means by a string in the place of an Avro decimal. Avro's own JSON has the bytes
 * there, one for each character, and people write the digits. "1.5" is either, so the whole file
 * decides.
 */
final class QuotedDecimals {
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");

  /** Base64, hexadecimal, or digits with a comma, a currency or the like. Few bytes look so. */
  private static final Pattern SPELLED =
      Pattern.compile("[\\p{Print}\\p{Sc}\\h]{3,}|\\p{XDigit}{2}|\\p{Sc}\\d");

  private long spelled;
  private long numbers;
  private long others;
  private boolean anyPoint;
  private String number = "";
  private String other = "";

  /**
   * One with just as many digits after its point as its type has. Bytes all but never spell that.
   */
  private @Nullable String amount;

  private boolean decided;

  /** Until the file is decided, each string is noted, and taken for what it looks like. */
  boolean holdsDigits(String text, int scale) {
    if (decided) {
      return others == 0;
    }
    if (!NUMBER.matcher(text).matches()) {
      others++;
      spelled += SPELLED.matcher(text).matches() ? 1 : 0;
      other = text;
      return false;
    }
    numbers++;
    number = text;
    int point = text.indexOf('.');
    anyPoint |= point >= 0;
    amount = point >= 0 && text.length() - 1 - point == scale ? text : amount;
    return true;
  }

  /**
   * Once every record has been noted.
   *
   * @throws Misfit if they leave a doubt
   */
  void decide() {
    decided = true;
    if (others == 0 ? numbers > 0 && !anyPoint : amount != null || numbers >= others) {
      throw new Misfit(
          Misfit.Kind.UNJUDGED,
          "the decimal %s may be digits, or bytes as in Avro's own JSON%s. Write it as a number, without quotes"
              .formatted(
                  Nearest.quoted(amount == null ? number : amount),
                  others == 0 ? "" : ", since the file also has " + Nearest.quoted(other)));
    }
    if (spelled > 0 && numbers + spelled >= others - spelled) {
      throw new Misfit(
          Misfit.Kind.UNJUDGED,
          "the decimal %s may be bytes as in Avro's own JSON, or another spelling, such as Base64. Write it as a number, without quotes"
              .formatted(Nearest.quoted(other)));
    }
  }
}
