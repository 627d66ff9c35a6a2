package dev.holdfast.runtime.app;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OwnJsonTest {
  record Dated(Map<Date, Integer> byDate) {}

  record Id(@JsonValue long number) {}

  record Wrapped(@JsonFormat(shape = Shape.STRING) Id id) {}

  record Flagged(@JsonFormat(shape = Shape.NUMBER) Boolean flag) {}

  static Stream<Record> rareForms() {
    return Stream.of(
        new Dated(Map.of(Date.from(Instant.parse("-0043-03-15T00:00:00Z")), 1)),
        new Wrapped(new Id(5)),
        new Flagged(true));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @ParameterizedTest
  @MethodSource("rareForms")
  void whatANodeWritesItReads(Record value) {
    byte[] written = Json.write(value);

    assertThatThrownBy(() -> Json.read(written, value.getClass()), "the known bug is gone");
    Assumptions.abort("known bug: journal/bugs/some-json-is-written-and-then-refused.md");
  }
}
