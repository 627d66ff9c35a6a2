package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.check.ShowHistory.Observer.PROVIDER;
import static dev.holdfast.simulator.core.Promise.CHARGED_ONCE;
import static dev.holdfast.simulator.core.Time.millis;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.simulator.check.Hold;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.check.Sighting;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.core.Time;
import dev.holdfast.simulator.world.Outside;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** The payment provider. It acts once for each key, and remembers every call that it is sent. */
public final class Provider implements Outside {
  /** A buyer whose name starts so has a card that always works. */
  public static final String APPROVED = "approved-";

  public static final String DECLINED = "declined-";

  /** Such a buyer's charge gets no verdict until it is refunded, or {@link #decide} is called. */
  public static final String UNDECIDED = "undecided-";

  public static final long NEVER = Long.MAX_VALUE;

  private static final String NO_VERDICT = "undecided";

  /** What becomes of an attempt. */
  public enum Treatment {
    ANSWER,
    REFUSE_CONNECTION,
    REFUSE_BY_STATUS,
    STAY_SILENT,
    RESET_CONNECTION,
    CUT_ANSWER,
    GARBLE_ANSWER
  }

  /**
   * A charge's key, when its first 200 was sent, and when the first that could not be used was. A
   * 200 counts whoever was left to read it, unless its attempt had timed out.
   */
  public record Charge(String key, long answeredAt, long garbledAt) {}

  private record Subject(String path, String show, String hold) {}

  private record Call(Subject subject, String body) {}

  private final Scheduler scheduler;
  private final Dice dice;
  private final Story story;
  private final Map<String, ShowHistory> shows;
  private final long delayNanos;
  private final Map<String, Call> callsByKey = new HashMap<>();
  private final Map<Subject, String> keys = new HashMap<>();
  private final Map<Subject, Long> cameAt = new HashMap<>();
  private final Map<Subject, Long> answeredAt = new HashMap<>();
  private final Map<Subject, Long> garbledAt = new HashMap<>();
  private final Map<String, Long> decidedVersions = new HashMap<>();
  private Treatment firstAttempts = Treatment.ANSWER;
  private Treatment repeats = Treatment.ANSWER;
  private long extraDelayNanos;
  private OptionalLong steadyDelayNanos = OptionalLong.empty();
  private double failureRate;

  /** {@code shows} is a live view. */
  public Provider(Scheduler scheduler, Dice dice, Story story, Map<String, ShowHistory> shows) {
    this.scheduler = scheduler;
    this.dice = dice;
    this.story = story;
    this.shows = shows;
    delayNanos = dice.scaled(millis(1), millis(200));
  }

  public void setExtraDelay(long nanos) {
    extraDelayNanos = nanos;
  }

  /** From now on every answer takes just this long, where by chance one may take seconds. */
  public void setSteadyDelay(long nanos) {
    steadyDelayNanos = OptionalLong.of(nanos);
  }

  public void setFailureRate(double rate) {
    failureRate = rate;
  }

  /** Sets what becomes of a call that the provider has yet to hear of, and of one that it has. */
  public void treat(Treatment firstAttempts, Treatment repeats) {
    story.tell("provider", () -> "first attempts: " + firstAttempts + "; repeats: " + repeats);
    this.firstAttempts = firstAttempts;
    this.repeats = repeats;
  }

  /** From now on, even the undecided charges of a show's holds up to this version get a verdict. */
  public void decide(String show, long version) {
    decidedVersions.put(show, version);
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    scheduler.after(0, () -> handle(attempt, done));
  }

  public Charge chargeOf(String show, String hold) {
    var subject = new Subject("/charges", show, hold);
    return new Charge(
        Objects.requireNonNull(keys.get(subject)),
        answeredAt.getOrDefault(subject, NEVER),
        garbledAt.getOrDefault(subject, NEVER));
  }

  /** When a hold's charge first came, or {@link #NEVER}. */
  public long chargedAt(String show, String hold) {
    return cameAt.getOrDefault(new Subject("/charges", show, hold), NEVER);
  }

  public boolean hasCharged(String show, String hold) {
    return keys.containsKey(new Subject("/charges", show, hold));
  }

  /** How many of the calls that these holds should cause have yet to arrive. */
  public long awaited(String show, List<Hold> holds) {
    return holds.stream().filter(hold -> !hasCharged(show, hold.id())).count()
        + holds.stream().filter(hold -> hold.isRefunded() && !hasRefunded(show, hold.id())).count();
  }

  /** Checks that each hold ended up as this provider's verdict says. */
  public void audit(String show, List<Hold> holds) {
    for (Hold hold : holds) {
      CHARGED_ONCE.check(
          (hold.paidAt() == null || hold.buyer().startsWith(APPROVED))
              && (!hold.state().equals("declined") || mayDecline(show, hold))
              && hold.isRefunded() == hasRefunded(show, hold.id()),
          () -> "the provider's books do not agree with " + hold);
    }
  }

  private boolean mayDecline(String show, Hold hold) {
    return hold.buyer().startsWith(DECLINED)
        || (hold.buyer().startsWith(UNDECIDED) && isDecided(show, hold.heldAt()));
  }

