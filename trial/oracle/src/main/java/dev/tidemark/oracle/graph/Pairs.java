package dev.tidemark.oracle.graph;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.StageCode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Makes what a join's formulas are given: a record's fields, and then its partner's. */
final class Pairs {
  private final int own;
  private final int partners;
  private boolean anyPartner;

  Pairs(StageCode code) {
    own = code.incoming().size();
    partners = code.partners().size();
  }

  /** It keeps the record's lineage, time and sessions. */
  TrueRecord of(TrueRecord record, @Nullable TrueRecord partner) {
    anyPartner |= partner != null;
    long[] values = null;
    if (record.values() != null && (partner == null || partner.values() != null)) {
      values = Arrays.copyOf(record.values(), own + partners);
      if (partner == null) {
        Arrays.fill(values, own, values.length, Type.NULL);
      } else {
        System.arraycopy(partner.values(), 0, values, own, partners);
      }
    }
    return new TrueRecord(
        record.lineage(),
        record.time(),
        values,
        record.total(),
        record.suspect() != null || partner == null ? record.suspect() : partner.suspect(),
        record.sessions());
  }

  boolean anyPartner() {
    return anyPartner;
  }
}
