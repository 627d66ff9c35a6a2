package dev.holdfast.runtime.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Question;
import dev.holdfast.api.Retired;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A jar uses a value only if it knows all of it. Otherwise the event waits, and nothing is lost.
 */
class RollbackTest {
  private record Buyer(String name) {}

  private record CardBuyer(String name, String card) {}

  @Retired("card")
  private record CashBuyer(String name) {}

  private static final CardBuyer ALICE = new CardBuyer("alice", "card of alice");
  private static final CardBuyer BOB = new CardBuyer("bob", "card of bob");

  /** The keys of four values, of which no two fit into an entry. */
  private static final List<String> LARGE = List.of("a", "b", "c", "d");

  private Rig rig = new Rig();
  private final List<Object> handled = new ArrayList<>();

  /** What each jar declares, with its own class of buyer. */
  private final class Shop<B> {
    final Cell<B> served;
    final OrderedMap<String, B> queue;
    final Sender<B> messages;
    final Sender<B> questions;
    final Calls<B> calls;
    final Timers timers;

    Shop(Context self, Class<B> type) {
      var message = new Message<>("thing", "buyer", type);
      var question = new Question<>("thing", "echo", type, type);
      served = self.cell("served", type);
      queue = self.map("queue", String.class, type);
      messages = self.sender(message);
      self.on(message, handled::add);
      self.on(question, asked -> asked);
      questions = self.asker("echoed", question, (_, answer) -> handled.add(answer));
      calls = self.calls("pay", "service", type, Long.class, (paid, _) -> handled.add(paid));
      timers = self.timers("serve", _ -> handled.add(served.get().orElseThrow()));
    }
  }

