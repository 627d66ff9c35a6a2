package dev.holdfast.json;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TreeNode;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.type.ResolvedType;
import tools.jackson.core.type.TypeReference;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Refuses the numbers that pass a handler's checks and then do harm, whatever type they are read
 * into. {@code 1e999} would be infinite, and adding {@code 1e-300000000} to a balance takes hours.
 */
sealed class BoundedNumbers extends JsonParserDelegate permits RepeatedNames {
  /** As many digits as the parser lets a number spell out. Every double fits. */
  private static final int SCALE_MAX = 1_000;

  private static final ObjectReader TREES =
      JsonMapper.shared()
          .readerFor(JsonNode.class)
          .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Stands in for the mapper that the parser lacks, when an author's deserializer asks for one. */
  private ObjectReader reader = TREES;

  BoundedNumbers(JsonParser parser) {
    super(parser);
  }

  /** Reads the next value. It does not keep {@code outer}, which holds an application's classes. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // As in Jackson's readValue.
  <T> T readWith(ObjectReader outer) {
    reader = outer;
    try {
      return outer.readValue(this);
    } finally {
      reader = TREES;
    }
  }

  static boolean isInBounds(Number number) {
    return switch (number) {
      case BigDecimal decimal -> decimal.scale() >= -SCALE_MAX && decimal.scale() <= SCALE_MAX;
      case Double _, Float _ -> Double.isFinite(number.doubleValue());
      default -> true;
    };
  }

  @Override
  public double getDoubleValue() {
    return checked(super.getDoubleValue());
  }

  @Override
  public float getFloatValue() {
    return checked(super.getFloatValue());
  }

  @Override
  public BigDecimal getDecimalValue() {
    try {
      return checked(super.getDecimalValue());
    } catch (NumberFormatException exponentOverflows) {
      throw outOfBounds();
    }
  }

  /** Jackson asks this for an {@code Object}, and would otherwise make any fraction a double. */
  @Override
  public NumberTypeFP getNumberTypeFP() {
    return isNoDouble() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
  }

  @Override
  public Number getNumberValue() {
    return isNoDouble() ? getDecimalValue() : checked(super.getNumberValue());
  }

  @Override
  public Number getNumberValueExact() {
    return hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? getDecimalValue() : getNumberValue();
  }

  /** What is buffered is later read by another parser, as any type, so it must suit them all. */
  @Override
  public Object getNumberValueDeferred() {
    Object deferred = super.getNumberValueDeferred();
    if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      checked(getDecimalValue().doubleValue());
    }
    return deferred;
  }

  @Override
  public <T> T readValueAs(Class<T> type) {
    return readValueAs(reader.typeFactory().constructType(type));
  }

  @Override
  public <T> T readValueAs(TypeReference<T> type) {
    return readValueAs(reader.typeFactory().constructType(type));
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Jackson's.
  public <T> T readValueAs(ResolvedType type) {
    return reader
        .forType((JavaType) type)
        .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .readValue(this);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Jackson's.
  public <T extends TreeNode> T readValueAsTree() {
    return TREES.readValue(this);
  }

  /** A sender may print a double with the fewest digits that tell it apart, or with more. */
  private boolean isNoDouble() {
    if (!hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return false;
    }
    // The parser is not asked for a number, since it would then keep to that type.
    double nearest = Double.parseDouble(getString());
    if (!Double.isFinite(nearest)) {
      return false;
    }
    BigDecimal sent;
    try {
      sent = new BigDecimal(getString());
    } catch (NumberFormatException exponentOverflows) {
      throw outOfBounds();
    }
    return sent.compareTo(BigDecimal.valueOf(nearest)) != 0
        && sent.compareTo(
                new BigDecimal(nearest, new MathContext(sent.precision(), RoundingMode.HALF_EVEN)))
            != 0;
  }

  private <N extends Number> N checked(N number) {
    if (!isInBounds(number)) {
      throw outOfBounds();
    }
    return number;
  }

  private StreamReadException outOfBounds() {
    return new StreamReadException(this, "the number is out of bounds");
  }
}
