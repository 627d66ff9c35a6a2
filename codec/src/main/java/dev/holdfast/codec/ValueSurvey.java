package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a reader's class lacks of one stored value. This is the rule that a jar uses a value only if
 * it knows all of it: code cannot know where a part that it lacks belongs in what it writes next.
 */
final class ValueSurvey {
  private @Nullable String firstUnknown;
  private boolean foundRetired;

  private ValueSurvey() {}

  /** {@code reader} was derived from a class. */
  static ValueSurvey of(ValueType reader, Object tree) {
    var survey = new ValueSurvey();
    survey.visit(reader, tree);
    return survey;
  }

  void requireAllKnown() {
    if (firstUnknown != null) {
      throw new SchemaConflictException(firstUnknown);
    }
  }

  boolean foundRetired() {
    return foundRetired;
  }

  /** A part of another type is passed over, since {@link Compatibility} objects to that. */
  private void visit(ValueType type, Object tree) {
    if (type instanceof RecordType record && tree instanceof Fields fields) {
      visitRecord(record, fields);
    } else if (type instanceof EnumType constants && !constants.names().contains(tree)) {
      if (constants.retired().contains(tree)) {
        foundRetired = true;
      } else {
        unknown(constants.whyUnknown(tree));
      }
    } else if (type instanceof ListOf list && tree instanceof List<?> elements) {
      elements.forEach(element -> visit(list.element(), element));
    } else if (type instanceof OptionalOf optional && tree instanceof Optional<?> content) {
      content.ifPresent(element -> visit(optional.element(), element));
    } else if (type instanceof MapOf map && tree instanceof Map<?, ?> entries) {
      entries.forEach((key, value) -> {
        visit(map.key(), key);
        visit(map.value(), value);
      });
    }
  }

  private void visitRecord(RecordType reader, Fields record) {
    String name = reader.javaClass().name();
    record.values.forEach((stored, value) -> {
      Component component = reader.component(stored);
      if (component != null) {
        visit(component.type(), value);
      } else if (reader.hasRetired(stored)) {
        foundRetired = true;
      } else {
        unknown("a stored %s holds the component %s, which this jar lacks".formatted(name, stored));
      }
    });
    // Null or zero would pass for the value that the component had before it was retired. A jar
    // from before the component would store the value again without the mark that prevents that.
    for (String retired : record.type.retired()) {
      if (record.type.hasRetired(retired) && !reader.hasRetired(retired)) {
        String state = reader.component(retired) == null ? "has not retired" : "still has";
        unknown(
            "a %s was stored by a jar that has retired %s, which this jar %s"
                .formatted(name, retired, state));
      }
    }
  }

  private void unknown(String reason) {
    if (firstUnknown == null) {
      firstUnknown = reason;
    }
  }
}
