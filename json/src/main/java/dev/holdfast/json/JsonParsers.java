package dev.holdfast.json;

import java.io.InputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Makes parsers that leave nothing behind. Jackson's factory keeps every field name that its
 * parsers have met, and strangers choose the names, so each parser has a factory of its own.
 * Turning that table off instead would select a parser that accepts malformed UTF-8.
 */
final class JsonParsers {
  private JsonParsers() {}

  static BoundedNumbers of(byte[] json) {
    return new BoundedNumbers(newFactory(true).createParser(ObjectReadContext.empty(), json));
  }

  static BoundedNumbers of(String json) {
    return new BoundedNumbers(newFactory(true).createParser(ObjectReadContext.empty(), json));
  }

  static BoundedNumbers of(InputStream json) {
    return new BoundedNumbers(newFactory(true).createParser(ObjectReadContext.empty(), json));
  }

  static JsonParser allowingRepeats(byte[] json) {
    return newFactory(false).createParser(ObjectReadContext.empty(), json);
  }

  static JsonParser allowingRepeats(String json) {
    return newFactory(false).createParser(ObjectReadContext.empty(), json);
  }

  private static JsonFactory newFactory(boolean refusesRepeats) {
    return JsonFactory.builder()
        .configure(StreamReadFeature.STRICT_DUPLICATE_DETECTION, refusesRepeats)
        // It has no lock, which a handler's overflowing stack could leave held.
        .recyclerPool(JsonRecyclerPools.sharedConcurrentDequePool())
        .build();
  }
}
