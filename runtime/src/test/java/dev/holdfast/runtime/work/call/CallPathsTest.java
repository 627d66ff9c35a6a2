package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallPathsTest {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/..",
        "/../a",
        "/a/.",
        "/a/..?b",
        "/%2e%2E/a",
        "/.%2e",
        "/..%2Fa",
        "/a%2f..",
        "/..\\a",
        "/..%5Ca",
        "/..;b/a"
      })
  void aPathThatAServerCouldResolveToAnotherFailsItsTurn(String path) {
    assertThat(rig.turn("x", thing -> thing.calls.post(path, "")).status).isEqualTo(500);
    assertThat(rig.calls).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/...", "/a..b", "/..a", "/a../b", "/.well-known/a", "/a?b=/../c"})
  void otherDotsAreSentAsTheyAre(String path) {
    rig.turn("x", thing -> thing.calls.post(path, ""));

    assertThat(rig.calls).map(it -> it.attempt().path()).containsExactly(path);
  }
}
