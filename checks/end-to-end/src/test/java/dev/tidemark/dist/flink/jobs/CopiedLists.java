package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A model of {@link CopyJob} that gives its three lists, and says nothing of other such fields. */
public final class CopiedLists implements SequentialModel {
  @Override
  public void onEvent(String input, Values event, Context context) {
    Map<String, @Nullable Object> row = new HashMap<>();
    for (String field : List.of("card", "ts", "aList", "bList", "cList")) {
      row.put(field, event.get(field));
    }
    context.emit("copies", row);
  }
}
