package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.verdict.Names;
import java.util.List;

/** What became of each result of a report, in order. It is sent once that is safe on a majority. */
public record Receipt(List<Fate> fates) {

  /** What became of one result. In no case need the worker send it again. */
  public enum Fate {
    SAVED,
    /** It agrees with what is saved already. */
    AGREED,
    /** It disagrees with the saved verdict, and is saved beside it. */
    BESIDE,
    /** It is not saved yet: another worker must see the same. */
    UNCONFIRMED,
    /** The commit is unknown, expired or of another harness version, or no run has the seed. */
    UNWANTED;

    @JsonValue
    @Override
    public String toString() {
      return Names.of(this);
    }
  }
}
