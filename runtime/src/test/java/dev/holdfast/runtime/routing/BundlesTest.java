package dev.holdfast.runtime.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class BundlesTest implements Network {
  private static final NodeId OWNER = new NodeId("owner");

  private final Bundles bundles = new Bundles(this);
  private int sent;

  @Test
  void aBundleThatLeftLateDoesNotHoldUpTheNextFrame() {
    addAt(0);
    addAt(1);
    assertThat(sent).isOne();
    bundles.flush(MILLISECONDS.toNanos(10));
    assertThat(sent).isEqualTo(2);

    addAt(11);
    assertThat(sent).isEqualTo(3);

    addAt(12);
    assertThat(sent).isEqualTo(3);
  }

  @Test
  void theLoopIsWokenOnceWhenHeldFramesAreOverdue() {
    var alarms = new ArrayList<Long>();
    for (int millis = 0; millis < 3; millis++) {
      addAt(millis);
      bundles.setAlarm(MILLISECONDS.toNanos(millis), alarms::add);
    }
    assertThat(alarms).containsExactly(MILLISECONDS.toNanos(5));

    bundles.flush(MILLISECONDS.toNanos(6));
    bundles.setAlarm(MILLISECONDS.toNanos(6), alarms::add);

    assertThat(sent).isEqualTo(3);
    assertThat(alarms).hasSize(1);
  }

  private void addAt(int millis) {
    bundles.add(OWNER, new byte[1], MILLISECONDS.toNanos(millis));
    bundles.flush(MILLISECONDS.toNanos(millis));
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    sent++;
  }

  @Override
  public boolean hasRoom(NodeId to) {
    return true;
  }
}
