package dev.holdfast.runtime.serving.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.PendingReply;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyWaitersTest {
  private static final byte[] BODY = new byte[1 << 20];

  private final Rig rig = new Rig();
  private final ReplyWaiters waiters = rig.a.shards.replyWaiters();
  private final List<Response> answers = new ArrayList<>();

  @Test
  void oneObjectsCrowdIsToldToRepeatAndLeavesRoomForOthers() {
    List<Runnable> crowd = IntStream.range(0, 100).mapToObj(i -> add("hot", i)).toList();
    assertThat(answers).hasSizeBetween(80, 90).containsOnly(Interim.TRY_AGAIN);
    answers.clear();

    var _ = add("quiet", 0);
    assertThat(answers).isEmpty();

    crowd.getFirst().run();
    crowd.get(1).run();
    crowd.get(1).run();
    var _ = add("hot", 100);
    assertThat(answers).as("two have given up, and the next has their room").hasSize(2);
  }

  @Test
  void oneObjectsCrowdTakesHalfOfTheConnectionsAndGivesThemBack() {
    var free = new AtomicInteger(10);
    var places =
        new WaitingPlaces() {
          @Override
          public int free() {
            return free.get();
          }

          @Override
          public void addWaiting(int change) {
            free.addAndGet(-change);
          }
        };
    var request =
        new ObjectRequest(new ObjectAddress("thing", "hot"), "POST", "/", new byte[0], "k", true);
    Response interim = Interim.of(new PendingReply("r"));

    List<Runnable> crowd =
        IntStream.range(0, 20)
            .mapToObj(_ -> waiters.add(request, interim, places, answers::add))
            .toList();

    assertThat(answers).hasSize(15).containsOnly(Interim.TRY_AGAIN);
    crowd.forEach(Runnable::run);
    assertThat(free).hasValue(10);
  }

  @Test
  void anOverloadedObjectRefusesNewWorkButNotAQuestionAboutAReply() {
    ObjectRequest write = rig.post("x", _ -> "done");
    var _ = rig.a.submit(write);
    Runnable worker = rig.stallWorker();
    rig.passMillis(500);
    var _ = rig.b.send(write);
    rig.passMillis(600);
    for (int i = 0; i < 100; i++) {
      assertThat(rig.b.send(write).status).isEqualTo(429);
    }

    var answer = rig.b.send(new Await(write.object(), "unknown", rig.b.self.node()).toRequest());
    worker.run();
    rig.settle();

    assertThat(answer.body).contains("no longer has the reply");
  }

  private Runnable add(String id, int number) {
    var request = new ObjectRequest(new ObjectAddress("thing", id), "POST", "/", BODY, "k", true);
    return waiters.add(
        request, Interim.of(new PendingReply("r" + number)), WaitingPlaces.UNLIMITED, answers::add);
  }
}