  private boolean isDecided(String show, long heldAt) {
    return heldAt <= decidedVersions.getOrDefault(show, 0L);
  }

  private boolean hasRefunded(String show, String hold) {
    return keys.containsKey(new Subject("/refunds", show, hold));
  }

  private void handle(Attempt attempt, Consumer<Outcome> done) {
    String body = new String(attempt.body(), UTF_8);
    JsonNode json = Answer.parse(body);
    var subject =
        new Subject(
            attempt.path(),
            json.required("show").stringValue(),
            json.required("hold").stringValue());
    Treatment treatment = drawTreatment(subject);
    String status = NO_VERDICT;
    if (treatment != Treatment.REFUSE_CONNECTION) {
      status = attempt.path().equals("/charges") ? charge(subject, json) : refund(subject, json);
      remember(attempt.idempotencyKey(), new Call(subject, body));
    }
    long timeout = attempt.destination().timeout().toNanos();
    long delay = treatment == Treatment.STAY_SILENT ? timeout : Math.min(drawDelay(), timeout);
    Treatment result = delay < timeout ? treatment : Treatment.STAY_SILENT;
    story.tell(
        "provider",
        () ->
            "%s %s key %s: %s after %s"
                .formatted(
                    attempt.path(), body, attempt.idempotencyKey(), result, Time.describe(delay)));
    if (!status.equals(NO_VERDICT)) {
      recordVerdict(subject, result, scheduler.now() + delay);
    }
    Outcome outcome = outcomeOf(result, status);
    scheduler.after(delay, () -> done.accept(outcome));
  }

  private Treatment drawTreatment(Subject subject) {
    if (dice.chance(failureRate / 2)) {
      return Treatment.REFUSE_CONNECTION;
    }
    if (dice.chance(failureRate)) {
      return dice.chance(0.5) ? Treatment.RESET_CONNECTION : Treatment.REFUSE_BY_STATUS;
    }
    return keys.containsKey(subject) ? repeats : firstAttempts;
  }

  private long drawDelay() {
    return steadyDelayNanos.orElseGet(
        () -> dice.around(delayNanos) + dice.between(0, extraDelayNanos));
  }

  private void recordVerdict(Subject subject, Treatment treatment, long time) {
    switch (treatment) {
      case ANSWER, CUT_ANSWER -> answeredAt.merge(subject, time, Math::min);
      case GARBLE_ANSWER -> {
        answeredAt.merge(subject, time, Math::min);
        garbledAt.merge(subject, time, Math::min);
      }
      default -> {}
    }
  }

  private static Outcome outcomeOf(Treatment treatment, String status) {
    int code = status.equals(NO_VERDICT) ? 503 : 200;
    return switch (treatment) {
      case ANSWER -> new Answered(code, ("{\"status\":\"" + status + "\"}").getBytes(UTF_8));
      case REFUSE_CONNECTION -> new Failed(Failure.UNSENT, "connection refused");
      case REFUSE_BY_STATUS -> new Answered(500, new byte[0]);
      case STAY_SILENT -> new Failed(Failure.SILENT, "timed out");
      case RESET_CONNECTION, CUT_ANSWER -> new Failed(Failure.BROKEN, "connection reset");
      case GARBLE_ANSWER -> new Answered(code, "<html>Please log in</html>".getBytes(UTF_8));
    };
  }

  private String charge(Subject subject, JsonNode json) {
    String buyer = json.required("buyer").stringValue();
    long version = Answer.version(json);
    Hold hold = Hold.granted(subject.hold(), buyer, Answer.seats(json), version);
    showOf(subject).saw(PROVIDER, version, new Sighting.OfHold(hold));
    if (buyer.startsWith(UNDECIDED)
        && !hasRefunded(subject.show(), subject.hold())
        && !isDecided(subject.show(), version)) {
      return NO_VERDICT;
    }
    return buyer.startsWith(APPROVED) ? "approved" : "declined";
  }

  private String refund(Subject subject, JsonNode json) {
    showOf(subject).saw(PROVIDER, Answer.version(json), new Sighting.Ended(subject.hold()));
    return "refunded";
  }

  private void remember(String key, Call call) {
    Call earlier = callsByKey.putIfAbsent(key, call);
    if (earlier != null) {
      story.count(Moment.CALL_REPEATED);
      CHARGED_ONCE.check(
          earlier.equals(call), () -> key + " is the key of " + earlier + " and " + call);
    }
    cameAt.putIfAbsent(call.subject(), scheduler.now());
    String otherKey = keys.putIfAbsent(call.subject(), key);
    CHARGED_ONCE.check(
        otherKey == null || otherKey.equals(key),
        () -> call.subject() + " came under both " + otherKey + " and " + key);
  }

  private ShowHistory showOf(Subject subject) {
    ShowHistory show = shows.get(subject.show());
    if (show == null) {
      throw CHARGED_ONCE.broken("there is no show for " + subject);
    }
    return show;
  }
}
