package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.MapMessage;
import dev.holdfast.faults.http.Watcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatchingIT {
  @AutoClose private static final Site SITE = new Site("watching", "--nodes=4");

  private static final int HELD = 1;
  private static final int SOLD = 2;

  private String show;
  private Placement placement;

  @BeforeEach
  void makeAShow() {
    SITE.restore();
    show = SITE.newShow();
    placement = SITE.placement(show);
  }

  @Test
  void onAnyNodeTheFirstMessageIsAFreshWholeMap() {
    var sold = new HashMap<Integer, Integer>();
    for (Node node : SITE.cluster.nodes()) {
      try (var earlier = new Browser(node)) {
        earlier.awaitMap(2 * sold.size(), sold);
        int seat = 200 * sold.size();
        SITE.buy(placement.owner(), show, seat);
        sold.put(seat, SOLD);

        try (var joiner = new Browser(node)) {
          joiner.awaitMap(2 * sold.size(), sold);
          assertThat(joiner.messages().getFirst().version()).isEqualTo(2 * sold.size());
        }
      }
    }
  }

  @Test
  void aWatcherFollowsEveryKindOfChange() {
    Node node = SITE.node(0);
    try (var browser = new Browser(node)) {
      browser.awaitMap(0, Map.of());
      String held = SITE.hold(node, show, "unlucky", 0, 999);
      browser.awaitMap(1, Map.of(0, HELD, 999, HELD));
      SITE.buy(node, show, 5);
      SITE.hold(node, show, "poor", 6);
      browser.awaitMap(5, Map.of(0, HELD, 999, HELD, 5, SOLD));
      expect(200, insist(node, Call.release(show, held)));
      browser.awaitMap(6, Map.of(5, SOLD));
    }
  }

  @Test
  void aFullHouseDecodesToo() {
    var sold = new HashMap<Integer, Integer>();
    for (int first = 0; first < 1000; first += 10) {
      SITE.hold(SITE.node(0), show, "ann", IntStream.range(first, first + 9).toArray());
      IntStream.range(first, first + 9).forEach(seat -> sold.put(seat, SOLD));
    }

    try (var browser = new Browser(SITE.node(1))) {
      browser.awaitMap(200, sold);
    }
  }

  @Test
  void connectionsOutliveTheOwner() {
    List<Node> others = SITE.allBut(placement.owner());
    List<Browser> browsers = others.stream().map(Browser::new).toList();
    browsers.forEach(browser -> browser.awaitMap(0, Map.of()));
    SITE.hold(placement.owner(), show, "unlucky", 1);

    placement.owner().kill();

    browsers.forEach(browser -> browser.awaitMap(1, Map.of(1, HELD)));
    SITE.buy(others.getFirst(), show, 2);
    browsers.forEach(browser -> browser.awaitMap(3, Map.of(1, HELD, 2, SOLD)));
    browsers.forEach(Browser::close);
  }

  @Test
  void aTakeoverDoesNotSendEveryWatcherALargeMapAgain() {
    show = SITE.newShow(4_000_000, 3_600_000);
    Placement large = SITE.placement(show);
    Node relay = SITE.allBut(large.owner()).getFirst();
    var held = new HashMap<Integer, Integer>();
    try (var browser = new Browser(relay)) {
      browser.awaitMap(0, held);

      // The relay sleeps until its subscription has lapsed, so these are never pushed to it.
      relay.pause();
      Time.sleep(Site.SILENCE.multipliedBy(2));
      for (int seat = 0; seat < 150_000; seat += 1000) {
        SITE.hold(large.owner(), show, "unlucky", seat);
        held.put(seat, HELD);
      }
      large.owner().kill();
      relay.resume();

      browser.awaitMap(150, held);
      assertThat(browser.messages()).filteredOn(MapMessage::isWhole).hasSize(1);
    }
  }

  @Test
  void withoutAMajorityNeitherAChangeNorAFirstMapIsPushed() {
    Node owner = placement.owner();
    try (var watching = new Browser(owner)) {
      watching.awaitMap(0, Map.of());

      placement.followers().forEach(Node::pause);
      try (var joiner = new Browser(owner)) {
        Time.sleep(Site.SILENCE.dividedBy(10));
        Site.expectSilence(Site.sendAll(List.of(owner), List.of(Call.hold(show, "ann", 1))));

        assertThat(joiner.messages()).isEmpty();
        assertThat(watching.messages()).allMatch(message -> message.version() == 0);
      }
    }
  }

  @Test
  void aShowThatDoesNotExistCannotBeWatched() {
    var messages = new CopyOnWriteArrayList<byte[]>();
    try (var watcher = new Watcher(SITE.node(0).http(), "none", messages::add)) {
      await("the watcher is turned away", () -> !watcher.isOpen());
    }
    assertThat(messages).isEmpty();
  }

  private final class Browser implements AutoCloseable {
    private final List<byte[]> received = new CopyOnWriteArrayList<>();
    private final Watcher watcher;

    Browser(Node node) {
      watcher = new Watcher(node.http(), show, received::add);
    }

    List<MapMessage> messages() {
      return received.stream().map(MapMessage::decode).toList();
    }

    /** Waits for a version, and asserts what the messages up to it add up to. */
    void awaitMap(int version, Map<Integer, Integer> expected) {
      await(
          "the watcher has version " + version,
          () -> !watcher.isOpen() || messages().stream().anyMatch(it -> it.version() >= version));
      assertThat(watcher.isOpen()).as("the connection is open").isTrue();
      var map = new HashMap<Integer, Integer>();
      int had = -1;
      for (MapMessage message : messages()) {
        assertThat(had).isBetween(message.from(), message.version());
        if (message.isWhole()) {
          map.clear();
        }
        map.putAll(message.states());
        had = message.version();
      }
      map.values().removeIf(state -> state == 0);
      assertThat(had).isEqualTo(version);
      assertThat(map).isEqualTo(expected);
    }

    @Override
    public void close() {
      watcher.close();
    }
  }
}
