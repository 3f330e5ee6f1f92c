package com.firm.shop.velocity;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The alerts that the job must write. */
public final class VelocityModel implements SequentialModel {
  private record Spent(long time, long cents) {}

  private final Map<String, List<Spent>> byCard = new HashMap<>();

  @Override
  public void onEvent(String input, Values payment, Context context) {
    if (context.time() > context.watermark()) {
      byCard
          .computeIfAbsent(context.key(), card -> new ArrayList<>())
          .add(new Spent(context.time(), payment.getLong("cents")));
      context.setTimer(context.time());
    }
  }

  @Override
  public void onTimer(Context context) {
    long now = context.time();
    List<Spent> recent = byCard.get(context.key());
    recent.removeIf(spent -> spent.time() < now - 10_000);
    long payments = 0;
    long cents = 0;
    for (Spent spent : recent) {
      if (spent.time() <= now) {
        payments++;
        cents += spent.cents();
      }
    }
    if (cents > 10_000) {
      context.emit(
          "velocity-alerts",
          Map.of("card", context.key(), "paidAt", now, "payments", payments, "cents", cents));
    }
  }
}
