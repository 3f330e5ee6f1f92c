package dev.tidemark.workload.views;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.Relations;
import dev.tidemark.workload.events.Traffic;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.format.OpaqueFields;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Another workload's partitions and values. A subclass decides which events come, and when. */
public abstract class DerivedWorkload implements Workload {
  public final Workload whole;

  public DerivedWorkload(Workload whole) {
    this.whole = whole;
  }

  @Override
  public long endBeginsAtMillis() {
    return Math.min(durationMillis(), whole.endBeginsAtMillis());
  }

  @Override
  public long writtenByMillis(long atMillis) {
    return whole.writtenByMillis(atMillis);
  }

  @Override
  public long horizon() {
    return whole.horizon();
  }

  @Override
  public boolean hasFarAheadEvent() {
    return whole.hasFarAheadEvent();
  }

  @Override
  public boolean followsFarAheadEvent(long time) {
    return whole.followsFarAheadEvent(time);
  }

  @Override
  public long epochMillis() {
    return whole.epochMillis();
  }

  @Override
  public int partitions(int input) {
    return whole.partitions(input);
  }

  @Override
  public long addedAtMillis(int input, int partition) {
    return whole.addedAtMillis(input, partition);
  }

  @Override
  public void relate(long originalId, Relations.Listener listener) {
    whole.relate(originalId, listener);
  }

  @Override
  public Event newEvent() {
    return whole.newEvent();
  }

  @Override
  public boolean admits(Event event) {
    return whole.admits(event);
  }

  @Override
  public String keyText(long key) {
    return whole.keyText(key);
  }

  @Override
  public Map<String, Object> describe(Event event) {
    return whole.describe(event);
  }

  @Override
  public @Nullable Object box(long value, Type type) {
    return whole.box(value, type);
  }

  @Override
  public OpaqueFields opaqueFields(int input) {
    return whole.opaqueFields(input);
  }

  @Override
  public boolean changesVersions() {
    return whole.changesVersions();
  }

  @Override
  public int length(int input, int partition) {
    return whole.length(input, partition);
  }

  @Override
  public long originalId(long id) {
    return whole.originalId(id);
  }

  @Override
  public long timestamp(long id) {
    return whole.timestamp(id);
  }

  @Override
  public long appendedAtMillis(int input, int partition, int offset) {
    return whole.appendedAtMillis(input, partition, offset);
  }

  @Override
  public int appendedBy(int input, int partition, long atMillis) {
    return whole.appendedBy(input, partition, atMillis);
  }

  @Override
  public long durationMillis() {
    return whole.durationMillis();
  }

  @Override
  public List<Long> boundaryHoldsMillis() {
    return whole.boundaryHoldsMillis();
  }

  @Override
  public Traffic traffic() {
    return whole.traffic();
  }
}
