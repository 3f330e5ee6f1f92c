package com.firm.shop.adverts;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.Map;

/** The adverts that are not late. */
public final class TimelyAdvertsModel implements SequentialModel {
  @Override
  public void onEvent(String input, Values advert, Context context) {
    if (context.time() > context.watermark()) {
      context.emit(
          "timely-adverts",
          Map.of("product", context.key(), "campaign", advert.getLong("campaign")));
    }
  }
}
