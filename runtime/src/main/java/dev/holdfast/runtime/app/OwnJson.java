package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON that a node wrote, in which stored values may exceed the bounds on a stranger's. */
public final class OwnJson {
  private static final Pattern ESCAPE = Pattern.compile("(?i)\\\\(?:u(d[89a-f]..)|.)");
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private OwnJson() {}

  /** Jackson refuses half a surrogate pair in a name only if it is escaped, so none is left so. */
  public static JsonNode treeOf(byte[] json) {
    return MAPPER.readTree(ESCAPE.matcher(new String(json, UTF_8)).replaceAll(OwnJson::unescaped));
  }

  private static String unescaped(MatchResult escape) {
    String surrogate = escape.group(1);
    return surrogate == null ? "$0" : Character.toString(Integer.parseInt(surrogate, 16));
  }
}
