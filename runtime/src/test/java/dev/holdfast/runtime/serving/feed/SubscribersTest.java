package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscribersTest {
  private static final int RELAYS = 300;
  private static final Topic TOPIC = new Topic(Newsroom.OBJECT, "words");

  private final Map<NodeId, Long> versions = new HashMap<>();
  private final Newsroom clock = new Newsroom();
  private final Subscribers subscribers =
      new Subscribers(new NodeId("owner"), RELAYS, clock, this::receive);
  private int frames;

  @Test
  void aProbeCostsOnePushHoweverManyRelaysThereAre() {
    List<NodeId> relays = IntStream.range(0, RELAYS).mapToObj(n -> new NodeId("n" + n)).toList();
    relays.forEach(relay -> probe(relay));

    long version = 0;
    for (NodeId relay : relays) {
      subscribers.released(TOPIC, new Stamp(Newsroom.FIRST_LINEAGE, 0), ++version, new byte[1]);
      probe(relay);
      assertThat(versions.get(relay))
          .as("the answer does not overtake a change")
          .isEqualTo(version);
    }
    subscribers.send();

    assertThat(versions.values()).hasSize(RELAYS).containsOnly(version);
    assertThat(frames).isLessThanOrEqualTo(2 * RELAYS);
  }

  @Test
  void aProbeThatArrivesAndIsRefusedStillRenewsTheLease() {
    var relay = new NodeId("relay");
    probe(relay);

    for (int second = 0; second < 10; second++) {
      clock.run(1_000);
      subscribers.onArrival(new Probe(relay, Probe.Extra.NOTHING, 0, null).toRequest(TOPIC));
      subscribers.forgetLapsed();
    }

    assertThat(subscribers.has(TOPIC)).isTrue();
  }

  private void probe(NodeId relay) {
    subscribers.probed(TOPIC, new Probe(relay, Probe.Extra.NOTHING, 0, null));
  }

  private void receive(NodeId relay, Hop hop) {
    Push push = hop.push();
    assertThat(push.from()).isLessThanOrEqualTo(versions.getOrDefault(relay, 0L));
    versions.put(relay, push.version());
    frames++;
  }
}
