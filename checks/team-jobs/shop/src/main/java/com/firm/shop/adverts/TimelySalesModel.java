package com.firm.shop.adverts;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.Map;

/** The sales that are not late. */
public final class TimelySalesModel implements SequentialModel {
  @Override
  public void onEvent(String input, Values sale, Context context) {
    if (context.time() > context.watermark()) {
      context.emit(
          "timely-sales", Map.of("product", context.key(), "cents", sale.getLong("cents")));
    }
  }
}
