package dev.holdfast.runtime.app;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.json.JsonMapper;

/** The ways to take JSON in which an object has a name twice: by its first value, or its last. */
final class RepeatedNames {
  private RepeatedNames() {}

  /** Returns both, or none if the JSON is malformed, repeats nothing or has further readings. */
  static List<byte[]> readingsOf(byte[] json) {
    var firsts = new BitSet();
    var lasts = new BitSet();
    var open = new ArrayDeque<Map<String, Integer>>();
    try (JsonParser in = JsonParsers.allowingRepeats(json)) {
      for (int at = 0; in.nextToken() != null; at++) {
        switch (in.currentToken()) {
          case START_OBJECT -> open.push(new HashMap<>());
          case END_OBJECT -> open.pop();
          case PROPERTY_NAME -> {
            Integer earlier = open.element().put(in.currentName(), at);
            if (earlier != null) {
              firsts.set(earlier);
              lasts.set(at);
            }
          }
          default -> {}
        }
      }
      return firsts.isEmpty() || firsts.intersects(lasts)
          ? List.of()
          : List.of(without(json, lasts, firsts), without(json, firsts, lasts));
    } catch (JacksonException _) {
      return List.of();
    }
  }

  private static byte[] without(byte[] json, BitSet dropped, BitSet kept) {
    var bytes = new ByteArrayOutputStream();
    try (JsonParser in = JsonParsers.allowingRepeats(json);
        JsonGenerator out = JsonMapper.shared().createGenerator(bytes)) {
      for (int at = 0; in.nextToken() != null; at++) {
        if (dropped.get(at)) {
          int depth = 0;
          do {
            JsonToken token = in.nextToken();
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (kept.get(++at)) {
              throw new StreamReadException(in, "a repeat within a repeat has more readings");
            }
          } while (depth > 0);
        } else if (in.currentToken().isNumeric()) {
          out.writeNumber(in.getString());
        } else {
          out.copyCurrentEvent(in);
        }
      }
    }
    return bytes.toByteArray();
  }
}
