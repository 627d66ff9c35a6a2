package dev.holdfast.runtime.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever an application throws fails the one request or message that met it. */
class GuardTest {
  static Stream<Named<Error>> hostileErrors() {
    var chain = new Error("the first");
    for (int i = 0; i < 60_000; i++) {
      chain = new Error("another", chain, false, false) {};
    }
    return Stream.of(
        Named.of("an overflow", new StackOverflowError()),
        Named.of("a long chain of causes", chain),
        Named.of("a long message", new Error("x".repeat(5 << 20))),
        Named.of("methods that throw", new Treacherous()));
  }

  @ParameterizedTest
  @MethodSource("hostileErrors")
  void aMessageIsParkedWhateverItsHandlerThrows(Error error) {
    var rig = new Rig();
    rig.onLine =
        _ -> {
          throw error;
        };
    rig.turn("x", thing -> thing.notes.send("y", "note"));
    rig.passMillis(3000);

    assertThat(rig.parked()).singleElement().matches(it -> it.failure().length() <= 500);
  }

  @ParameterizedTest
  @MethodSource("hostileErrors")
  void whatComesOutOfTheGuardCanBePrinted(Error error) {
    var printed = new StringWriter();
    try {
      Guard.call(() -> {
        throw error;
      });
    } catch (ApplicationException failure) {
      failure.printStackTrace(new PrintWriter(printed));
    }

    assertThat(printed.toString()).contains(error.getClass().getName()).hasSizeLessThan(20_000);
  }

  @ParameterizedTest
  @MethodSource("hostileErrors")
  void anAuthenticatorsErrorIsAnsweredWith500(Error error) {
    var keeper =
        new CallerCheck(_ -> {
          throw error;
        });

    assertThat(keeper.admit(new Routed.ToAtlas(), "GET", "/", _ -> null))
        .isInstanceOfSatisfying(
            Routed.Refused.class, it -> assertThat(it.response().status()).isEqualTo(500));
  }

  @Test
  void theLoopNeverAsksTheApplicationWhichStatusesAreAnswers() {
    boolean[] declared = {false};
    var service =
        Rig.SERVICE.withAnswers(status -> {
          assertThat(declared[0]).as("asked after the declaration").isFalse();
          return status == 402;
        });
    var rig = new Rig(Limits.DEFAULTS, service);
    declared[0] = true;

    rig.turn("x", thing -> thing.calls.post("/", "charge"));
    rig.passMillis(10);
    rig.calls.removeFirst().answer(402, "declined");
    rig.settle();

    assertThat(rig.diary("x")).containsExactly("charge=declined");
  }

  private static final class Treacherous extends Error {
    @Override
    public String getMessage() {
      throw new Treacherous();
    }

    @Override
    public synchronized Throwable getCause() {
      return new Treacherous();
    }

    @Override
    public StackTraceElement[] getStackTrace() {
      return new StackTraceElement[] {null};
    }
  }
}
