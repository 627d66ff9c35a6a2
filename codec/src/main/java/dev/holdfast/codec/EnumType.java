package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.List;

/**
 * An enum. A constant is written as its place among the schema's names, so the constants of a later
 * version may come in any order.
 *
 * @param values what each name is read as: a Java constant, or in a tree the name itself
 */
record EnumType(List<String> names, List<String> retired, List<?> values) implements ValueType {
  static EnumType ofTrees(List<String> names, List<String> retired) {
    return new EnumType(names, retired, names);
  }

  String whyUnknown(Object constant) {
    return "a stored value holds the constant %s, and this jar's enum has only %s"
        .formatted(constant, names);
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // The names were taken from the same class, in its order.
  public void write(Object value, Encoder out, int depth) {
    out.number(((Enum<?>) value).ordinal());
  }

  @Override
  public Object read(Decoder in, int depth) {
    int place = in.count();
    if (place >= values.size()) {
      throw new MalformedException("a stored enum has no constant number " + place);
    }
    return values.get(place);
  }

  @Override
  public String describe() {
    return "an enum";
  }
}
