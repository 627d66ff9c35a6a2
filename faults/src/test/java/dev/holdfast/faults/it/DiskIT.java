package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.expectSilence;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.sendAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.cluster.Shim.Disk;
import dev.holdfast.faults.http.Call;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A kill keeps the page cache, so only tests like these show that it is the sync that counts. */
@EnabledIf("dev.holdfast.faults.cluster.Shim#isAvailable")
class DiskIT {
  @AutoClose private static Site site;
  private static Shim shim;

  private String show;
  private Placement placement;

  @BeforeAll
  static void start() {
    site = new Site("disk", "--nodes=3");
    shim = site.cluster.installShim();
  }

  @BeforeEach
  void makeAShow() {
    site.cluster.nodes().forEach(node -> shim.setDisk(node, Disk.HEALTHY));
    site.restore();
    show = site.newShow();
    placement = site.placement(show);
  }

  @Test
  void nothingLeavesWhileOnlyTheOwnerHasSynced() {
    nothingLeavesWhileStalled(placement.followers());
  }

  @Test
  void nothingLeavesWhileOnlyOneFollowerHasSynced() {
    nothingLeavesWhileStalled(List.of(placement.owner(), placement.followers().getFirst()));
  }

  @Test
  void aFailedSyncStopsTheNodeThoughTheNextWouldWork() {
    shim.setDisk(placement.owner(), Disk.FAILING);

    String hold = site.hold(placement.followers().getFirst(), show, "ann", 14);

    await("the owner has stopped", () -> !placement.owner().isRunning());
    site.restore();
    expectHolder(placement.owner(), show, 14, hold);
  }

  private void nothingLeavesWhileStalled(List<Node> stalled) {
    Call call = Call.hold(show, "ann", 14).withKey("first");

    stalled.forEach(node -> shim.setDisk(node, Disk.STALLED));
    expectSilence(sendAll(List.of(placement.owner()), List.of(call)));
    assertThat(site.calls("/charges", show)).isEmpty();
    stalled.forEach(node -> shim.setDisk(node, Disk.HEALTHY));

    expect(201, insist(placement.owner(), call.withAttempt(2)));
  }
}
