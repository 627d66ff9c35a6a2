package dev.holdfast.runtime.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.rig.Rig;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Owners that run different jars take turns at one object. No check at start protects them. */
class UpgradeTest {
  private record Account(long balance, long limit) {}

  private record Swapped(long limit, long balance) {}

  private record Noted(String note, long balance, long limit) {}

  private record Renamed(long cents, long limit) {}

  private record Charge(String order) {}

  private record ChargeWithFee(String order, long fee) {}

  private record RenamedCharge(String purchase) {}

  private record Price(BigDecimal exact) {}

  private record TaxedPrice(BigDecimal exact, long tax) {}

  private record Verdict(String status) {}

  private record VerdictWithCode(String status, long code) {}

  private record RenamedVerdict(String outcome) {}

  private record Tags(List<String> tags) {
    Tags {
      tags = new ArrayList<>(tags);
    }
  }

  private record Labels(Map<String, String> labels) {
    Labels {
      labels = new HashMap<>(labels);
    }
  }

  private record Folder(List<Optional<Labels>> pages) {}

  private record Frozen(List<Account> copied, Map<String, Long> asRead) {
    Frozen {
      copied = List.copyOf(copied);
    }
  }

  private final Rig rig = new Rig();
  private final List<Object> handled = new ArrayList<>();

  @Test
  void componentsMayBeReordered() {
    run(cell(Account.class), cell -> cell.set(new Account(100, 5_000)));

    run(cell(Swapped.class), cell -> handled.add(cell.get().orElseThrow()));

    assertThat(handled).containsExactly(new Swapped(5_000, 100));
  }

  @Test
  void aRenamedComponentIsNeitherReadNorOverwritten() {
    run(cell(Account.class), cell -> cell.set(new Account(100, 5_000)));

    assertThat(statusOf(cell(Renamed.class), Cell::get)).isEqualTo(503);
    assertThat(statusOf(cell(Renamed.class), cell -> cell.set(new Renamed(1, 1)))).isEqualTo(503);

    run(cell(Account.class), cell -> handled.add(cell.get().orElseThrow()));
    assertThat(handled).containsExactly(new Account(100, 5_000));
  }

  @Test
  void aChangedTypeIsNotRead() {
    run(cell(Long.class), cell -> cell.set(1L));
    run(map(Long.class), map -> map.put("a", 1L));

    assertThat(statusOf(cell(Double.class), Cell::get)).isEqualTo(503);
    assertThat(statusOf(map(Boolean.class), map -> map.get("a"))).isEqualTo(503);
    assertThat(statusOf(self -> self.map("map", Long.class, Long.class), map -> map.get(1L)))
        .isEqualTo(503);
  }

  @Test
  void aCallUnderWayIsAnsweredAfterItsRecordsGainAComponent() {
    run(calls(Charge.class, Verdict.class), calls -> calls.post("/", new Charge("o1")));

    run(calls(ChargeWithFee.class, VerdictWithCode.class), _ -> {});
    answerLastCall("{\"status\":\"paid\"}");

    assertThat(handled).containsExactly(new ChargeWithFee("o1", 0), new VerdictWithCode("paid", 0));
  }

  @Test
  void aDecimalInACallKeepsItsDigitsThroughAnUpgrade() {
    var exact = new BigDecimal("1234567890123456789.10");
    run(calls(Price.class, Long.class), calls -> calls.post("/", new Price(exact)));

    run(calls(TaxedPrice.class, Long.class), _ -> {});
    answerLastCall("1");

    assertThat(handled).containsExactly(new TaxedPrice(exact, 0), 1L);
  }

  @Test
  void anAnswerThatLacksANumberThatItsCallExpectedIsNotRead() {
    run(calls(Charge.class, VerdictWithCode.class), calls -> calls.post("/", new Charge("o1")));

    run(calls(ChargeWithFee.class, VerdictWithCode.class), _ -> {});
    answerLastCall("{\"status\":\"paid\"}");

    assertThat(handled).isEmpty();
  }

  @Test
  void aCallUnderWayIsNotHandledAfterARename() {
    run(calls(Charge.class, Verdict.class), calls -> calls.post("/", new Charge("o1")));

    run(calls(RenamedCharge.class, Verdict.class), _ -> {});
    answerLastCall("{\"status\":\"paid\"}");
    run(calls(Charge.class, RenamedVerdict.class), _ -> {});
    answerLastCall("{\"status\":\"paid\"}");
    assertThat(handled).isEmpty();

    run(calls(Charge.class, Verdict.class), _ -> {});
    answerLastCall("{\"status\":\"paid\"}");
    assertThat(handled).containsExactly(new Charge("o1"), new Verdict("paid"));
  }

