package dev.holdfast.runtime.work.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import tools.jackson.databind.annotation.JsonNaming;

/** What a call sends, and what its handler is given, within one jar and across an upgrade. */
class CallValuesTest {
  private enum State {
    HELD,
    CHARGING;

    @Override
    public String toString() {
      return "Pending";
    }
  }

  private record States(State from, State to) {}

  private record Amount(long amount) {
    @SuppressWarnings({"EffectivelyPrivate", "UnusedMethod"}) // Jackson looks for public getters.
    public long getAmount() {
      return amount / 100;
    }
  }

  private record Hidden(@JsonIgnore String note, Optional<Optional<String>> nested) {}

  @JsonNaming(SnakeCaseStrategy.class)
  private record Order(String orderId, double netRate) {}

  @JsonNaming(SnakeCaseStrategy.class)
  private record Renamed(@StoredAs("orderId") String purchaseId, double netRate) {}

  @JsonNaming(SnakeCaseStrategy.class)
  private record WithFee(String orderId, double netRate, long feeCents) {}

  private record Explicit(@JsonProperty("ref") @StoredAs("orderId") String purchaseId) {}

  private record Swapped(@StoredAs("from") long to, @StoredAs("to") long from) {}

  private record Money(long cents, String currency) {}

  private record Line(String sku) {}

  private record Lines(List<Line> lines) {}

  private record GradedLine(String sku, char grade, float weight, Optional<String> note) {}

  private record GradedLines(List<GradedLine> lines) {}

  private static final String ORDER = "{\"order_id\":\"o1\",\"net_rate\":-0.0}";

  private final Rig rig = new Rig();
  private final List<Object> handled = new ArrayList<>();

  @Test
  void enumsGoByTheirNames() {
    var states = new States(State.HELD, State.CHARGING);

    assertSentAndEchoed(states, "{\"from\":\"HELD\",\"to\":\"CHARGING\"}");
  }

  @Test
  void aHelperMethodDoesNotReplaceAComponent() {
    assertSentAndEchoed(new Amount(1250), "{\"amount\":1250}");
  }

  @Test
  void theHandlerIsGivenWhatTheJsonLeavesOut() {
    var hidden = new Hidden("for the handler", Optional.of(Optional.empty()));
    post(hidden, Long.class);

    answer("1");

    assertThat(handled).containsExactly(hidden, 1L);
  }

  @Test
  void anAnswerWithTwoMeaningsIsNotHandledAndTheListingSaysWhy() {
    post(1L, Line.class);

    answer("{\"sku\":\"a\",\"sku\":\"b\"}");

    assertThat(handled).isEmpty();
    assertThat(rig.troubledCalls().getFirst().lastFailure()).contains("a field twice");
  }

  @Test
  void aRenamedComponentKeepsItsNameInTheJson() {
    assertSentAndEchoed(new Renamed("o1", -0.0), ORDER);
    assertSentAndEchoed(new Explicit("o1"), "{\"ref\":\"o1\"}");
    assertSentAndEchoed(new Swapped(1, 2), "{\"from\":1,\"to\":2}");
  }

  @Test
  void aCallUnderWaySurvivesARename() {
    post(new Order("o1", -0.0), Order.class);

    upgrade(Renamed.class, Renamed.class);
    answer(ORDER);

    assertThat(handled).containsExactly(new Renamed("o1", -0.0), new Renamed("o1", -0.0));
  }

  @Test
  void aCallUnderWaySurvivesANewNumberAndIsSentAgainUnchanged() {
    post(new Order("o1", -0.0), Order.class);

    upgrade(WithFee.class, WithFee.class);
    answer(ORDER);

    assertThat(rig.calls).hasSize(2);
    assertThat(lastSent()).isEqualTo(ORDER);
    assertThat(handled).containsExactly(new WithFee("o1", -0.0, 0), new WithFee("o1", -0.0, 0));
  }

  @Test
  void anAnswerNeedNotHaveWhatItsRecordsHaveGainedSinceTheCall() {
    post(1L, Lines.class);

    upgrade(Long.class, GradedLines.class);
    answer("{\"lines\":[{\"sku\":\"a\"},{\"sku\":\"b\",\"weight\":2.5}]}");

    var none = Optional.<String>empty();
    var lines = List.of(new GradedLine("a", '\0', 0, none), new GradedLine("b", '\0', 2.5f, none));
    assertThat(handled).containsExactly(1L, new GradedLines(lines));
  }

  @Test
  void anAnswerWithAComponentThatOnlyItsCallsMakerHasWaitsForSuchAJar() {
    String json = "{\"order_id\":\"o1\",\"net_rate\":1.0,\"fee_cents\":7}";
    post(1L, WithFee.class);

    upgrade(Long.class, Order.class);
    answer(json);
    assertThat(handled).isEmpty();

    upgrade(Long.class, WithFee.class);
    answer(json);
    assertThat(handled).containsExactly(1L, new WithFee("o1", 1.0, 7));
  }

  @Test
  void soDoesOneThatHasItDeepDownOrUnderAnotherName() {
    record Taxed(String sku, @JsonProperty("vat") Long tax) {}
    record TaxedLines(List<Taxed> lines) {}
    post(1L, TaxedLines.class);

    upgrade(Long.class, Lines.class);
    answer("{\"lines\":[{\"sku\":\"a\"},{\"sku\":\"b\",\"vat\":0}]}");

    assertThat(handled).isEmpty();
  }

