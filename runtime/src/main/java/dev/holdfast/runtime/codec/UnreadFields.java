package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.RecordType.Component;
import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Finds the fields of a JSON value, other than nulls, that a type may have no component for. */
final class UnreadFields {
  /** Naming strategies differ only in these, and in case. */
  private static final Pattern SEPARATORS = Pattern.compile("[-_.]");

  private UnreadFields() {}

  static boolean areIn(JsonNode json, ValueType type) {
    return switch (type) {
      case RecordType record ->
          json.propertyStream().anyMatch(it -> isUnread(it.getKey(), it.getValue(), record));
      case OptionalOf optional -> areIn(json, optional.element());
      case ListOf list -> json.valueStream().anyMatch(it -> areIn(it, list.element()));
      case MapOf map -> json.valueStream().anyMatch(it -> areIn(it, map.value()));
      default -> false;
    };
  }

  private static boolean isUnread(String field, JsonNode value, RecordType record) {
    for (Component component : record.components()) {
      if (areAlike(field, component.name())) {
        return areIn(value, component.type());
      }
    }
    return !value.isNull() && record.retired().stream().noneMatch(it -> areAlike(field, it));
  }

  private static boolean areAlike(String field, String name) {
    return bare(field).equalsIgnoreCase(bare(name));
  }

  private static String bare(String name) {
    return SEPARATORS.matcher(name).replaceAll("");
  }
}
