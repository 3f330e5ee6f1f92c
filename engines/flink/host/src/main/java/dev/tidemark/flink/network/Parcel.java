package dev.tidemark.flink.network;

import dev.tidemark.taps.Place;
import java.util.Arrays;
import org.apache.flink.runtime.event.AbstractEvent;
import org.apache.flink.runtime.io.network.api.EndOfData;
import org.apache.flink.runtime.io.network.api.StopMode;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamElement;
import org.jspecify.annotations.Nullable;

/** What a channel carries: stream elements with their lineage, then perhaps one event. */
final class Parcel {
  private static final Place[] NO_PLACES = {};

  StreamElement[] elements;
  long[] lineages;

  /** Only a hint, and 0 where there is no key. */
  int[] keyHashes;

  private @Nullable Place[] places = NO_PLACES;

  int size;

  /** Whether some element is neither a record, a watermark nor a watermark's status. */
  boolean hasAttributes;

  @Nullable AbstractEvent event;

  /** Beside an end of data, the watermark that the trial's end made. See {@link EndOfTime}. */
  @Nullable Watermark lastWatermark;

  /** Stands for the parcel in the trace. Serialized bytes would differ between JVMs. */
  long digest;

  Parcel(int capacity) {
    elements = new StreamElement[capacity];
    lineages = new long[capacity];
    keyHashes = new int[capacity];
  }

  static Parcel of(Watermark watermark) {
    Parcel alone = new Parcel(1);
    alone.add(watermark, 0, watermark.getTimestamp(), 0);
    return alone;
  }

  /** Moves the event into a parcel of its own. */
  Parcel takeEvent() {
    Parcel alone = new Parcel(0);
    alone.event = event;
    event = null;
    return alone;
  }

  boolean endsData() {
    return event instanceof EndOfData end && end.getStopMode() == StopMode.DRAIN;
  }

  /** Gives a place to the record that is added next. */
  void placeNext(Place place) {
    if (size >= places.length) {
      places = Arrays.copyOf(places, Math.max(elements.length, 2 * size));
    }
    places[size] = place;
  }

  Place placeAt(int at) {
    Place place = at < places.length ? places[at] : null;
    return place == null ? Place.UNKNOWN : place;
  }

  void add(StreamElement element, long lineage, long time, int keyHash) {
    if (size == elements.length) {
      elements = Arrays.copyOf(elements, size * 2);
      lineages = Arrays.copyOf(lineages, size * 2);
      keyHashes = Arrays.copyOf(keyHashes, size * 2);
    }
    keyHashes[size] = keyHash;
    elements[size] = element;
    lineages[size++] = lineage;
    digest = (digest + lineage) * 0x9E3779B97F4A7C15L + time + 1;
  }
}