  @Test
  void oldCodeGivesNobodyAnothersComponents() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));

    assertWaits(Buyer.class, shop -> shop.served.set(new Buyer("bob")));

    run(CardBuyer.class, shop -> assertThat(shop.served.get()).contains(ALICE));
  }

  @Test
  void oldCodeNeitherMovesNorRewritesWhatItDoesNotKnowAllOf() {
    run(CardBuyer.class, shop -> shop.queue.put("a", ALICE));
    List<Consumer<Shop<Buyer>>> uses =
        List.of(
            shop -> shop.queue.put("a", new Buyer("alice")),
            shop -> shop.queue.put("b", new Buyer(shop.queue.get("a").orElseThrow().name)),
            shop -> shop.served.set(shop.queue.first(1).getFirst().getValue()),
            shop -> shop.messages.send("y", shop.queue.entries().iterator().next().getValue()),
            shop -> shop.calls.post("/", shop.queue.get("a").orElseThrow()));

    for (Consumer<Shop<Buyer>> use : uses) {
      assertWaits(Buyer.class, use.andThen(shop -> shop.queue.remove("a")));
    }

    run(CardBuyer.class, shop -> handled.addAll(shop.queue.first(9)));
    assertThat(handled).containsExactly(Map.entry("a", ALICE));
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void oldCodeRemovesNothingThatItDoesNotKnowAllOfEvenUnread() {
    run(
        CardBuyer.class,
        shop -> {
          shop.served.set(ALICE);
          shop.queue.put("b", BOB);
        });

    assertWaits(Buyer.class, shop -> shop.served.clear());
    assertWaits(
        Buyer.class,
        shop -> {
          shop.queue.remove("b");
          shop.queue.put("b", new Buyer("bob"));
        });

    run(CardBuyer.class, shop -> assertThat(shop.served.get()).contains(ALICE));
    run(CardBuyer.class, shop -> assertThat(shop.queue.get("b")).contains(BOB));
  }

  @Test
  void aValueWithARetiredConstantCanBeRemovedAndIsKept() {
    enum Way {
      CARD,
      CASH
    }
    @Retired("CARD")
    enum LaterWay {
      CASH
    }
    run(Way.class, shop -> shop.served.set(Way.CARD));

    assertWaits(LaterWay.class, shop -> shop.served.get());
    run(LaterWay.class, shop -> shop.served.clear());

    statusOf(self -> self.cell("served#retired", Way.class), cell -> handled.add(cell.get()));
    assertThat(handled).containsExactly(Optional.of(Way.CARD));
  }

  @Test
  void aValueThatIsKeptNeverTurnsUpInAnAuthorsOwnMap() {
    run(CardBuyer.class, shop -> shop.queue.put("a", ALICE));
    run(CashBuyer.class, shop -> shop.queue.remove("a"));

    statusOf(
        self -> self.map("queue.retired", String.class, CashBuyer.class),
        own -> handled.add(own.first(9)));

    assertThat(handled).containsExactly(List.of());
  }

  @Test
  void oldCodeCannotMoveAComponentToWhereItHasAnotherType() {
    record NumberedBuyer(String name, long card) {}
    record Pair(Buyer left, Buyer right) {}
    record SplitPair(CardBuyer left, NumberedBuyer right) {}
    var pair = new SplitPair(ALICE, new NumberedBuyer("bob", 7));
    run(SplitPair.class, shop -> shop.served.set(pair));

    assertWaits(
        Pair.class,
        shop -> {
          Buyer left = shop.served.get().orElseThrow().left;
          shop.served.set(new Pair(left, left));
        });

    run(SplitPair.class, shop -> assertThat(shop.served.get()).contains(pair));
  }

  @Test
  void oldCodeCannotMoveAComponentBetweenTheKeysAndValuesOfAMap() {
    record NumberedBuyer(String name, long card) {}
    record Gifts(Map<Buyer, Optional<Buyer>> all) {}
    record SplitGifts(Map<Buyer, Optional<NumberedBuyer>> all) {}
    var gifts =
        new SplitGifts(Map.of(new Buyer("alice"), Optional.of(new NumberedBuyer("bob", 7))));
    run(SplitGifts.class, shop -> shop.queue.put("a", gifts));

    var swapped = new Gifts(Map.of(new Buyer("bob"), Optional.of(new Buyer("alice"))));
    assertWaits(Gifts.class, shop -> shop.queue.put("a", swapped));
    assertWaits(Gifts.class, shop -> shop.queue.after("", 1));

    run(SplitGifts.class, shop -> assertThat(shop.queue.get("a")).contains(gifts));
  }

  @Test
  void oldCodeUsesEveryValueThatItKnowsAllOf() {
    run(
        CardBuyer.class,
        shop -> {
          shop.queue.put("a", ALICE);
          shop.queue.put("c", new CardBuyer("carol", null));
        });

    run(Buyer.class, shop -> shop.queue.put("c", new Buyer(shop.queue.get("c").get().name + "!")));

    run(CardBuyer.class, shop -> shop.queue.entries().forEach(it -> handled.add(it.getValue())));
    assertThat(handled).containsExactly(ALICE, new CardBuyer("carol!", null));
  }

  @Test
  void aReplacementInheritsNothing() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));

    run(Buyer.class, shop -> shop.served.replace(new Buyer("bob")));

    run(CardBuyer.class, shop -> handled.add(shop.served.get().orElseThrow()));
    assertThat(handled).containsExactly(new CardBuyer("bob", null));
  }

  @Test
  void aHandlerThatCatchesTheRefusalChangesNothing() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));

    assertWaits(
        Buyer.class,
        shop -> {
          try {
            shop.served.set(shop.served.get().orElseThrow());
          } catch (RuntimeException _) {
            shop.served.clear();
          }
        });

    run(CardBuyer.class, shop -> assertThat(shop.served.get()).contains(ALICE));
  }

  @Test
  void aRefusalIsNotKeptUnderItsKey() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    Map<String, Shop<Buyer>> old = install(self -> new Shop<>(self, Buyer.class));
    var shops = new ArrayList<Map<String, ? extends Shop<?>>>(List.of(old));
    var request =
        rig.post("x", _ -> shops.getLast().get("x").served.get().toString()).withKey("k", true);

    assertThat(rig.owner().send(request).status).isEqualTo(503);
    shops.add(install(self -> new Shop<>(self, CardBuyer.class)));

    assertThat(rig.owner().send(request).body).contains(ALICE.card);
  }

  @Test
  void aTimerWaitsUnparked() {
    run(
        CardBuyer.class,
        shop -> {
          shop.served.set(ALICE);
          shop.timers.set("soon", Duration.ofSeconds(5));
        });

    assertWorkWaitsAndIsThenHandled(ALICE);
  }

  @Test
  void messagesWaitUnparkedAndKeepTheirOrder() {
    var carol = new CardBuyer("carol", null);
    runHoldingMessages(
        shop -> List.of(ALICE, carol, BOB).forEach(it -> shop.messages.send("y", it)));

    assertWorkWaitsAndIsThenHandled(ALICE, carol, BOB);
  }

  @Test
  void aMessageWaitsUnparkedForAConstructorThatCatchesTheRefusal() {
    runHoldingMessages(shop -> {
      shop.served.set(ALICE);
      shop.messages.send("x", new CardBuyer("carol", null));
    });

    install(self -> {
      var shop = new Shop<>(self, Buyer.class);
      try {
        return shop.served.get();
      } catch (RuntimeException _) {
        return shop;
      }
    });
    rig.passMillis(120_000);
    assertThat(rig.parked()).isEmpty();
    handled.clear();

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(10_000);
    assertThat(handled).containsExactly(new CardBuyer("carol", null));
  }

  @Test
  void aQuestionWaitsUnparked() {
    runHoldingMessages(shop -> shop.questions.send("y", ALICE));

    assertWorkWaitsAndIsThenHandled(ALICE);
  }

  @Test
  void aCallsAnswerWaitsUnparked() {
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.service = call -> call.done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));

    assertWorkWaitsAndIsThenHandled(ALICE);
  }

  @Test
  void aTimeOutDoesNotPassAnAnswerThatWaits() {
    rig.onLine = handled::add;
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.service = call -> call.done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    rig.wallOffsetMillis += 5000;

    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(60_000);
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(100);

    assertThat(handled).containsExactly(ALICE, "expiry");
  }

  @Test
  void norOnceTheJarHasComeAndTheServiceIsSlowToRepeatIt() {
    rig.onLine = handled::add;
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    install(self -> new Shop<>(self, Buyer.class));
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    rig.passMillis(5000);

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(30_000);
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    rig.passMillis(2100);
    assertThat(handled).containsExactly(ALICE, "expiry");

    rig.turn("x", thing -> thing.timers.set("later", Duration.ofSeconds(1)));
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(1100);
    assertThat(handled).as("the next owner waits for nothing").endsWith("later");
  }

  @Test
  void aTimeOutDoesNotPassAnAnswerWithAConstantThatThisJarLacks() {
    enum Old {
      APPROVED
    }
    enum New {
      APPROVED,
      PARTLY
    }
    rig.onLine = handled::add;
    Map<String, Calls<Long>> calls =
        install(self -> self.calls("pay", "service", Long.class, New.class, (_, _) -> {}));
    rig.turn("x", _ -> calls.get("x").post("/", 1L));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.service = call -> call.answer(200, "PARTLY");

    install(self -> self.calls("pay", "service", Long.class, Old.class, (_, a) -> handled.add(a)));
    rig.passMillis(60_000);
    install(self -> self.calls("pay", "service", Long.class, New.class, (_, a) -> handled.add(a)));
    rig.passMillis(100);

    assertThat(handled).containsExactly(New.PARTLY, "expiry");
  }

  @Test
  void anUnreadableRepeatDoesNotEndTheWaitForAnAnswer() {
    rig.onLine = handled::add;
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.service = call -> call.done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(5000);

    rig.service = call -> call.answer(200, "down for maintenance");
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(30_000);

    assertThat(handled).isEmpty();
  }

  @Test
  void anyNumberOfAnswersCanWait() {
    rig.onLine = handled::add;
    Map<String, Shop<CardBuyer>> shops = install(self -> new Shop<>(self, CardBuyer.class));
    for (int i = 0; i < 170; i++) {
      rig.turn("x", _ -> IntStream.range(0, 100).forEach(_ -> shops.get("x").calls.post("/", BOB)));
    }
    rig.turn("y", _ -> shops.get("y").calls.post("/", ALICE));
    rig.turn("y", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.service = call -> call.done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(100);

    rig.service = call -> call.answer(503, "later");
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(400_000);

    assertThat(handled).isEmpty();
  }

  @Test
  void anAnswerThatWaitedForAJarHoldsNothingUpOnceItsCallIsGone() {
    rig.onLine = handled::add;
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    install(self -> new Shop<>(self, Buyer.class));
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    rig.passMillis(100);

    TroubledCall call = rig.troubledCalls().getFirst();
    rig.engine().endCall(call.object(), call.id(), _ -> {});
    rig.settle();
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(2000);

    assertThat(handled).containsExactly("expiry");
  }

  @Test
  void noLaterTimerPassesOneThatWaits() {
    rig.onLine = handled::add;
    run(
        CardBuyer.class,
        shop -> {
          shop.served.set(ALICE);
          shop.timers.set("soon", Duration.ofSeconds(1));
        });
    rig.turn("x", thing -> thing.timers.set("later", Duration.ofSeconds(2)));
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(10_000);

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(100);

    assertThat(handled).containsExactly(ALICE, "later");
  }

  @Test
  void noRequestPassesATimerThatHasWaitedForItsJar() {
    run(
        CardBuyer.class,
        shop -> {
          shop.served.set(ALICE);
          shop.timers.set("soon", Duration.ofSeconds(1));
        });
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(10_000);

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.turn("x", _ -> handled.add("a request"));
    rig.passMillis(3000);

    assertThat(handled).containsExactly(ALICE, "a request");
  }

  @Test
  void requestsBehindATimerThatWaitsLeaveAtTheirDeadlineAndSoDoesTheirObject() {
    rig = new Rig(Rig.limits(16 << 10, 1), Rig.SERVICE);
    haveTimersWait(1);

    rig.turn("x0", _ -> {});
    rig.passMillis(30_000);

    assertThat(rig.owner().shards.stats().waitingBytes()).isZero();
    assertThat(rig.owner().shards.stats().objects()).isZero();
  }

  @Test
  void theyLeaveSoonerIfOthersNeedTheRoom() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    haveTimersWait(100);

    for (int i = 0; i < 100; i++) {
      sendLarge("x" + i);
      rig.passMillis(100);
      assertThat(sendLarge("neighbour").status).isEqualTo(200);
    }
  }

  private void haveTimersWait(int objects) {
    Map<String, Timers> timers = install(self -> self.timers("new", _ -> {}));
    for (int i = 0; i < objects; i++) {
      String id = "x" + i;
      rig.turn(id, _ -> timers.get(id).set("soon", Duration.ofSeconds(1)));
    }
    install(self -> self);
    rig.passMillis(3000);
  }

  private Rig.Answer sendLarge(String id) {
    ObjectRequest small = rig.post(id, _ -> "done");
    return rig.owner()
        .send(
            new ObjectRequest(
                small.object(), "POST", small.target(), new byte[100_000], null, false));
  }

  @Test
  void manyObjectsWhoseTimersWaitDoNotStopTheirNeighboursTimers() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    rig.onLine = handled::add;
    Map<String, Timers> timers = install(self -> self.timers("new", _ -> {}));
    for (int i = 0; i < 400; i++) {
      String id = "x" + i;
      rig.turn(id, _ -> timers.get(id).set("soon", Duration.ofSeconds(1)));
    }
    rig.turn("y", thing -> thing.timers.set("neighbour", Duration.ofSeconds(5)));

    install(self -> self);
    rig.passMillis(5900);

    assertThat(handled).containsExactly("neighbour");
  }

  @Test
  void theMoreObjectsWaitTheLessOftenEachIsTried() {
    Map<String, Timers> timers = install(self -> self.timers("new", _ -> {}));
    for (int i = 0; i < 6000; i++) {
      String id = "x" + i;
      rig.turn(id, _ -> timers.get(id).set("soon", Duration.ofSeconds(1)));
    }
    install(self -> self);
    rig.passMillis(2000);
    int before = rig.constructed;

    rig.passMillis(12_000);

    assertThat(rig.constructed - before).isBetween(1, 12 * 500);
  }

  @Test
  void workForAHandlerThatThisJarLacksWaitsUnparked() {
    runHoldingMessages(shop -> shop.messages.send("y", ALICE));

    install(self -> self);
    rig.passMillis(60_000);
    assertThat(rig.parked()).isEmpty();

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(10_000);
    assertThat(handled).containsExactly(ALICE);
  }

  @Test
  void aParkedMessageThatNeedsAnotherJarHoldsUpNothingElseAndIsHandledOnceItComes() {
    var y = new ObjectAddress("thing", "y");
    Map<String, Shop<CardBuyer>> shops = install(self -> new Shop<>(self, CardBuyer.class));
    rig.turn("y", it -> it.timers.set("later", Duration.ofSeconds(5)));
    rig.engine().objects().quarantine().suspend(y);
    rig.turn("x", _ -> shops.get("x").messages.send("y", ALICE));
    rig.turn("z", z -> z.notes.send("y", "note"));
    rig.passMillis(2000);

    install(self -> new Shop<>(self, Buyer.class));
    rig.retry("y");
    rig.passMillis(4000);
    assertThat(rig.turn("y", it -> it.count.next()).status).isEqualTo(200);
    assertThat(rig.diary("y")).containsExactly("note", "later");
    assertThat(rig.parked()).hasSize(1);

    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(1000);
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(1000);
    assertThat(handled).containsExactly(ALICE);
    assertThat(rig.store.count(Layout.REPLAYS)).isZero();
  }

  @Test
  void noTimerPassesAParkedTimerThatNeedsAnotherJar() {
    Map<String, Shop<CardBuyer>> shops = install(self -> new Shop<>(self, CardBuyer.class));
    rig.turn(
        "y",
        it -> {
          shops.get("y").served.set(BOB);
          shops.get("y").timers.set("needs the jar", Duration.ofSeconds(1));
          it.timers.set("parked", Duration.ofMillis(1500));
          it.timers.set("later", Duration.ofSeconds(5));
        });
    rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "y"));
    rig.passMillis(2000);
    rig.onLine = handled::add;

    install(self -> new Shop<>(self, Buyer.class));
    rig.retry("y");
    rig.passMillis(4000);
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(1000);
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(1000);

    assertThat(handled).containsExactly(BOB, "parked", "later");
    assertThat(rig.store.count(Layout.REPLAYS)).isZero();
  }

  @Test
  void noTimerPassesAParkedAnswerThatNeedsAnotherJar() {
    run(CardBuyer.class, shop -> shop.calls.post("/", ALICE));
    rig.turn("x", x -> x.timers.set("expiry", Duration.ofSeconds(5)));
    rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    rig.settle();
    rig.onLine = handled::add;

    install(self -> new Shop<>(self, Buyer.class));
    rig.retry("x");
    rig.passMillis(20_000);
    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(1000);

    assertThat(handled).containsExactly(ALICE, "expiry");
  }

  @Test
  void anOperatorSeesWhatWaitsAndOtherObjectsGoOn() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    Map<String, Shop<Buyer>> shops = install(self -> new Shop<>(self, Buyer.class));

    rig.turn("x", _ -> shops.get("x").served.get());

    assertThat(rig.owner().shards.stopped())
        .singleElement()
        .asString()
        .contains("thing/x", "WAITING", "in served, a stored Buyer holds the component card");
    assertThat(rig.turn("y", _ -> shops.get("y").served.set(new Buyer("b"))).status).isEqualTo(200);
    rig.passMillis(61_000);
    assertThat(rig.owner().shards.stopped()).isEmpty();
  }

  @Test
  void answersThatWaitLeaveTheirNeighboursRoomForCalls() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withBacklog(20));
    rig.service = call -> call.done().accept(new CallTransport.Answered(200, "1".getBytes(UTF_8)));
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    Map<String, Calls<Long>> calls =
        install(self -> {
          Cell<Buyer> served = self.cell("served", Buyer.class);
          return self.calls("tip", "service", Long.class, Long.class, (_, _) -> served.get());
        });

    for (int i = 0; i < 30; i++) {
      rig.turn("x", _ -> calls.get("x").post("/", 1L));
      rig.passMillis(100);
    }

    assertThat(rig.turn("y", _ -> calls.get("y").post("/", 1L)).status).isEqualTo(200);
  }

  @Test
  void whatARetiredComponentHeldIsKeptWhenItsValueIsOverwrittenOrRemoved() {
    run(
        CardBuyer.class,
        shop -> {
          shop.served.set(ALICE);
          shop.queue.put("b", BOB);
          shop.queue.put("c", new CardBuyer("carol", null));
        });

    run(
        CashBuyer.class,
        shop -> {
          shop.served.set(shop.queue.get("b").orElseThrow());
          shop.served.set(new CashBuyer("bob!"));
          List.of("b", "c").forEach(shop.queue::remove);
        });

    assertWaits(CardBuyer.class, shop -> shop.served.get());
    assertThat(kept("served#retired")).containsExactly(ALICE);
    statusOf(
        self -> self.map("queue#retired", String.class, CardBuyer.class),
        map -> handled.addAll(map.first(9)));
    assertThat(handled).containsExactly(Map.entry("b", BOB));
  }

  @Test
  void aJarFromBeforeAComponentCannotEraseTheMarkOfItsRetirement() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    run(CashBuyer.class, shop -> shop.served.set(new CashBuyer("alice")));

    assertWaits(Buyer.class, shop -> shop.served.set(new Buyer("alice")));
    assertWaits(Buyer.class, shop -> shop.queue.put("a", shop.served.get().orElseThrow()));

    assertWaits(CardBuyer.class, shop -> shop.served.get());
    run(CashBuyer.class, shop -> assertThat(shop.served.get()).contains(new CashBuyer("alice")));
  }

  @Test
  void aCopyIsSeenByACellThatHadFoundItsPlaceEmpty() {
    record Cells(Cell<CashBuyer> served, Cell<CardBuyer> copy) {}
    List<Consumer<Cell<CardBuyer>>> looks = List.of(Cell::get, Cell::clear);

    for (Consumer<Cell<CardBuyer>> look : looks) {
      run(CardBuyer.class, shop -> shop.served.set(ALICE));
      statusOf(
          self ->
              new Cells(
                  self.cell("served", CashBuyer.class),
                  self.cell("served#retired", CardBuyer.class)),
          cells -> {
            look.accept(cells.copy);
            cells.served.clear();
            cells.copy.get().ifPresent(handled::add);
          });
    }

    assertThat(handled).containsExactly(ALICE, ALICE);
  }

  @Test
  void aCopyIsClearedOnlyByAJarThatKnowsAllOfIt() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    run(CashBuyer.class, shop -> shop.served.clear());

    assertThat(statusOf(self -> self.cell("served#retired", Buyer.class), Cell::clear))
        .isEqualTo(503);
    assertThat(kept("served#retired")).containsExactly(ALICE);

    assertThat(statusOf(self -> self.cell("served#retired", CashBuyer.class), Cell::clear))
        .isEqualTo(200);
    assertThat(kept("served#retired")).isEmpty();
    assertThat(kept("served#retired#retired")).isEmpty();
  }

  @Test
  void aMapsCopiesAreNotReadWithAnotherTypeOfKey() {
    run(CardBuyer.class, shop -> shop.queue.put("1", ALICE));
    run(CashBuyer.class, shop -> shop.queue.remove("1"));

    int status =
        statusOf(
            self -> self.map("queue#retired", Long.class, CardBuyer.class), map -> map.get(1L));

    assertThat(status).isEqualTo(503);
  }

  @Test
  void aValueThatIsKeptNeverTakesThePlaceOfAnother() {
    for (CardBuyer buyer : List.of(ALICE, BOB)) {
      run(CardBuyer.class, shop -> shop.served.set(buyer));
      run(CashBuyer.class, shop -> shop.served.clear());
    }

    assertThat(kept("served#retired")).containsExactly(ALICE);
    assertThat(kept("served#retired2")).containsExactly(BOB);
  }

  @Test
  void aLargeValueCanStillBeOverwrittenOnceItsComponentIsRetired() {
    String name = "a".repeat(3 << 20);
    run(CardBuyer.class, shop -> shop.served.set(new CardBuyer(name, "card")));

    run(CashBuyer.class, shop -> shop.served.set(new CashBuyer(name + "b")));

    run(CashBuyer.class, shop -> assertThat(shop.served.get()).contains(new CashBuyer(name + "b")));
    assertThat(kept("served#retired")).containsExactly(new CardBuyer(name, "card"));
    assertThat(kept("served#retired2")).isEmpty();
  }

  /** The bounds on memory leave room for no more than one entry from each running turn. */
  @Test
  void copiesThatDoNotFitAreSavedAnEntryAtATimeAndOnlyWhileTheLogHasRoom() {
    queueLargeBuyers();
    Map<String, Shop<CashBuyer>> shops = install(self -> new Shop<>(self, CashBuyer.class));
    Consumer<Thing> removal = _ -> LARGE.forEach(shops.get("x").queue::remove);
    rig.log.onAppend = () -> rig.log.room = false;

    assertThat(rig.turn("x", removal).status).isEqualTo(429);
    assertThat(rig.log.length()).isOne();
    assertThat(rig.log.bytesOfLastEntry()).isLessThan(Ownership.ENTRY_BYTES_MAX);

    rig.log.onAppend = () -> {};
    rig.log.room = true;
    assertThat(rig.turn("x", removal).status).isEqualTo(200);
    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aRequestSavesNoMoreCopiesOnceItsShardIsShortOfDisk() {
    queueLargeBuyers();
    Map<String, Shop<CashBuyer>> shops = install(self -> new Shop<>(self, CashBuyer.class));
    Consumer<Thing> removal = _ -> LARGE.forEach(shops.get("x").queue::remove);
    rig.log.onAppend = () -> rig.owner().shards.refuseWritesIn(Set.of(rig.shardOf("x")));

    assertThat(rig.turn("x", removal).status).isEqualTo(429);
    assertThat(rig.log.length()).isOne();

    rig.log.onAppend = () -> {};
    rig.owner().shards.refuseWritesIn(Set.of());
    assertThat(rig.turn("x", removal).status).isEqualTo(200);
    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aTimerSavesNoMoreCopiesOnceItsShardIsOutOfDisk() {
    queueLargeBuyers();
    statusOf(
        self -> {
          var shop = new Shop<>(self, CashBuyer.class);
          return self.timers("clear", _ -> LARGE.forEach(shop.queue::remove));
        },
        timers -> timers.set("soon", Duration.ofMillis(100)));
    rig.log.onAppend = () -> rig.owner().shards.holdAllWritesIn(Set.of(rig.shardOf("x")));
    long length = rig.log.length();

    rig.passMillis(200);
    assertThat(rig.log.length() - length).isOne();

    rig.log.onAppend = () -> {};
    rig.owner().shards.holdAllWritesIn(Set.of());
    rig.passMillis(200);
    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aTurnMayClearTheOldCopyAndThenOverwriteALargeValue() {
    record Cells(Cell<CashBuyer> served, Cell<CardBuyer> retired) {}
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    run(CashBuyer.class, shop -> shop.served.clear());
    run(CardBuyer.class, shop -> shop.served.set(largeBuyer("card")));

    int status =
        statusOf(
            self ->
                new Cells(
                    self.cell("served", CashBuyer.class),
                    self.cell("served#retired", CardBuyer.class)),
            cells -> {
              cells.retired.clear();
              cells.served.set(new CashBuyer("b".repeat(3 << 20)));
            });

    assertThat(status).isEqualTo(200);
    run(
        CashBuyer.class,
        shop -> assertThat(shop.served.get()).contains(new CashBuyer("b".repeat(3 << 20))));
    assertThat(kept("served#retired")).isEmpty();
    assertThat(kept("served#retired2")).containsExactly(largeBuyer("card"));
  }

  @Test
  void aCopyIsNotSavedWhereItsTurnWouldThenClearIt() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));
    run(CashBuyer.class, shop -> shop.served.clear());
    run(CardBuyer.class, shop -> shop.served.set(largeBuyer("card")));
    record Cells(Cell<CashBuyer> served, Cell<CardBuyer> first, Cell<CardBuyer> second) {}

    int status =
        statusOf(
            self ->
                new Cells(
                    self.cell("served", CashBuyer.class),
                    self.cell("served#retired", CardBuyer.class),
                    self.cell("served#retired2", CardBuyer.class)),
            cells -> {
              cells.first.clear();
              cells.served.set(new CashBuyer("b".repeat(3 << 20)));
              cells.second.clear();
            });

    assertThat(status).isEqualTo(200);
    run(
        CashBuyer.class,
        shop -> assertThat(shop.served.get()).contains(new CashBuyer("b".repeat(3 << 20))));
    assertThat(kept("served#retired")).isEmpty();
    assertThat(kept("served#retired2")).isEmpty();
    assertThat(kept("served#retired3")).containsExactly(largeBuyer("card"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aTakeoverAmongThoseEntriesLosesNoValueAndRepeatsNoTurn(int savedEntries) {
    queueLargeBuyers();
    Map<String, Shop<CashBuyer>> shops = install(self -> new Shop<>(self, CashBuyer.class));
    rig.log.syncs = false;
    Rig.Answer answer =
        rig.outsider.send(
            rig.post(
                "x",
                thing -> {
                  LARGE.forEach(shops.get("x").queue::remove);
                  return thing.count.next();
                }));
    assertThat(rig.log.length()).isEqualTo(4);
    rig.log.syncThrough(savedEntries);

    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    rig.passMillis(1000);

    assertThat(answer.body).isEqualTo("1");
    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aTimerThatWaitsForItsCopiesKeepsItsPlaceAndLeavesItsObjectEvictable() {
    queueLargeBuyers();
    var timers = new ArrayList<Timers>();
    install(self -> {
      var shop = new Shop<>(self, CashBuyer.class);
      return timers.add(
          self.timers(
              "clear",
              name -> {
                LARGE.forEach(shop.queue::remove);
                handled.add(name);
              }));
    });
    rig.onLine = handled::add;
    rig.turn(
        "x",
        thing -> {
          timers.getLast().set("first", Duration.ofMillis(101));
          thing.timers.set("second", Duration.ofMillis(102));
        });
    rig.log.onAppend = () -> rig.log.room = false;
    rig.passMillis(200);
    assertThat(handled).isEmpty();

    rig.log.onAppend = () -> {};
    rig.log.room = true;
    rig.passMillis(200);

    assertThat(handled.stream().distinct()).containsExactly("first", "second");
    assertThat(handled.getLast()).isEqualTo("second");
    rig.leap(Duration.ofHours(1));
    assertThat(rig.owner().shards.stats().objects()).isZero();
    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aHandlerThatCatchesTheLackOfRoomForCopiesIsRunAgainAllTheSame() {
    queueLargeBuyers();

    run(
        CashBuyer.class,
        shop ->
            LARGE.forEach(key -> {
              var _ = catchThrowable(() -> shop.queue.remove(key));
            }));

    assertLargeBuyersAreKeptOnce();
  }

  @Test
  void aTurnWhoseOwnWritesAreTooLargeStillFails() {
    run(CardBuyer.class, shop -> shop.served.set(ALICE));

    int status =
        statusOf(
            self -> new Shop<>(self, CashBuyer.class),
            shop -> shop.served.set(new CashBuyer("a".repeat(5 << 20))));

    assertThat(status).isEqualTo(500);
    run(CardBuyer.class, shop -> assertThat(shop.served.get()).contains(ALICE));
  }

  private void queueLargeBuyers() {
    LARGE.forEach(key -> run(CardBuyer.class, shop -> shop.queue.put(key, largeBuyer(key))));
  }

  private static CardBuyer largeBuyer(String card) {
    return new CardBuyer("a".repeat(3 << 20), card);
  }

  private void assertLargeBuyersAreKeptOnce() {
    run(CashBuyer.class, shop -> assertThat(shop.queue.entries()).isEmpty());
    assertThat(keptInMap("queue#retired"))
        .isEqualTo(LARGE.stream().map(RollbackTest::largeBuyer).toList());
    assertThat(keptInMap("queue#retired2")).isEmpty();
  }

  private List<CardBuyer> keptInMap(String name) {
    var found = new ArrayList<CardBuyer>();
    statusOf(
        self -> self.map(name, String.class, CardBuyer.class),
        map -> map.entries().forEach(it -> found.add(it.getValue())));
    return found;
  }

  private List<CardBuyer> kept(String name) {
    var found = new ArrayList<CardBuyer>();
    statusOf(self -> self.cell(name, CardBuyer.class), cell -> cell.get().ifPresent(found::add));
    return found;
  }

  private void assertWorkWaitsAndIsThenHandled(CardBuyer... expected) {
    install(self -> new Shop<>(self, Buyer.class));
    rig.passMillis(120_000);
    assertThat(handled).isEmpty();
    assertThat(rig.parked()).isEmpty();

    install(self -> new Shop<>(self, CardBuyer.class));
    rig.passMillis(10_000);
    assertThat(handled).containsExactly((Object[]) expected);
  }

  /** Leaves what the turn sends to the next owner. */
  private void runHoldingMessages(Consumer<Shop<CardBuyer>> turn) {
    Map<String, Shop<CardBuyer>> shops = install(self -> new Shop<>(self, CardBuyer.class));
    rig.engine().messages().hold();
    assertThat(rig.turn("x", _ -> turn.accept(shops.get("x"))).status).isEqualTo(200);
  }

  private <B> void run(Class<B> type, Consumer<Shop<B>> turn) {
    assertThat(statusOf(self -> new Shop<>(self, type), turn)).isEqualTo(200);
  }

  private <B> void assertWaits(Class<B> type, Consumer<Shop<B>> turn) {
    assertThat(statusOf(self -> new Shop<>(self, type), turn)).isEqualTo(503);
  }

  private <D> int statusOf(Function<Context, D> jar, Consumer<D> turn) {
    Map<String, D> declared = install(jar);
    return rig.turn("x", _ -> turn.accept(declared.get("x"))).status;
  }

  /** Gives the shard to an owner with this jar, and returns what each object has declared. */
  private <D> Map<String, D> install(Function<Context, D> jar) {
    var declared = new HashMap<String, D>();
    rig.declarations = self -> declared.put(self.id(), jar.apply(self));
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    return declared;
  }
}
