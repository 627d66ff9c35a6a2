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
 * <p>Compiled code leaves out the branches that it has not seen taken, and is thrown away when one
 * is. Starting, changing owners and stopping take many such branches, so one long run would end by
 * undoing its own work. Hence short acts, each on a new cluster, and no mishaps in the last.
 */
final class Director {
  private static final Logger log = LoggerFactory.getLogger(Director.class);
  private static final Duration ACT_MAX = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final Path folder;
  private long answered;

  /** The caller must hold the data folder's lock. */
  Director(NodeConfig config) {
    this.config = config;
    folder = config.data().resolve("rehearsal");
  }

  /** A failure only leaves the node cold. */
  void rehearse(Blueprint application) throws InterruptedException {
    try {
      Folders.deleteTree(folder);
      if (application.rehearsal().isPresent() && config.rehearsal().isPositive()) {
        playActs(application, application.rehearsal().get());
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception failure) {
      log.warn("The rehearsal failed, so this node's first requests will be slow", failure);
    }
  }

  private void playActs(Blueprint application, Rehearsal script) throws Exception {
    long start = System.nanoTime();
    long length = config.rehearsal().toNanos();
    long acts = Math.ceilDiv(length, ACT_MAX.toNanos());
    log.info("Rehearsing for {} ms before taking clients", config.rehearsal().toMillis());
    try (var understudy = new Understudy(script)) {
      Blueprint sealed = application.forRehearsal(understudy::replace);
      for (long act = 1; act <= acts; act++) {
        long end = start + length / acts * act;
        // On a slow machine, one act may use up the next one's time.
        if (end - System.nanoTime() > 0) {
          playAct(sealed, script, end, act < acts);
        }
      }
    }
    // An idle node would otherwise keep the scratch clusters' remains for minutes.
    System.gc();
    log.info("Rehearsed {} requests", answered);
  }

  private void playAct(Blueprint sealed, Rehearsal script, long endNanos, boolean withMishaps)
      throws Exception {
    var cluster = new ScratchCluster(config, folder);
    try {
      List<InetSocketAddress> nodes = cluster.start(sealed);
      try (var crowd = new Crowd(script, nodes, config.security().sockets())) {
        if (withMishaps) {
          sleepPart(endNanos, 2);
          cluster.handOverFirst();
          sleepPart(endNanos, 2);
          crowd.moveTo(nodes.subList(0, nodes.size() - 1));
          cluster.crashLast();
        }
        sleepPart(endNanos, 1);
        answered += crowd.answered();
      }
    } finally {
      cluster.discard();
    }
  }

  /** Sleeps for one of so many parts of the time that is left. */
  private static void sleepPart(long endNanos, int parts) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((endNanos - System.nanoTime()) / parts));
  }
}
