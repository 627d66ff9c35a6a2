package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.node.shard.ShardEngine;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator sees of a call in doubt, and can do about it. */
class CallOrdersTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
  private final List<Boolean> results = new ArrayList<>();
  private TroubledCall listed;

  @BeforeEach
  void breakAnAttempt() {
    rig.turn(
        "x",
        thing -> {
          thing.timers.set(
              "named", Duration.ofSeconds(1), List.of(thing.calls.start("/pay", "charge")));
          thing.timers.set("plain", Duration.ofSeconds(1));
        });
    rig.service = call -> call.answer(503, "down");
    rig.calls
        .getFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.BROKEN, "reset"));
    rig.passMillis(20_000);
    listed = rig.troubledCalls().getFirst();
  }

  @Test
  void theListingSaysWhichFailingCallsAreInDoubtAndWhy() {
    rig.turn("y", thing -> thing.calls.post("/", "refused"));

    assertThat(shards().callsInDoubt()).isOne();
    assertThat(rig.troubledCalls())
        .extracting(TroubledCall::doubt)
        .containsExactly("an attempt broke off", "");
    assertThat(listed.object()).isEqualTo(X);
    assertThat(listed.destination() + listed.path()).isEqualTo("service/pay");
    assertThat(listed.idempotencyKey()).isEqualTo(rig.calls.getFirst().attempt().idempotencyKey());
    assertThat(listed.ageMillis()).isEqualTo(20_000);
    assertThat(listed.attempts()).isGreaterThan(5);
    assertThat(listed.lastFailure()).isEqualTo("status 503");
  }

  @Test
  void theListingHasOnlyTheBeginningOfALongPath() {
    String path = "/search?q=" + "z".repeat(999_990);
    rig.turn("y", thing -> thing.calls.post(path, "refused"));

    assertThat(rig.troubledCalls().getLast().path())
        .hasSizeLessThan(300)
        .startsWith("/search?q=zzz")
        .endsWith("... (1000000 bytes)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endingACallFiresItsTimersAndNoOwnerSendsItAgain(boolean jarLacksTheDestination) {
    if (jarLacksTheDestination) {
      rig.restartWithoutDestination(_ -> {});
    }
    end(X, rig.troubledCalls().getFirst().id());
    end(X, listed.id());
    assertThat(results).containsExactly(true, false);
    assertThat(shards().callsInDoubt()).isZero();
    assertThat(rig.troubledCalls()).isEmpty();
    assertThat(rig.diary("x")).containsExactly("named", "plain");

    rig.calls.clear();
    rig.service = rig.calls::add;
    rig.takeOver(rig.a);
    rig.passMillis(10_000);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void anEndIsConfirmedOnlyOnceItIsDurable() {
    rig.log.syncs = false;
    end(X, listed.id());
    rig.takeOver(rig.b);
    rig.passMillis(1000);

    assertThat(results).isEmpty();
    assertThat(shards().callsInDoubt()).isOne();
    assertThat(rig.diary("x")).isEmpty();
  }

  @Test
  void anOrderWithTheWrongObjectOrAMalformedIdEndsNothing() {
    end(new ObjectAddress("thing", "y"), listed.id());
    end(X, "nonsense");
    end(X, "service:1:zzzzzzzzzzzzz-1");

    assertThat(results).containsExactly(false, false, false);
    assertThat(shards().callsInDoubt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void aRetrySendsTheCallAtOnceWhateverTheBacklog(int backlog) {
    rig.turn("y", it -> IntStream.range(0, backlog).forEach(_ -> it.calls.post("/", "refused")));
    rig.passMillis(2000);
    rig.service = call -> call.answer(call.request().equals("charge") ? 200 : 503, "approved");

    shards().engineOf(X).orElseThrow().retryCall(X, listed.id(), results::add);
    rig.passMillis(20);

    assertThat(results).containsExactly(true);
    assertThat(rig.diary("x")).containsExactly("charge=approved", "named", "plain");
    assertThat(shards().callsInDoubt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersFireOnceAnAnswerThatASuspensionParkedIsHandledOrDropped(boolean dropped) {
    ShardEngine shard = shards().engineOf(X).orElseThrow();
    shard.objects().quarantine().suspend(X);
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(5000);
    assertThat(shards().callsInDoubt()).isOne();

    if (dropped) {
      shard.drop(X, rig.parked().getFirst().event(), () -> {});
      rig.passMillis(100);
    }
    rig.retry("x");
    rig.passMillis(100);

    assertThat(rig.diary("x")).endsWith("named", "plain").hasSize(dropped ? 2 : 3);
    assertThat(shards().callsInDoubt()).isZero();
  }

  private void end(ObjectAddress object, String id) {
    shards().engineOf(object).orElseThrow().endCall(object, id, results::add);
    rig.passMillis(20);
  }

  private Shards shards() {
    return rig.owner().shards;
  }
}
