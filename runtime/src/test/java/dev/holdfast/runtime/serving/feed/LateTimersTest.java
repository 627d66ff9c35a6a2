package dev.holdfast.runtime.serving.feed;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Response;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LateTimersTest {
  private final Newsroom room = new Newsroom();

  @Test
  void aJoinerWaitsOnlyForTheTimersThatWereOverdueWhenItCame() {
    room.behindNanos = SECONDS.toNanos(1);
    Newsroom.Reader reader = room.join();
    room.run(1000);
    assertThat(reader.watch).isNull();
    assertThat(room.probesRun).isLessThanOrEqualTo(10);

    room.write("expired");
    room.run(200);

    assertThat(reader.read()).contains("expired");
  }

  @Test
  void timersThatStayLateTurnJoinersAwayAndLeaveWatchersAlone() {
    Newsroom.Reader watcher = room.join();
    room.run(100);
    watcher.read();
    room.behindNanos = HOURS.toNanos(1);
    Newsroom.Reader joiner = room.join();
    room.write("news");

    room.run(5200);

    assertThat(joiner.refusal.retryable()).isTrue();
    assertThat(watcher.read()).contains("news");
  }

  @Test
  void theAnswerOfAnOwnerOfTheLastReleaseIsRead() {
    var answer = new Probe.Answer(new Stamp(Newsroom.FIRST_LINEAGE, 0), 7, 0, null, null, 9, 0);
    byte[] body = answer.toResponse().body();

    assertThat(Probe.Answer.read(new Response(200, Arrays.copyOf(body, body.length - 1))))
        .isEqualTo(answer);
  }
}
