package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is measured before it is encoded, and must not turn out larger. */
class RowSizesTest {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(strings = {"a", "é", "\ud83c"})
  void callsAndMessagesAreSavedOnEitherSideOfALongerLength(String letter) {
    rig.service = call -> call.answer(200, "ok");
    for (int length = 1; length <= 140; length++) {
      String text = letter.repeat(length);
      String path = "/" + "p".repeat(length);
      String receiver = "r".repeat(Math.min(length, 128));

      assertThat(rig.turn("x", x -> x.notes.send(receiver, text)).status).isEqualTo(200);
      assertThat(rig.turn("x", x -> x.calls.post(path, "q".repeat(text.length()))).status)
          .isEqualTo(200);
      rig.passMillis(20);
      assertThat(rig.diary(receiver)).endsWith(text);
    }
    assertThat(rig.diary("x")).hasSize(140);
  }
}
