package dev.holdfast.simulator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;

/** Sells seats on a fresh engine at 20,000 holds a second of its time, and checks the outcome. */
final class Round {
  private static final AppDefinition LARKFIELD =
      AppDefinition.of(new Larkfield(), Map.of("payments", "http://provider"));
  private static final int REQUESTS_PER_STEP = 10;
  private static final int SEATS_PER_HOLD = 2;
  private static final int SEATS_OF_A_HOT_SHOW = 4_000_000;
  private static final int SEATS_OF_A_COLD_SHOW = 2000;
  private static final long STEPS_TO_SETTLE = 2 * Approver.DELAY_NANOS_MAX / Engine.STEP_NANOS;

  /** A prime above any number of holds, which spreads their seats over the show. */
  private static final long SEAT_STRIDE = 2_654_435_761L;

  private final Workload workload;
  private final int holds;
  private final int shows;
  private final Random random;
  private final MemoryStore store = new MemoryStore();
  private final List<Response> answers = new ArrayList<>();
  private int accounts;
  private int unanswered;

  Round(Workload workload, int holds, long seed) {
    this.workload = workload;
    this.holds = holds;
    shows = workload == Workload.COLD ? holds : 1;
    random = new Random(seed);
  }

  /**
   * Plays the round.
   *
   * @throws IllegalStateException if a hold is not granted and paid, or a ticket is missing
   */
  Cost play() {
    int seats = shows == 1 ? SEATS_OF_A_HOT_SHOW : SEATS_OF_A_COLD_SHOW;
    String settings = "{\"seats\":" + seats + "}";
    send(new Engine(LARKFIELD, store, 1), shows, n -> request("PUT", show(n), settings), 201, "");

    var engine = new Engine(LARKFIELD, store, 2);
    long readsBefore = store.reads();
    engine.setProviderDown(workload == Workload.OUTAGE || workload == Workload.TAKEOVER);
    send(engine, holds, n -> hold(n, seats), 201, "\"hold\"");
    var owners = new ArrayList<>(List.of(engine));
    if (workload == Workload.TAKEOVER) {
      engine = new Engine(LARKFIELD, store, 3);
      owners.add(engine);
    }
    engine.setProviderDown(false);
    do {
      step(engine, List.of(), 0, "");
    } while (engine.hasOpenCalls());
    var cost =
        new Cost(
            each(owners, it -> it.worker.nanos()) / 1000,
            each(owners, it -> it.loop.nanos()) / 1000,
            each(owners, it -> it.calls.nanos()) / 1000,
            each(owners, Engine::allocatedBytes),
            each(owners, it -> it.log.loggedBytes()),
            each(owners, it -> it.log.entries()),
            (double) (store.reads() - readsBefore) / holds);

    String sold = "\"sold\":" + SEATS_PER_HOLD * holds / shows + ",";
    send(engine, shows, n -> request("GET", show(n), ""), 200, sold);
    send(engine, accounts, n -> request("GET", "/accounts/a" + n, ""), 200, "paidAt");
    return cost;
  }

  private double each(List<Engine> owners, ToDoubleFunction<Engine> figure) {
    return owners.stream().mapToDouble(figure).sum() / holds;
  }

  private void send(
      Engine engine, int count, IntFunction<ObjectRequest> requests, int status, String expected) {
    unanswered = count;
    for (int sent = 0; sent < count; ) {
      var step = new ArrayList<ObjectRequest>();
      while (sent < count && step.size() < REQUESTS_PER_STEP) {
        step.add(requests.apply(sent++));
      }
      step(engine, step, status, expected);
    }
    for (int i = 0; i < STEPS_TO_SETTLE; i++) {
      step(engine, List.of(), status, expected);
    }
    if (unanswered > 0) {
      throw new IllegalStateException(unanswered + " requests were not answered");
    }
  }

  /** Answers are checked after the step, so that the engine is not charged for that. */
  private void step(Engine engine, List<ObjectRequest> requests, int status, String expected) {
    engine.step(requests, answers::add);
    for (Response answer : answers) {
      String body = new String(answer.body(), UTF_8);
      if (answer.status() != status || !body.contains(expected)) {
        throw new IllegalStateException("a wrong answer: " + answer.status() + " " + body);
      }
    }
    unanswered -= answers.size();
    answers.clear();
  }

  private ObjectRequest hold(int number, int seats) {
    long seat = SEATS_PER_HOLD * (number * SEAT_STRIDE % (seats / SEATS_PER_HOLD));
    String account =
        random.nextDouble() < workload.ticketsPerHold ? ",\"account\":\"a" + accounts++ + "\"" : "";
    String body =
        "{\"buyer\":\"b"
            + number
            + "\",\"seats\":["
            + seat
            + ","
            + (seat + 1)
            + "]"
            + account
            + "}";
    return request("POST", show(number % shows) + "/holds", body);
  }

  private ObjectRequest request(String method, String path, String body) {
    var secret = new byte[16];
    random.nextBytes(secret);
    String key = HexFormat.of().formatHex(secret);
    return ((Routed.ToObject) LARKFIELD.router().route(method, path, body.getBytes(UTF_8), key))
        .request();
  }

  private static String show(int number) {
    return "/shows/s" + number;
  }
}
