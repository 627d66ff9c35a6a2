package dev.holdfast.runtime.serving.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinedReplyTest {
  private final Rig rig = new Rig();

  @ParameterizedTest
  @CsvSource({"0, true", "25, true", "45, true", "0, false", "25, false", "45, false"})
  void aRequestThatJoinsAnOldReplyKeepsItsAnswerForItsOwnHour(int keysAgeMinutes, boolean writes) {
    rig.a.send(keyed("first", rig.post("x", thing -> thing.count.next())));
    passMinutes(keysAgeMinutes);
    var pending = new AtomicReference<PendingReply>();
    rig.turn("x", it -> pending.set(it.self.defer(Duration.ofMinutes(1), Reply.ok("too late"))));
    rig.turn("x", it -> it.self.reply(pending.get(), Reply.ok("yes")));
    passMinutes(55);
    ObjectRequest join =
        keyed(
            "join",
            rig.post(
                "x",
                thing -> {
                  if (writes) {
                    thing.count.next();
                  }
                  return pending.get();
                }));
    assertThat(answerTo(join)).isEqualTo("\"yes\"");

    passMinutes(55);

    assertThat(answerTo(join)).isEqualTo("\"yes\"");
  }

  private String answerTo(ObjectRequest request) {
    Rig.Answer answer = rig.a.send(request);
    rig.passMillis(100);
    return answer.body;
  }

  private void passMinutes(int minutes) {
    for (int i = 0; i < minutes; i++) {
      rig.leap(Duration.ofMinutes(1));
    }
  }

  private static ObjectRequest keyed(String key, ObjectRequest it) {
    return new ObjectRequest(it.object(), it.method(), it.target(), it.body(), key, true);
  }
}
