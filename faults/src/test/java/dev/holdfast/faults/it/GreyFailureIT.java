package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expectHolder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.cluster.Shim.Disk;
import dev.holdfast.faults.cluster.Switchboard.Trouble;
import dev.holdfast.faults.http.Watcher;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that are neither working nor dead. */
@EnabledIf("dev.holdfast.faults.cluster.Shim#isAvailable")
class GreyFailureIT {
  @AutoClose private static Site site;
  private static Shim shim;

  private String show;
  private Node owner;
  private Node first;
  private Node second;
  private Runnable heal = () -> {};

  @BeforeAll
  static void start() {
    site = new Site("grey", "--nodes=3", "--shards=6");
    shim = site.cluster.installShim();
  }

  @BeforeEach
  void makeAShow() {
    site.restore();
    show = site.newShow();
    Placement placement = site.placement(show);
    owner = placement.owner();
    first = placement.followers().getFirst();
    second = placement.followers().getLast();
  }

  @AfterEach
  void mend() {
    heal.run();
    site.cluster.nodes().forEach(node -> shim.setDisk(node, Disk.HEALTHY));
  }

  @Test
  void anOwnerWithAStalledDiskGivesItsShardUp() {
    shim.setDisk(owner, Disk.STALLED);
    expectAnotherOwner();
  }

  @Test
  void anOwnerWithAFullDiskGivesItsShardUp() {
    shim.setDisk(owner, Disk.FULL);
    expectAnotherOwner();
  }

  @Test
  void anOwnerThatIsNotHeardIsReplaced() {
    cut((from, to) -> from == owner && to instanceof Node);
    expectAnotherOwner();
  }

  @Test
  void anOwnerThatDoesNotHearIsReplaced() {
    cut((from, to) -> from instanceof Node && to == owner);
    expectAnotherOwner();
  }

  @ParameterizedTest(name = "mute: {0}, deaf: {1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void aNodeThatIsCutOffFailsItsProbesAndSendsItsWatchersAway(boolean mute, boolean deaf) {
    var hasMap = new AtomicBoolean();
    try (var watcher = new Watcher(first.http(), show, _ -> hasMap.set(true))) {
      await("the watcher has a map", hasMap::get);

      cut((from, to) ->
          (mute && from == first && to instanceof Node)
              || (deaf && to == first && from instanceof Node));

      await("the watcher is sent away", () -> !watcher.isOpen());
      Site.expectProblem(503, "unavailable", first.askAdmin("/health/ready"));
      Site.expectProblem(503, "unavailable", first.askAdmin("/health/spare"));
      assertThat(List.of(owner, second)).allMatch(Node::isReady);
    }
    heal.run();
    await("it is ready again", first::isReady);
  }

  @Test
  void aWatchInEitherClientLeavesANodeThatIsCutOffAndStaysAway() throws IOException {
    int cutOffPort = first.http().address().getPort();
    try (var java = ClientWatch.inJava(first, show);
        var typeScript = ClientWatch.inTypeScript(List.of(first, second, owner), show)) {
      List<ClientWatch> both = List.of(java, typeScript);
      assertThat(both).allMatch(watch -> watch.portsTried().getLast() == cutOffPort);
      int before = java.version();

      cut((from, to) ->
          (from == first && to instanceof Node) || (to == first && from instanceof Node));
      site.hold(owner, show, "ann", 0);

      await("both see the hold", () -> both.stream().allMatch(it -> it.version() > before));
      List<List<Integer>> tried = both.stream().map(ClientWatch::portsTried).toList();
      assertThat(tried).noneMatch(ports -> ports.getLast() == cutOffPort);
      Time.sleep(Duration.ofSeconds(5)); // The Java client avoids a node that failed for 3 s.
      assertThat(both).map(ClientWatch::portsTried).isEqualTo(tried);
    }
  }

  @Test
  void oneBadLinkStartsNoTugOfWar() {
    cut((from, to) -> List.of(from, to).containsAll(List.of(owner, first)));
    expectOneSteadyOwner(second);
  }

  @Test
  void aNodeThatCannotReachTheOwnerServesThroughAVoterThatCan() {
    cut((from, to) -> List.of(from, to).containsAll(List.of(owner, first)));

    String hold = site.hold(first, show, "ann", 0);

    expectHolder(first, show, 0, hold);
    assertThat(first.askAdmin("/cluster").integer("unservedShards")).isZero();
  }

  @Test
  void aFollowerThatDoesNotHearDeposesNobody() {
    cut((from, to) -> from instanceof Node && to == first);
    expectOneSteadyOwner(second);
  }

  private void cut(BiPredicate<Member, Member> links) {
    heal = shim.switchboard().spoil(Trouble.CUT, links);
  }

  private void expectAnotherOwner() {
    String hold = site.hold(first, show, "ann", 0);
    await("another node owns the show", () -> placement(first).owner() != owner);
    expectOneSteadyOwner(first);
    expectHolder(second, show, 0, hold);
  }

  /** The fault lasts, and yet there comes a time in which holds are taken and no epoch passes. */
  private void expectOneSteadyOwner(Node door) {
    var holds = new ArrayList<String>();
    await(
        "the show keeps one owner",
        () -> {
          long epoch = placement(door).epoch();
          for (long end = Time.after(Site.SILENCE); Time.now() < end; ) {
            holds.add(site.hold(door, show, "bob", holds.size() + 1));
            Time.sleep(Duration.ofMillis(200));
          }
          return placement(door).epoch() == epoch;
        });
    for (int i = 0; i < holds.size(); i++) {
      expectHolder(door, show, i + 1, holds.get(i));
    }
  }

  private Placement placement(Node informant) {
    return site.cluster.placement(informant, "show", show).orElseThrow();
  }
}
