package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.xml.namespace.QName;
import org.junit.jupiter.api.Test;

class LostInWritingTest {
  record Loose(Map<Object, String> map) {}

  record Numbered(Map<Number, String> map) {}

  record Named(QName name) {}

  record Spelled(@JsonFormat(shape = JsonFormat.Shape.OBJECT) QName name) {}

  @Test
  void keysWithOneTextAreRefused() {
    var id = new UUID(1, 2);
    for (Object value :
        List.of(
            new Loose(Map.of(1, "a", "1", "b")),
            new Numbered(Map.of(1, "a", 1L, "b")),
            Map.of(id, "a", "other", "b", id.toString(), "c"),
            Map.of("outer", Map.of(true, "a", "true", "b")))) {
      assertThatThrownBy(() -> Json.write(value)).hasMessageContaining("the same name");
      assertThatThrownBy(() -> Json.writeForCall(value)).hasMessageContaining("the same name");
    }
  }

  @Test
  void keysOfSeveralTypesAreWrittenIfTheirTextsDiffer() {
    assertThat(Json.read(Json.write(new Loose(Map.of(1, "a", "2", "b"))), Loose.class).map())
        .isEqualTo(Map.of("1", "a", "2", "b"));
  }

  @Test
  void aQualifiedNameKeepsItsPrefixOrIsRefused() {
    var name = new QName("urn:a", "b", "p");

    assertThatThrownBy(() -> Json.write(new Named(name))).hasMessageContaining("prefix");
    assertThat(Json.read(Json.write(new Spelled(name)), Spelled.class).name().getPrefix())
        .isEqualTo("p");
    assertThat(new String(Json.write(new Named(new QName("urn:a", "b"))), UTF_8))
        .isEqualTo("{\"name\":\"{urn:a}b\"}");
  }
}
