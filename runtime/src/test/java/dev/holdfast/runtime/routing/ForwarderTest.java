package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwarderTest {
  private final Rig rig = new Rig();
  private final ObjectRequest increment = rig.post("x", thing -> thing.count.next());
  private final ObjectRequest count = rig.get("x", thing -> thing.count.get());

  /** Refused until the label is set, and a write after that. */
  private final ObjectRequest claim =
      rig.post(
          "x", x -> x.label.get().isEmpty() ? Reply.problem(409, "no", "No.") : x.count.next());

  @Test
  void aBurstOfRequestsTravelsInOneFrameEachWay() {
    var frames = new ArrayList<Rig.Frame>();
    rig.intercept = frame -> !frames.add(frame);

    var answers = IntStream.range(0, 100).mapToObj(_ -> rig.outsider.submit(increment)).toList();
    rig.settle();

    assertThat(answers.getLast().body).isEqualTo("100");
    assertThat(frames).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "outsider"})
  void aKeylessWriteRunsOnceWhicheverFrameIsLost(String sender) {
    rig.intercept = frame -> frame.from().self.node().name().equals(sender);
    Answer answer = rig.outsider.send(increment);
    rig.intercept = _ -> false;

    rig.passMillis(150);

    assertThat(answer.body).isEqualTo("1");
    assertThat(rig.a.send(count).body).isEqualTo("1");
  }

  @Test
  void aSlowOwnerIsNotSentTheRequestAgain() {
    var runs = new ArrayList<Thing>();
    rig.log.confirms = false;
    Answer answer = rig.outsider.send(rig.get("x", runs::add));

    rig.passMillis(9000);
    rig.log.confirms = true;
    rig.settle();

    assertThat(answer.status).isEqualTo(200);
    assertThat(runs).hasSize(1);
  }

  @Test
  void aSlowOwnerThatAnswersInquiriesGetsOnlyTenASecond() {
    rig.log.confirms = false;
    rig.outsider.send(count);
    var frames = new ArrayList<Rig.Frame>();
    rig.intercept = frame -> frame.to().equals(rig.a.self.node()) && !frames.add(frame);

    rig.passMillis(1000);

    assertThat(frames).filteredOn(it -> it.bytes()[0] == Forwarder.PROTOCOL).hasSizeBetween(5, 10);
  }

  @Test
  void anOwnerThatPausesIsAskedFewTimesAndFoundAgainUnprompted() {
    rig.log.paused = true;
    Answer answer = rig.outsider.send(increment);
    var frames = new ArrayList<Rig.Frame>();
    rig.intercept = frame -> frame.to().equals(rig.a.self.node()) && !frames.add(frame);

    rig.passMillis(1000);
    assertThat(frames).filteredOn(it -> it.bytes()[0] == Forwarder.PROTOCOL).hasSizeBetween(5, 10);

    rig.log.paused = false;
    rig.passMillis(200);
    assertThat(answer.body).isEqualTo("1");
  }

  @Test
  void theSuccessorOfASilentOwnerIsFoundThroughItsVoters() {
    rig.intercept = frame -> frame.from() == rig.a;
    Answer answer = rig.outsider.send(increment);
    rig.passMillis(600);

    rig.takeOver(rig.b);
    rig.passMillis(50);

    assertThat(answer.body).isEqualTo("1");
    assertThat(rig.b.send(count).body).isEqualTo("1");
  }

  @Test
  void aClosedLinkStartsTheSearchAtOnce() {
    rig.intercept = frame -> frame.to().equals(rig.a.self.node());
    Answer answer = rig.outsider.send(increment);
    rig.takeOver(rig.b);

    rig.outsider.shards.forwarder().onLoss(rig.a.self.node());
    rig.passMillis(10);

    assertThat(answer.body).isEqualTo("1");
  }

  @Test
  void aFencedOwnerCarriesItsOwnClientsRequestsToItsSuccessorInOrder() {
    rig.log.syncs = false;
    var answers = IntStream.range(0, 3).mapToObj(_ -> rig.a.send(increment)).toList();
    rig.log.syncs = true;

    rig.takeOver(rig.b);
    rig.passMillis(10);

    assertThat(answers).extracting(answer -> answer.body).containsExactly("1", "2", "3");
  }

  @Test
  void aCopyOfARefusedRequestNeverRuns() {
    rig.intercept = frame -> frame.from() == rig.outsider;
    Answer answer = rig.outsider.send(claim);
    Rig.Frame request = rig.intercepted.getFirst();
    rig.deliver(request);
    rig.settle();
    assertThat(answer.status).isEqualTo(409);
    rig.turn("x", thing -> thing.label.set("free"));

    rig.deliver(request);
    rig.settle();
    rig.takeOver(rig.b);
    rig.deliver(new Rig.Frame(rig.outsider, rig.b.self.node(), request.bytes()));

    assertThat(rig.b.send(count).body).isEqualTo("0");
  }

  @Test
  void anEarlierAttemptsRefusalIsNotPassedOnWhileALaterAttemptCanStillSucceed() {
    rig.intercept = frame -> frame.from() == rig.a;
    Answer answer = rig.outsider.send(claim);
    Rig.Frame refusal = rig.intercepted.getFirst();
    rig.takeOver(rig.b);
    rig.turn("x", thing -> thing.label.set("free"));
    rig.log.syncs = false;
    rig.passMillis(150);

    rig.deliver(refusal);
    rig.log.syncs = true;
    rig.settle();

    assertThat(answer.body).isEqualTo("1");
  }

  @Test
  void afterAnUnknownOutcomeAnOverloadedOwnerMeans503() {
    rig.intercept = frame -> frame.from() == rig.a;
    Answer answer = rig.outsider.send(increment);
    rig.takeOver(rig.b);
    rig.log.room = false;

    rig.passMillis(150);

    assertThat(answer.status).isEqualTo(503);
    assertThat(rig.outsider.send(increment).status).isEqualTo(429);
  }

  @Test
  void aRequestWhoseClientGivesUpBeforeItsTurnIsNotRun() {
    for (var door : List.of(rig.a, rig.outsider)) {
      Answer answer = door.submit(increment);
      answer.giveUp.run();
      rig.settle();

      assertThat(answer.status).isEqualTo(429);
      assertThat(rig.a.send(count).body).isEqualTo("0");
    }
  }

  @Test
  void aRequestThatMayHaveRunIsNotRefusedThoughItsClientGivesUp() {
    rig.intercept = frame -> frame.from() == rig.a;
    Answer answer = rig.outsider.send(increment);
    answer.giveUp.run();
    rig.takeOver(rig.b);
    rig.passMillis(150);

    assertThat(answer.status).isEqualTo(503);
    assertThat(rig.b.send(count).body).isEqualTo("1");
  }

  @Test
  void aCrowdForAnOwnerThatAnswersNothingWaitsWhereItCameInAndIsThenServedInOrder() {
    rig.log.syncs = false;
    var answers = new ArrayList<Answer>();
    for (int tick = 0; tick < 100; tick++) {
      IntStream.range(0, 10).forEach(_ -> answers.add(rig.outsider.submit(increment)));
      rig.passMillis(10);
    }
    assertThat(rig.a.shards.forwarder().inHandCount()).isLessThan(300);

    rig.log.syncs = true;
    rig.passMillis(100);
    assertThat(answers)
        .extracting(answer -> answer.body)
        .isEqualTo(IntStream.rangeClosed(1, 1000).mapToObj(String::valueOf).toList());
  }

  @Test
  void aCrowdedOwnerIsSentOnlyWhatItsCreditsAllow() {
    List<ForwardMessage> said = crowdASlowObject();
    rig.log.syncs = false;
    var answers = IntStream.range(0, 100).mapToObj(_ -> rig.outsider.submit(increment)).toList();
    rig.settle();

    assertThat(rig.a.shards.forwarder().inHandCount()).as("a second of work").isBetween(1, 50);
    assertThat(said).anyMatch(it -> it instanceof ForwardMessage.Run run && run.demand() > 0);
    rig.log.syncs = true;
    rig.settle();
    assertThat(answers).allMatch(answer -> answer.status == 200);
  }

  @Test
  void aPeerOfAnEarlierReleaseIsToldNothingOfCredits() {
    rig.linkVersion = ForwardMessage.CREDITS_LINK_VERSION - 1;
    List<ForwardMessage> said = crowdASlowObject();
    rig.log.room = false;
    assertThat(rig.outsider.send(increment).status).isEqualTo(429);
    rig.log.room = true;
    assertThat(rig.outsider.send(increment).status).isEqualTo(200);

    assertThat(said)
        .noneMatch(it -> it instanceof ForwardMessage.Run run && run.demand() > 0)
        .noneMatch(it -> it instanceof ForwardMessage.Done done && done.credits() > 0);
  }

  @Test
  void aCrowdForAnObjectThatIsStuckIsRefusedLongBeforeItsDeadline() {
    rig.stallsWorker = _ -> true;
    IntStream.range(0, 20).forEach(_ -> rig.outsider.submit(increment));
    rig.passMillis(1100);

    var answers = IntStream.range(0, 500).mapToObj(_ -> rig.outsider.submit(increment)).toList();
    rig.passMillis(1500);

    assertThat(answers).allMatch(answer -> answer.status == 429);
  }

  /** Has a burst of slow turns served, and returns all that forwarders say from then on. */
  private List<ForwardMessage> crowdASlowObject() {
    var said = new ArrayList<ForwardMessage>();
    rig.intercept =
        frame -> {
          var in = new Decoder(frame.bytes());
          if (in.tag() == Forwarder.PROTOCOL) {
            var _ = Channel.Header.read(in);
            while (in.hasMore()) {
              said.add(ForwardMessage.read(in, null));
            }
          }
          return false;
        };
    ObjectRequest slow =
        rig.post(
            "x",
            thing -> {
              rig.standStill(Duration.ofMillis(20));
              return thing.count.next();
            });
    rig.outsider.send(slow);
    IntStream.range(0, 40).forEach(_ -> rig.outsider.submit(slow));
    rig.settle();
    return said;
  }

  @Test
  void writesAreCountedWhereTheyEnterThoughTheirOwnerAnswersNothing() {
    rig.log.syncs = false;
    List.of(increment, count, increment).forEach(rig.outsider::send);

    assertThat(rig.outsider.shards.forwarder().takeDemand().values()).containsExactly(2L);
    assertThat(rig.outsider.shards.forwarder().takeDemand()).isEmpty();
    assertThat(rig.a.shards.forwarder().takeDemand()).isEmpty();
  }

  @Test
  void aRestartedNodeIgnoresTheAnswersMeantForItsLastRun() {
    rig.log.syncs = false;
    rig.outsider.send(increment);
    rig.restartOutsider();
    rig.intercept = frame -> frame.from() == rig.outsider;
    Answer answer = rig.outsider.send(rig.get("y", _ -> "mine"));

    rig.log.syncs = true;
    rig.settle();
    assertThat(answer.status).isZero();

    rig.intercept = _ -> false;
    rig.passMillis(150);
    assertThat(answer.body).isEqualTo("\"mine\"");
  }

  @Test
  void aRequestGets503AtItsDeadlineAndServiceResumesByItself() {
    rig.log.syncs = false;
    Answer answer = rig.outsider.send(increment);
    rig.passMillis(9990);
    assertThat(answer.status).isZero();
    rig.passMillis(10);
    assertThat(answer.status).isEqualTo(503);

    rig.log.syncs = true;

    assertThat(rig.outsider.send(count).body).isEqualTo("1");
    assertThat(rig.outsider.shards.stats().forwarding()).isZero();
  }

  @Test
  void aDamagedFrameIsMalformedOrHarmless() {
    rig.intercept = frame -> frame.from() == rig.outsider || frame.from() == rig.a;
    rig.outsider.send(increment);
    rig.passMillis(110);
    List.copyOf(rig.intercepted).forEach(rig::deliver);
    rig.settle();
    List<Rig.Frame> samples = List.copyOf(rig.intercepted);
    var random = new Random(1);
    int malformed = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = samples.get(i % samples.size()).bytes().clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        rig.restartOutsider();
        rig.deliver(new Rig.Frame(rig.outsider, rig.a.self.node(), bytes));
        rig.settle();
      } catch (MalformedException expected) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(1, 19_999);
  }
}
