package dev.holdfast.server.node;

import dev.holdfast.api.Rehearsal;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.log.Halt;
import dev.holdfast.host.thread.Precedence;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.server.process.HugePages;
import dev.holdfast.server.process.NativeHeap;
import dev.holdfast.server.process.SocketBudget;
import dev.holdfast.server.rehearsal.Crowd;
import dev.holdfast.server.rehearsal.Drills;
import dev.holdfast.server.rehearsal.Password;
import dev.holdfast.server.rehearsal.StubService;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the application's rehearsal, so that a node's first client finds its code compiled.
 *
 * <p>Compiled code leaves out the branches that it has not seen taken, and is thrown away when one
 * is. Starting, changing owners and stopping take many such branches, so one long run would end by
 * undoing its own work. Hence short acts, each on a new cluster, and no mishaps in the last. That
 * one is longer, since other branches are taken only by an object with tens of thousands of rows.
 */
final class WarmUpRunner {
  private static final Logger log = LoggerFactory.getLogger(WarmUpRunner.class);
  private static final Duration ACT_MAX = Duration.ofSeconds(4);
  private static final Duration LAST_ACT_MAX = Duration.ofSeconds(20);

  private static final long STALL_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * The last act goes on until so many requests have been answered in all, since a busy host gets
   * little done in the usual time. It adds no more than that time again.
   */
  private static final long REQUESTS_WANTED = 120_000;

  private static final Duration OVERTIME_MAX = Duration.ofSeconds(10);

  /** Code that runs for so long after its act hangs. It has a low priority, and may be slow. */
  private static final Duration STRAGGLING_MAX = Duration.ofSeconds(10);

  /** For the last act to be cleared away. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final Path folder;
  private final CountDownLatch curtain = new CountDownLatch(1);
  private final AtomicBoolean failed = new AtomicBoolean();
  private final Password password = new Password();
  private final AtomicLong answered = new AtomicLong();
  private int format;
  private boolean standsBack;

  WarmUpRunner(NodeConfig config) {
    this.config = config;
    folder = config.data().resolve("rehearsal");
  }

  /**
   * Returns whether it ran to its end. A failure only leaves the node cold. The caller must hold
   * the data folder's lock.
   *
   * @param clusterServes whether clients may be waiting for this node, or for others on its machine
   */
  boolean rehearse(AppDefinition application, int storedFormat, boolean clusterServes)
      throws InterruptedException {
    format = storedFormat;
    standsBack = clusterServes;
    Thread stage = Thread.ofPlatform().name("rehearsal").daemon().start(() -> run(application));
    curtain.await();
    // A throw-away node that has failed may never finish starting, or stopping.
    if (!stage.join(END_TIMEOUT)) {
      stage.interrupt();
    }
    return answered.get() > 0 && !failed.get();
  }

  /** Ends the rehearsal now, or keeps it from beginning. Any thread may ask. */
  void cutShort() {
    curtain.countDown();
  }

  /** All the rehearsal's threads descend from this one, and inherit what it sets first. */
  private void run(AppDefinition application) {
    Halt.confine(this::fail);
    Thread.currentThread().setContextClassLoader(application.classLoader());
    // The real node is a replica already, and live writes wait for it.
    Precedence.yieldToRequests();
    if (standsBack) {
      Precedence.warmUpApart();
    }
    try {
      Folders.deleteTree(folder);
      if (config.rehearsal().isPositive()) {
        if (application.rehearsal().isPresent()) {
          playActs(application, application.rehearsal().get());
        } else {
          HugePages.request();
        }
      }
    } catch (Exception failure) {
      fail(failure);
    } finally {
      cutShort();
    }
  }

  private void fail(Throwable cause) {
    if (failed.compareAndSet(false, true)) {
      log.warn("The rehearsal failed, so this node's first requests will be slow", cause);
    }
    cutShort();
  }

