package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SortedMapsTest {
  private static final Message<Guests> INVITE = new Message<>("party", "invite", Guests.class);

  @RegisterExtension
  final TestCluster cluster =
      TestCluster.of(app ->
          app.type("party", Party::new)
              .post("/parties/{id}", (party, _) -> party.invite())
              .get("/parties/{id}", (party, _) -> Reply.ok(party.guests.get().orElseThrow()))
              .watch("/parties/{id}/feed", Party.FEED));

  record Guests(Map<String, Long> byName) {
    Guests {
      var sorted = new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER);
      sorted.putAll(byName);
      byName = sorted;
    }

    public boolean isAnnInvited() {
      return byName.containsKey("ann");
    }
  }

  @Test
  void aMapIgnoresCaseInAMessageACellAndAView() {
    cluster.post("/parties/a", "");
    cluster.advance(Duration.ofSeconds(1));
    cluster.crashOwner("party", "b");

    assertThat(cluster.get("/parties/b").body()).contains("\"annInvited\":true");
    assertThat(cluster.watch("/parties/b/feed").next()).contains("\"annInvited\":true");
  }

  private static final class Party {
    static final Feed<Guests, Long> FEED =
        Feed.json("feed", Guests.class, Long.class, (it, _) -> it);

    final Cell<Guests> guests;
    private final Sender<Guests> invitations;

    Party(Context self) {
      guests = self.cell("guests", Guests.class);
      invitations = self.sender(INVITE);
      self.on(INVITE, guests::set);
      var _ = self.publisher(FEED, guests::get);
    }

    Reply invite() {
      var byName = new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER);
      byName.put("Ann", 1L);
      invitations.send("b", new Guests(byName));
      return Reply.noContent();
    }
  }
}