  @Test
  void orUnderARetiredName() {
    @Retired("fee")
    record Was(String id) {}
    @Retired("fee")
    record Is(String id, @JsonProperty("fee") Long exactFee) {}

    assertWaits(Is.class, Was.class, "{\"id\":\"a\",\"fee\":77}");
  }

  @Test
  void orUnderOneThatIsNearlyAnothers() {
    record Was(String id) {}
    record Is(String id, @JsonProperty("_id") String receipt) {}

    assertWaits(Is.class, Was.class, "{\"id\":\"a\",\"_id\":\"77\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "{}", "{\"note\":null}", "[{}]"})
  void alsoIfItIsEmpty(String json) {
    record Was(String id) {}
    record Is(String id, Object more) {}

    assertWaits(Is.class, Was.class, "{\"id\":\"a\",\"more\":" + json + "}");
  }

  @Test
  void orIfItMayBeTheNameThatComesTwice() {
    record Was(String id) {}
    record Is(String id, Long fee) {}

    assertWaits(Is.class, Was.class, "{\"id\":\"a\",\"fee\":1,\"fee\":2}");
  }

  @Test
  void orUnderNoNameAtAll() {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Was(String id) {}
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Is(String id, Long fee) {}

    assertWaits(Is.class, Was.class, "[\"a\",77]");
  }

  @Test
  void andOneWithAConstantThatThisJarWouldTakeForItsFallback() {
    enum Status {
      PAID,
      OTHER;

      @JsonCreator
      static Status of(String text) {
        return text.equals("PAID") ? PAID : OTHER;
      }
    }
    enum LaterStatus {
      PAID,
      OTHER,
      PENDING
    }
    record Was(Status status) {}
    record Is(LaterStatus status) {}

    assertWaits(Is.class, Was.class, "{\"status\":\"PENDING\"}");

    upgrade(Long.class, Was.class);
    answer("{\"status\":\"PAID\"}");
    assertThat(handled).containsExactly(1L, new Was(Status.PAID));
  }

  private void assertWaits(Class<?> maker, Class<?> reader, String json) {
    post(1L, maker);
    upgrade(Long.class, reader);
    answer(json);

    assertThat(handled).isEmpty();
    assertThat(rig.owner().shards.stopped()).hasSize(1);
  }

  @Test
  void anAnswerDoesNotWaitForAComponentThatIsAbsentOrRetired() {
    @Retired("feeCents")
    @JsonNaming(SnakeCaseStrategy.class)
    record Free(String orderId, double netRate) {}
    post(1L, WithFee.class);
    upgrade(Long.class, Order.class);
    answer("{\"order_id\":\"o1\",\"net_rate\":1.0,\"fee_cents\":null}");

    post(2L, WithFee.class);
    upgrade(Long.class, Free.class);
    answer("{\"order_id\":\"o2\",\"net_rate\":1.0,\"fee_cents\":7,\"other\":1}");

    assertThat(handled).containsExactly(1L, new Order("o1", 1.0), 2L, new Free("o2", 1.0));
  }

  @Test
  void aRecordWithComponentsThatThisJarLacksCannotEvenBeReadToBeSent() {
    record Charge(long cents) {}

    assertThatThrownBy(() -> readAs(Charge.class, new Money(700, "JPY")))
        .isInstanceOf(SchemaConflictException.class);
  }

  @Test
  void aRecordIsSentIfWhatThisJarLacksIsAbsentOrRetired() {
    record Charge(long cents) {}
    @Retired("currency")
    record Bare(long cents) {}

    assertSentAndEchoed(readAs(Charge.class, new Money(5, null)), "{\"cents\":5}");
    assertSentAndEchoed(readAs(Bare.class, new Money(700, "JPY")), "{\"cents\":700}");
  }

  private static <V> V readAs(Class<V> type, Money stored) {
    return Codec.of(type).decode(Codec.of(Money.class).encode(stored));
  }

  private void assertSentAndEchoed(Object request, String json) {
    handled.clear();
    post(request, request.getClass());
    assertThat(lastSent()).isEqualTo(json);
    answer(json);
    assertThat(handled).containsExactly(request, request);
  }

  @SuppressWarnings("unchecked") // The class is the request's own.
  private <Q> void post(Q request, Class<?> answer) {
    AtomicReference<Calls<Q>> calls = upgrade((Class<Q>) request.getClass(), answer);
    assertThat(rig.turn("x", _ -> calls.get().post("/", request)).status).isEqualTo(200);
  }

  /** Gives the shard to an owner whose jar declares the call with these classes. */
  private <Q> AtomicReference<Calls<Q>> upgrade(Class<Q> request, Class<?> answer) {
    var calls = new AtomicReference<Calls<Q>>();
    rig.declarations =
        self ->
            calls.set(
                self.calls(
                    "pay", "service", request, answer, (q, a) -> handled.addAll(List.of(q, a))));
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    return calls;
  }

  private String lastSent() {
    return new String(rig.calls.getLast().attempt().body(), UTF_8);
  }

  private void answer(String json) {
    rig.calls.getLast().done().accept(new CallTransport.Answered(200, json.getBytes(UTF_8)));
    rig.settle();
  }
}
