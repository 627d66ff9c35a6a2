package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Promise.DELETED_MEANS_GONE;
import static dev.holdfast.simulator.core.Time.millis;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.Watch;
import dev.holdfast.simulator.cloakroom.Cloakroom.Contents;
import dev.holdfast.simulator.cloakroom.Cloakroom.Deposit;
import dev.holdfast.simulator.cloakroom.Cloakroom.Tally;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.NodeProcess;
import dev.holdfast.simulator.world.Outside;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Fills a locker and empties it, again and again. The guest is its only user and does one thing at
 * a time, and so knows exactly what each answer must be. Old requests are repeated meanwhile.
 */
public final class Guest implements Outside {
  private static final String LOCKER = "/lockers/mine";

  private final Internet internet;
  private final Story story;
  private final Dice dice;
  private final List<Errand> changes = new ArrayList<>();
  private final Set<Long> toldDesk = new HashSet<>();
  private long deposits;
  private long rental = 1;
  private long items;
  private long version;
  private boolean leaving;
  private boolean done;
  private @Nullable Connection connection;

  public Guest(Internet internet, Story story, Dice dice) {
    this.internet = internet;
    this.story = story;
    this.dice = dice;
  }

  public void arrive() {
    act();
    look();
  }

  /** Stops changing the locker, and waits for the porter and the desk to have heard all. */
  public void leave() {
    leaving = true;
  }

  public boolean isDone() {
    return done;
  }

  /** The desk. It is slow, so that its answers often come after a deletion. */
  @Override
  public void send(Attempt attempt, Consumer<Outcome> answered) {
    toldDesk.add(Json.read(attempt.body(), Deposit.class).number());
    var answer = new Answered(200, Json.write(0));
    internet.scheduler().after(dice.scaled(millis(1), millis(500)), () -> answered.accept(answer));
  }

  private void act() {
    if (leaving) {
      ask("GET", "/porters/mine", "", this::settle);
      return;
    }
    if (!changes.isEmpty() && dice.chance(0.3)) {
      dice.pick(changes).sendTo(internet.anyMachine());
    }
    switch (dice.below(6)) {
      case 0, 1, 2 -> deposit();
      case 3 -> ask("DELETE", LOCKER, "", this::emptied);
      case 4 -> ask("GET", LOCKER, "", this::check);
      default -> ask("GET", "/lockers", "", this::checkListing);
    }
  }

  private void deposit() {
    // Many items go as a range, and few go singly.
    var deposit = new Deposit(++deposits, rental, dice.chance(0.3) ? 40 : 1, dice.scaled(1, 2_000));
    items += deposit.items();
    version++;
    ask("POST", LOCKER, new String(Json.write(deposit), UTF_8), this::check);
  }

  private void emptied(Answer answer) {
    check(answer);
    story.count(Moment.OBJECT_DELETED);
    rental++;
    items = 0;
    version++;
  }

  private void check(Answer answer) {
    var due = new Contents(items == 0 ? 0 : rental, items, 0, version);
    DELETED_MEANS_GONE.check(
        due.equals(read(answer, Contents.class)),
        () -> "the locker has " + answer + ", not " + due);
  }

  private void checkListing(Answer answer) {
    DELETED_MEANS_GONE.check(
        answer.json().required("ids").size() == (items == 0 ? 0 : 1),
        () -> "a locker with " + items + " items is listed as " + answer);
  }

  private void settle(Answer answer) {
    Tally tally = read(answer, Tally.class);
    DELETED_MEANS_GONE.check(
        tally.strays() == 0 && tally.echoes() <= deposits,
        () -> "the porter has " + tally + " for " + deposits + " deposits");
    boolean watched = items == 0 || (connection != null && connection.seen == version);
    done = tally.echoes() == deposits && toldDesk.size() == deposits && watched;
  }

  private void ask(String method, String target, String body, Consumer<Answer> then) {
    boolean writes = !method.equals("GET");
    var request = new Internet.Request(method, target, body, writes ? "k" + changes.size() : null);
    var answers = new ArrayList<Answer>();
    var errand =
        new Errand(
            internet,
            request,
            _ -> writes,
            answer -> {
              answers.add(answer);
              if (answers.size() == 1) {
                then.accept(answer);
                pause();
              }
            });
    if (writes) {
      changes.add(errand);
    }
    errand.persist();
  }

  private void pause() {
    if (!done) {
      internet.scheduler().after(dice.scaled(millis(1), millis(300)), this::act);
    }
  }

  private void look() {
    if (connection == null || !connection.read()) {
      connection = internet.anyMachine().node().map(Connection::new).orElse(null);
    }
    if (!done) {
      internet.scheduler().after(dice.scaled(millis(10), millis(300)), this::look);
    }
  }

  private static <T> T read(Answer answer, Class<T> type) {
    return Json.read(answer.body().getBytes(UTF_8), type);
  }

  /** No change may ever be applied to the view of another rental. */
  private final class Connection implements Joiner {
    private final NodeProcess process;
    private @Nullable Watch watch;
    private boolean refused;
    private long seen = -1;
    private long shownRental;

    Connection(NodeProcess process) {
      this.process = process;
      Routed.ToFeed request = internet.routeToFeed(LOCKER + "/watch");
      process.post(node -> node.watch(request, this));
    }

    @Override
    public void admitted(Watch admitted) {
      watch = admitted;
    }

    @Override
    public void refused(Response response) {
      refused = true;
    }

    boolean read() {
      if (refused || process.isDead() || watch == null || process.isPaused()) {
        return !refused && !process.isDead();
      }
      if (watch.hasEnded()) {
        watch.close();
        return false;
      }
      Watch.Message message = watch.next(process.nanos());
      if (message != null) {
        receive(Answer.of(200, message.bytes()).json());
      }
      return true;
    }

    private void receive(JsonNode message) {
      JsonNode view = message.path("view");
      shownRental = view.path("rental").asLong(shownRental);
      boolean fits =
          message.required("version").longValue() > seen
              && view.path("ghosts").asLong(0) == 0
              && message
                  .path("changes")
                  .valueStream()
                  .allMatch(it -> it.required("rental").longValue() == shownRental);
      DELETED_MEANS_GONE.check(
          fits, () -> "a watcher of rental " + shownRental + " got " + message);
      seen = message.required("version").longValue();
    }
  }
}
