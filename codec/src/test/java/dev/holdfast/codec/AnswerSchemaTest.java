package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A call's answer holds only classes in which a rename would be noticed. */
class AnswerSchemaTest {
  record Paid(String ref) {}

  record Renamed(String reference) {}

  record Data<T>(T value) {}

  static final class Plain {}

  @Test
  void aClassThatCannotBeComparedIsRefused() {
    record Wrapped(Data<Paid> data) {}
    record Hashed(HashMap<String, Paid> all) {}
    record Bounded(List<? extends Plain> all) {}

    for (Class<?> type :
        List.of(Wrapped.class, Data.class, Plain.class, Hashed.class, Bounded.class)) {
      assertThatThrownBy(() -> AnswerSchema.of(type))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("cannot be part of a call's answer");
    }
  }

  @Test
  void aRenameInACollectionIsNoticed() {
    record Before(Collection<Paid> all) {}
    record After(Collection<Renamed> all) {}
    Schema before = AnswerSchema.of(Before.class).schema();

    assertThatThrownBy(() -> AnswerSchema.of(After.class).gainedSince(before))
        .hasMessageContaining("has lost [ref] and gained [reference]");
  }

  @Test
  void untypedJsonIsAllowed() {
    record Loose(JsonNode tree, Map<String, Object> map, List<?> list, BigDecimal sum) {}

    for (Class<?> type : List.of(Loose.class, JsonNode.class, Map.class, Object.class)) {
      assertThat(AnswerSchema.of(type).schema()).isNotNull();
    }
  }
}
