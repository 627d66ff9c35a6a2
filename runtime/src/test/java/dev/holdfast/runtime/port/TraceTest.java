package dev.holdfast.runtime.port;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

class TraceTest {
  private static final String ID = "0123456789abcdef0123456789abcdef";
  private static final String PARENT = "00-" + ID + "-00000000000000aa-01";
  private static final Trace TRACE = Trace.parse(PARENT, "shop=1");

  private final Logger turns = (Logger) LoggerFactory.getLogger(Turn.class);
  private final List<String> logged = new ArrayList<>();

  @BeforeEach
  void listen() {
    var listener =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            logged.add(MDC.get("object") + " " + MDC.get("trace_id"));
          }
        };
    listener.start();
    turns.addAppender(listener);
    turns.setLevel(Level.DEBUG);
  }

  @AfterEach
  void stopListening() {
    turns.detachAndStopAllAppenders();
    turns.setLevel(null);
  }

  @Test
  void aTraceFollowsAForwardedRequestIntoItsQuestionAndItsCallAndBackAcrossATakeover() {
    var rig = new Rig();
    ObjectRequest request =
        rig.post(
            "x",
            thing -> {
              thing.lengths.send("y", "four");
              thing.calls.post("/charges", "traced");
              return "done";
            });
    rig.outsider.send(request.withTrace(TRACE));
    rig.passMillis(50);
    rig.turn("x", thing -> thing.calls.post("/charges", "untraced"));
    rig.calls.clear();

    rig.takeOver(rig.b);
    rig.passMillis(50);
    assertThat(rig.calls).map(call -> call.attempt().trace()).containsExactly(TRACE, null);
    List.copyOf(rig.calls).forEach(call -> call.answer(200, "paid"));
    rig.settle();

    assertThat(logged)
        .containsExactly("thing/x " + ID, "thing/y " + ID, "thing/x " + ID, "thing/x " + ID);
    assertThat(MDC.get("trace_id")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        PARENT + "-more",
        "ff-" + ID + "-00000000000000aa-01",
        "00-" + ID + "-0000000000000000-01",
        "00-00000000000000000000000000000000-00000000000000aa-01",
        "00-" + ID + "-00000000000000AA-01",
        "00-" + ID + "-000000000000\r\naa-01"
      })
  void aMalformedParentIsNoTrace(String parent) {
    assertThat(Trace.parse(parent, "shop=1")).isNull();
  }

  @Test
  void whatCannotBePassedOnIsLeftOut() {
    assertThat(TRACE.parent() + " " + TRACE.state()).isEqualTo(PARENT + " shop=1");
    assertThat(Trace.parse("07" + PARENT.substring(2) + "-more", "shop=1")).isEqualTo(TRACE);
    assertThat(Trace.parse(PARENT, "a=1\r\nHost: elsewhere")).isEqualTo(Trace.parse(PARENT, null));
    assertThat(Trace.parse(PARENT, "a=" + "1".repeat(511))).isEqualTo(Trace.parse(PARENT, null));
  }
}
