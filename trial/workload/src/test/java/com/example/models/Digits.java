package com.example.models;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.Map;
import java.util.Objects;

/** Counts the digits of each amount, in a loop that a mistake can make endless. */
public final class Digits implements SequentialModel {
  @Override
  public void onEvent(String input, Values event, Context context) {
    long digits = 0;
    for (long rest = Math.abs((Long) Objects.requireNonNull(event.get("v")));
        rest > 0;
        rest /= 10) {
      digits++;
    }
    context.emit("digits", Map.of("n", digits));
  }
}
