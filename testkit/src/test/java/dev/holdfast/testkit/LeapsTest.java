package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Timers;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock's leaps stand for time that passes, so nodes must not take them for a fault. */
class LeapsTest {
  private static final int HOURS = 24;

  @RegisterExtension final TestCluster cluster = TestCluster.of(LeapsTest::define);

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void timersFireThroughALongOutageOfTheServiceThatTheyGuard(int tills) {
    cluster.service("bank").goDown();
    for (int id = 0; id < tills; id++) {
      cluster.post("/tills/" + id, "");
    }

    cluster.advance(Duration.ofHours(HOURS + 1));

    for (int id = 0; id < tills; id++) {
      assertThat(cluster.get("/tills/" + id).as(Integer.class)).isEqualTo(HOURS);
    }
  }

  private static void define(Definition app) {
    app.destination(Destination.at("bank", URI.create("http://bank.invalid")));
    app.type("till", Till::new)
        .post("/tills/{id}", (till, _) -> till.charge())
        .get("/tills/{id}", (till, _) -> Reply.ok(till.fired.get()));
  }

  private static final class Till {
    private final Counter fired;
    private final Timers reminders;
    private final Calls<String> charges;

    Till(Context self) {
      fired = self.counter("fired");
      reminders = self.timers("reminders", _ -> fired.next());
      charges = self.calls("charges", "bank", String.class, String.class, (_, _) -> {});
    }

    Reply charge() {
      charges.post("/charges", "vase");
      for (int hour = 1; hour <= HOURS; hour++) {
        reminders.set("hour" + hour, Duration.ofHours(hour));
      }
      return Reply.noContent();
    }
  }
}
