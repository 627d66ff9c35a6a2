package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;
import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to nodes, some of them very late. Answers come back in no time, which is the
 * hardest case: the sooner one is seen, the more later requests must respect it.
 */
public final class Internet {
  /** An HTTP request. */
  public record Request(String method, String target, String body, @Nullable String key) {
    static Request get(String target) {
      return new Request("GET", target, "", null);
    }

    @Override
    public String toString() {
      return (method + " " + target + " " + body).strip();
    }
  }

  private final Cluster cluster;
  private final Router router;
  private final Dice dice;
  private double straggling;

  public Internet(Cluster cluster, Router router, Dice dice) {
    this.cluster = cluster;
    this.router = router;
    this.dice = dice;
  }

  /** The chance that a request takes so long that its own repeat may pass it. */
  public void setStraggling(double chance) {
    straggling = chance;
  }

  Scheduler scheduler() {
    return cluster.scheduler();
  }

  Dice dice() {
    return dice;
  }

  Machine anyMachine() {
    return dice.pick(cluster.machines());
  }

  Routed.ToFeed routeToFeed(String target) {
    return (Routed.ToFeed) router.route("GET", target, new byte[0], null);
  }

  /** If the node dies or stays paused, no answer ever comes. */
  void send(Machine to, Request request, int attempt, Consumer<Answer> answered) {
    byte[] body = request.body().getBytes(UTF_8);
    Routed routed = router.route(request.method(), request.target(), body, request.key());
    if (!(routed instanceof Routed.ToObject(ObjectRequest forObject))) {
      throw NODES_STAY_SOUND.broken(request + " was routed to " + routed);
    }
    var exchange = new Exchange(to, request, attempt, answered);
    long delay =
        dice.chance(straggling) ? dice.scaled(millis(5), seconds(2)) : dice.around(micros(100));
    scheduler()
        .after(
            delay,
            () ->
                to.node()
                    .ifPresentOrElse(
                        process -> exchange.submit(forObject, process, delay),
                        () -> answered.accept(Answer.CONNECTION_REFUSED)));
  }

  private final class Exchange {
    private final Machine node;
    private final Request request;
    private final int attempt;
    private final Consumer<Answer> answered;
    private boolean over;

    Exchange(Machine node, Request request, int attempt, Consumer<Answer> answered) {
      this.node = node;
      this.request = request;
      this.attempt = attempt;
      this.answered = answered;
    }

    /** The client of every third attempt hangs up early, which must never change what is true. */
    void submit(ObjectRequest forObject, NodeProcess process, long hangUpNanos) {
      process.post(door -> {
        Runnable giveUp = door.submit(forObject, this::respond);
        if (attempt % 3 == 0) {
          scheduler().after(hangUpNanos, () -> process.post(_ -> giveUp.run()));
        }
      });
    }

    void respond(Response response) {
      NODES_STAY_SOUND.check(!over, () -> node + " answered twice to " + request);
      over = true;
      Answer answer = Answer.of(response.status(), response.body());
      cluster.story().absorb(response.body());
      cluster
          .story()
          .tell(node, () -> request + (attempt > 1 ? " #" + attempt : "") + " -> " + answer);
      NODES_STAY_SOUND.check(answer.status() != 500, () -> request + " got " + answer);
      if (response.retryable()) {
        boolean overloaded = response.status() == 429;
        cluster.story().count(overloaded ? Moment.REFUSED_OVERLOADED : Moment.REFUSED_UNAVAILABLE);
      }
      scheduler().after(0, () -> answered.accept(answer));
    }
  }
}
