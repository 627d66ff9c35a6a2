package dev.holdfast.server.node;

import dev.holdfast.runtime.app.AppDefinition;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Warms a jar that is being deployed, beside the one that serves. */
final class DeployRehearsal {
  /**
   * With so many turns a second, a node's own traffic warms a jar as fast as a rehearsal, which
   * would take the cores from that traffic. See {@code journal/a-deploy-in-the-sale.md}.
   */
  private static final int BUSY_TURNS_PER_SECOND = 1_000;

  private static final Duration TURNS_SAMPLE = Duration.ofMillis(250);
  private static final Duration LENGTH_MAX = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final LongSupplier turns;
  private volatile boolean isStageFree;
  private volatile @Nullable WarmUpRunner playing;

  DeployRehearsal(NodeConfig node, LongSupplier turns) {
    Duration usual = node.rehearsal();
    config = node.withRehearsal(usual.compareTo(LENGTH_MAX) < 0 ? usual : LENGTH_MAX);
    this.turns = turns;
  }

  /** Call it once the rehearsal of the node's start has ended. */
  void allow() {
    isStageFree = true;
  }

  /** Returns whether it has been played, and to its end. */
  boolean play(AppDefinition application, int format) throws InterruptedException {
    if (!isStageFree || isBusy()) {
      return false;
    }
    var runner = new WarmUpRunner(config);
    playing = runner;
    try {
      return runner.rehearse(application, format, /* clusterServes= */ true);
    } finally {
      playing = null;
    }
  }

  /** Any thread may ask. */
  void cutShort() {
    WarmUpRunner now = playing;
    if (now != null) {
      now.cutShort();
    }
  }

  private boolean isBusy() throws InterruptedException {
    long before = turns.getAsLong();
    Thread.sleep(TURNS_SAMPLE);
    return (turns.getAsLong() - before) * 1_000 >= BUSY_TURNS_PER_SECOND * TURNS_SAMPLE.toMillis();
  }
}