  private void playActs(AppDefinition application, Rehearsal script) throws Exception {
    long start = System.nanoTime();
    long length = config.rehearsal().toNanos();
    long early = length - Math.min(length / 5 * 3, LAST_ACT_MAX.toNanos());
    long earlyActs = Math.ceilDiv(early, ACT_MAX.toNanos());
    log.info("Rehearsing for at least {} ms before taking clients", config.rehearsal().toMillis());
    // The heap moves meanwhile, and the compiled code and buffers afterwards.
    Thread.ofPlatform().name("huge-pages").daemon().start(HugePages::request);
    Drills.run(application);
    // The throw-away nodes take a third, and their clients' ends are in this process too.
    var sockets = new SocketBudget(SocketBudget.ofThisProcess().max() / 6);
    try (var understudy = new StubService(script, password, sockets)) {
      AppDefinition sealed = application.forRehearsal(understudy::replace, password);
      for (long act = 1; act <= earlyActs + 1 && curtain.getCount() > 0; act++) {
        long end = start + (act <= earlyActs ? early / earlyActs * act : length);
        // On a slow machine, one act may use up the next one's time.
        if (end - System.nanoTime() > 0) {
          playAct(sealed, script, end, act <= earlyActs);
        }
      }
    }
    // An idle node would otherwise keep the scratch clusters' remains for minutes.
    System.gc();
    NativeHeap.trim();
    HugePages.request();
    log.info("Rehearsed {} requests", answered);
  }

  private void playAct(AppDefinition sealed, Rehearsal script, long endNanos, boolean withMishaps)
      throws Exception {
    var cluster = new ScratchCluster(config, folder, /* cramped= */ withMishaps);
    try {
      List<InetSocketAddress> nodes = cluster.start(sealed, format);
      var crowd = new Crowd(script, nodes, config.security().sockets(), password);
      try (crowd) {
        if (withMishaps) {
          cluster.expectRush();
          playPart(cluster, endNanos, 3);
          cluster.withoutSpareSockets(() -> playPart(cluster, endNanos, 6));
          playPart(cluster, endNanos, 5);
          cluster.handOverFirst();
          playPart(cluster, endNanos, 2);
          crowd.moveTo(nodes.subList(0, nodes.size() - 1));
          cluster.crashLast();
        }
        playPart(cluster, endNanos, 1);
        if (!withMishaps) {
          playOvertime(cluster, crowd, endNanos);
        }
        answered.addAndGet(crowd.answered());
      } finally {
        clearAway(cluster, crowd);
      }
    } finally {
      cluster.discard();
    }
  }

  /** Nothing else would end a turn or a visit that spins, blocks or goes on filling the heap. */
  private void clearAway(ScratchCluster cluster, Crowd crowd) throws Exception {
    cluster.halt();
    long deadlineNanos = System.nanoTime() + STRAGGLING_MAX.toNanos();
    if (!cluster.awaitTurns(deadlineNanos) || !crowd.awaitVisits(deadlineNanos)) {
      cluster.dismissTurns();
      crowd.dismissVisits();
      fail(new IllegalStateException("a turn or a visit has not ended, and is stopped"));
    }
  }

  private void playOvertime(ScratchCluster cluster, Crowd crowd, long fromNanos)
      throws InterruptedException {
    long overtimeNanos = Math.min(config.rehearsal().toNanos(), OVERTIME_MAX.toNanos());
    while (answered.get() + crowd.answered() < REQUESTS_WANTED
        && System.nanoTime() - fromNanos < overtimeNanos
        && !curtain.await(STALL_GAP_NANOS, TimeUnit.NANOSECONDS)) {
      cluster.stallOne();
    }
  }

  /** Lets one of so many parts of the time that is left pass, and stalls a node now and then. */
  private void playPart(ScratchCluster cluster, long endNanos, int parts)
      throws InterruptedException {
    long partEnd = System.nanoTime() + (endNanos - System.nanoTime()) / parts;
    while (partEnd - System.nanoTime() > STALL_GAP_NANOS
        && !curtain.await(STALL_GAP_NANOS, TimeUnit.NANOSECONDS)) {
      cluster.stallOne();
    }
    var _ = curtain.await(partEnd - System.nanoTime(), TimeUnit.NANOSECONDS);
  }
}
