package com.example.rules;

import java.math.BigDecimal;

/** Another organisation's library, which a model calls. */
public final class Desk {
  private Desk() {}

  public static boolean isAt(BigDecimal amount, BigDecimal limit) {
    return amount.compareTo(limit) == 0;
  }

  public static boolean isAtItsLimit(long cents) {
    return cents == 55_555_555;
  }
}
