package dev.holdfast.server.node;

import dev.holdfast.api.Rehearsal;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.server.disk.Folders;
import dev.holdfast.server.rehearsal.Crowd;
import dev.holdfast.server.rehearsal.Understudy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the application's rehearsal, so that a node's first client finds its code compiled.
 *
 * <p>It has two acts, each on a cluster of its own. Starting, failing over and stopping take
 * branches that compiled code leaves out until it has seen them, and it is thrown away when it
 * does. So the first act shows them all, and what the second compiles is kept.
 */
final class Director {
  private static final Logger log = LoggerFactory.getLogger(Director.class);
  private static final String FOLDER = "rehearsal";

  private final NodeConfig config;
  private final Rehearsal script;
  private final Path folder;
  private long answered;

  private Director(NodeConfig config, Rehearsal script) {
    this.config = config;
    this.script = script;
    folder = config.data().resolve(FOLDER);
  }

  /** The caller must hold the data folder's lock. A failure only leaves the node cold. */
  static void rehearse(NodeConfig config, Blueprint blueprint) throws InterruptedException {
    Rehearsal script = blueprint.rehearsal().orElse(null);
    if (script == null || !config.rehearsal().isPositive()) {
      return;
    }
    try {
      new Director(config, script).run(blueprint);
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception failure) {
      log.warn("The rehearsal failed, so this node's first requests will be slow", failure);
    }
  }

  private void run(Blueprint real) throws Exception {
    long start = System.nanoTime();
    long length = config.rehearsal().toNanos();
    Folders.deleteTree(folder);
    try (var understudy = new Understudy(script)) {
      Blueprint sealed = real.withDestinations(understudy::replace);
      if (Integer.getInteger("x.acts", 2) > 1) playAct(sealed, start + length / 3, true);
      playAct(sealed, start + length, Boolean.getBoolean("x.fail2"));
    }
    long millis = Duration.ofNanos(System.nanoTime() - start).toMillis();
    log.info("Rehearsed {} requests in {} ms", answered, millis);
  }

  private void playAct(Blueprint blueprint, long endNanos, boolean failover) throws Exception {
    var cluster = new ScratchCluster(config, folder);
    try {
      List<InetSocketAddress> nodes = cluster.start(blueprint);
      try (var crowd = new Crowd(script, nodes)) {
        if (failover) {
          Thread.sleep(Duration.ofNanos((endNanos - System.nanoTime()) * 2 / 3));
          crowd.moveTo(nodes.subList(0, nodes.size() - 1));
          cluster.loseOne();
        }
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
        answered += crowd.answered();
      }
    } finally {
      cluster.discard();
    }
  }
}
