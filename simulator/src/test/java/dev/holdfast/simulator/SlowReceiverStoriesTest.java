package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.WorkCosts;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sender's steady notes keep their receiver busy for two thirds of the time. */
class SlowReceiverStoriesTest {
  private static final String SENDER = "sender";

  private final Scheduler scheduler = new Scheduler();
  private Cluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 25})
  void aBurstIsWorkedOffInTheTimeThatIsLeft(int turnMillis) {
    var dice = new Dice(1);
    var mail = new Mail();
    AppDefinition application = AppDefinition.of(mail, Map.of());
    Layout layout = Layout.ordinary(1).withShape(3, 3, 6);
    var story = new Story(scheduler, null, false);
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, (_, _) -> {});
    cluster.machines().forEach(Machine::start);
    scheduler.runFor(seconds(15));
    Machine door = ownerOf(SENDER);
    String receiver =
        IntStream.range(0, 100)
            .mapToObj(i -> "receiver" + i)
            .filter(it -> !ownerOf(it).equals(door))
            .findFirst()
            .orElseThrow();
    door.setCosts(new WorkCosts(1000, 1000, 0));
    // A message is charged as two turns.
    ownerOf(receiver).setCosts(new WorkCosts(0, millis(turnMillis) / 2, 0));
    var internet = new Internet(cluster, application.router(), dice.fork());
    var clients = new Correspondents(internet, List.of(SENDER, receiver), dice.fork());

    for (int i = 0; i < 100 / turnMillis; i++) {
      clients.sendNotes(door, SENDER, receiver, 30);
    }
    for (int passed = 0; passed < 40_000; passed += 15 * turnMillis) {
      clients.sendNotes(door, SENDER, receiver, 10);
      scheduler.runFor(millis(15L * turnMillis));
    }

    assertThat((mail.lastSerial() - mail.lastReceived()) * turnMillis)
        .as("the backlog, in ms")
        .isBetween(0L, 500L);
  }

  private Machine ownerOf(String mailbox) {
    return cluster
        .candidateOf(cluster.shardOf(new ObjectAddress(Mail.TYPE, mailbox)))
        .orElseThrow();
  }
}
