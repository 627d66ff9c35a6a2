package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  record Order(String buyer, List<Integer> seats, long price) {}

  record Tally(Map<String, Integer> counts) {}

  record Unwritable(String first, String second) {
    @Override
    public String second() {
      throw new IllegalStateException("no");
    }
  }

  private static final String ORDER =
      "{\"buyer\":\"é\",\"seats\":[1,20],\"price\":7,\"x\":{\"y\":[]}}";

  @Test
  void anUnclosedDocumentLeavesNothingInTheNext() {
    var _ = Json.document(out -> out.writeStartArray().writeNumber(1));

    assertThat(Json.write(2L)).asString().isEqualTo("2");
  }

  @Test
  void aDocumentLongerThanTheBufferIsUntouchedByTheNext() {
    String text = "x".repeat(20_000);
    byte[] first = Json.write(text);

    assertThat(Json.write("y")).asString().isEqualTo("\"y\"");
    assertThat(first).asString().isEqualTo('"' + text + '"');
  }

  /** A leading space sends a document to a parser of its own. */
  @Test
  void aDocumentReadsTheSameWhateverCameBeforeIt() {
    var random = new Random(1);
    String pieces = "{}[]\",: 0e-\\\0";
    int accepted = 0;
    for (int i = 0; i < 50_000; i++) {
      var text = new StringBuilder(ORDER);
      for (int edits = random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(1, text.length());
        switch (random.nextInt(4)) {
          case 0 -> text.deleteCharAt(at);
          case 1 -> text.insert(at, ORDER, random.nextInt(ORDER.length()), ORDER.length());
          default -> text.insert(at, pieces.charAt(random.nextInt(pieces.length())));
        }
      }
      Optional<Order> read = read(text.toString());
      assertThat(read).as("%s", text).isEqualTo(read("    " + text));
      accepted += read.isPresent() ? 1 : 0;
    }
    assertThat(accepted).isBetween(15_000, 35_000);
  }

  @Test
  void aSecondValueInOneBodyIsRefusedAndNotKeptForTheNextClient() {
    assertThat(read(ORDER + ORDER.replace('7', '8'))).isEmpty();
    assertThat(read(ORDER)).contains(new Order("é", List.of(1, 20), 7));
  }

  @Test
  void aValueThatFailsHalfWayLeavesNothingInTheNextDocument() {
    assertThatThrownBy(() -> Json.write(new Unwritable("secret", "")))
        .hasRootCauseInstanceOf(IllegalStateException.class);
    assertThat(new String(Json.write(List.of(1)), UTF_8)).isEqualTo("[1]");
    assertThat(new String(Json.write(2), UTF_8)).isEqualTo("2");
  }

  private static Optional<Order> read(String text) {
    try {
      return Optional.of(Json.read(text.getBytes(UTF_8), Order.class));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Long names go to a parser of their own, and short ones to the thread's. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 40_000})
  void theNamesOfFieldsAreNotKept(int length) {
    var names = new ArrayList<WeakReference<String>>();
    for (int i = 0; i < 100; i++) {
      String json = "{\"counts\":{\"" + i + "x".repeat(length) + "\":1}}";
      Tally tally = Json.read(json.getBytes(UTF_8), Tally.class);
      names.add(new WeakReference<>(tally.counts().keySet().iterator().next()));
    }

    System.gc();

    long kept = names.stream().filter(name -> !name.refersTo(null)).count();
    assertThat(kept * length).isLessThanOrEqualTo(40_000);
  }

  @Test
  void bytesThatAreNotUtf8AreRefusedByEitherParser() {
    for (String space : List.of("", " ")) {
      byte[] json = (space + ORDER).getBytes(ISO_8859_1);
      assertThatThrownBy(() -> Json.read(json, Order.class))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
