package com.example.models;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.regex.Pattern;

/** A library and a regular expression decide its rows. */
public final class Borrowing implements SequentialModel {
  private static final Pattern EVEN = Pattern.compile("[02468]$");

  @Override
  public void onEvent(String input, Values event, Context context) {
    if (EVEN.matcher(context.key()).find()) {
      context.emit("out", Map.of("n", HashCommon.nextPowerOfTwo(event.getLong("qty"))));
    }
  }
}