  @Test
  void aMessageWaitsUntilAJarCanReadIt() {
    var sent = new Message<>("thing", "account", Account.class);
    run(self -> self.sender(sent), sender -> sender.send("y", new Account(100, 5_000)));

    run(receiver(Renamed.class), _ -> {});
    rig.passMillis(10_000);
    assertThat(handled).isEmpty();
    assertThat(rig.parked()).isEmpty();

    run(receiver(Swapped.class), _ -> {});
    rig.passMillis(10_000);
    assertThat(handled).containsExactly(new Swapped(5_000, 100));
  }

  @Test
  void aDeletedObjectForgetsItsSchemas() {
    run(map(Noted.class), map -> map.put("a", new Noted("gone", 1, 2)));
    rig.turn("x", thing -> thing.self.delete());

    run(self -> self.map("map", Long.class, Renamed.class), map -> map.put(1L, new Renamed(3, 4)));
  }

  @Test
  void halfASurrogatePairIsAKeyAndAValueLikeAnyOther() {
    String cut = "\uD83D\uDE00".substring(0, 1);
    run(map(String.class), map -> List.of("?", cut).forEach(key -> map.put(key, key)));

    run(map(String.class), map -> handled.addAll(map.first(9)));

    assertThat(handled).containsExactly(Map.entry("?", "?"), Map.entry(cut, cut));
  }

  @Test
  void aCellReadsWhatWasSetEvenIfTheAuthorChangesItAfterwards() {
    run(
        cell(int[].class),
        cell -> {
          int[] numbers = {1};
          cell.set(numbers);
          numbers[0] = 2;
          cell.get().orElseThrow()[0]++;
          handled.add(cell.get().orElseThrow()[0]);
        });

    assertThat(handled).containsExactly(1);
  }

  @Test
  void aCollectionThatAConstructorMadeIsNotSharedBetweenReads() {
    var tags = new Tags(List.of("x"));
    var folder = new Folder(List.of(Optional.of(new Labels(Map.of("x", "y")))));

    changeWhatIsRead(Tags.class, tags, it -> it.tags.add("unsaved"));
    rig.turn("x", thing -> thing.self.delete());
    changeWhatIsRead(Folder.class, folder, it -> it.pages.getFirst().get().labels.clear());

    assertThat(handled).containsExactly(tags, tags, folder, folder);
  }

  @Test
  void aCellDecodesAnImmutableValueOnce() {
    run(
        cell(Frozen.class),
        cell -> {
          cell.set(new Frozen(List.of(new Account(1, 2)), Map.of("a", 1L)));
          handled.addAll(List.of(cell.get().orElseThrow(), cell.get().orElseThrow()));
        });

    assertThat(handled.getFirst()).isSameAs(handled.getLast());
  }

  @Test
  void aValueThatACellKeepsDecodedCountsTowardsItsObjectsMemory() {
    record Letters(List<String> all) {}
    run(cell(Letters.class), cell -> cell.set(new Letters(Collections.nCopies(10_000, "a"))));

    run(cell(Letters.class), Cell::get);

    assertThat(rig.owner().shards.stats().cachedBytes()).isGreaterThan(10_000 * 48);
  }

  private <V> void changeWhatIsRead(Class<V> type, V value, Consumer<V> change) {
    run(
        cell(type),
        cell -> {
          cell.set(value);
          change.accept(cell.get().orElseThrow());
          handled.add(cell.get().orElseThrow());
        });
    run(
        map(type),
        map -> {
          map.put("a", value);
          change.accept(map.get("a").orElseThrow());
          handled.add(map.get("a").orElseThrow());
        });
  }

  private static <V> Function<Context, Cell<V>> cell(Class<V> type) {
    return self -> self.cell("cell", type);
  }

  private static <V> Function<Context, OrderedMap<String, V>> map(Class<V> type) {
    return self -> self.map("map", String.class, type);
  }

  private <Q, A> Function<Context, Calls<Q>> calls(Class<Q> request, Class<A> answer) {
    return self ->
        self.calls("pay", "service", request, answer, (q, a) -> handled.addAll(List.of(q, a)));
  }

  private <M> Function<Context, Context> receiver(Class<M> type) {
    return self -> {
      self.on(new Message<>("thing", "account", type), handled::add);
      return self;
    };
  }

  private void answerLastCall(String json) {
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, json.getBytes(UTF_8)));
    rig.settle();
  }

  private <D> void run(Function<Context, D> jar, Consumer<D> turn) {
    assertThat(statusOf(jar, turn)).isEqualTo(200);
  }

  /** Has a new owner, whose jar declares something, run a turn with what it declared. */
  private <D> int statusOf(Function<Context, D> jar, Consumer<D> turn) {
    var declared = new HashMap<String, D>();
    rig.declarations = self -> declared.put(self.id(), jar.apply(self));
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    return rig.turn("x", _ -> turn.accept(declared.get("x"))).status;
  }
}
