package dev.holdfast.coordinator;

import dev.holdfast.host.security.Security;
import dev.holdfast.host.thread.Errands;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ZKClientConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to the ensemble that outlives its sessions. Curator replaces an expired session;
 * this class repeats the work that was cut short, on threads of its own.
 */
final class EnsembleConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EnsembleConnection.class);

  /** Three seconds is known to expire sessions in an ordinary change of ZooKeeper's leader. */
  static final Duration SESSION_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int RETRY_MILLIS = 50;
  private static final int QUESTIONS_AT_ONCE_MAX = 128;

  private final String servers;
  private final CuratorFramework curator;
  private final SpareSession spare;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("coordinator").factory());

  private final ExecutorService questions = Errands.pool("coordinator", QUESTIONS_AT_ONCE_MAX);

  /** Calls within one session that are safe to repeat from the start, whatever their outcome. */
  interface Attempt<T> {
    T run(Znodes znodes) throws KeeperException, InterruptedException;
  }

  /** Reads what there is, and then follows changes until the connection breaks. */
  interface Duty {
    void run(Znodes znodes, PathWatch watch) throws KeeperException, InterruptedException;
  }

  interface Task {
    void run() throws InterruptedException;
  }

  EnsembleConnection(String servers, Security security) {
    this.servers = servers;
    ZKClientConfig config = ZooKeeperTls.forClient(security);
    spare = new SpareSession(servers, config);
    curator =
        CuratorFrameworkFactory.builder()
            .connectString(servers)
            .zkClientConfig(config)
            .sessionTimeoutMs((int) SESSION_TIMEOUT.toMillis())
            .connectionTimeoutMs((int) SESSION_TIMEOUT.toMillis())
            .retryPolicy(new RetryNTimes(0, 0))
            // The addresses that members use among themselves may not be reachable from here.
            .ensembleTracker(false)
            .waitForShutdownTimeoutMs(0)
            .build();
    curator
        .getConnectionStateListenable()
        .addListener((_, state) -> LOG.info("Connection to the coordinator: {}", state));
    curator.start();
    spawn(this::explainSilence);
  }

  /** To ZooKeeper's client, a failed TLS handshake is just one more lost connection. */
  private void explainSilence() throws InterruptedException {
    if (!curator.blockUntilConnected((int) SESSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      LOG.warn(
          "No answer yet from the coordinator at {}. If it is running, check that both ends have"
              + " --tls from one authority or neither has, and that its certificate names that"
              + " host",
          servers);
    }
  }

  boolean isConnected() {
    return curator.getZookeeperClient().isConnected();
  }

  /**
   * Makes one attempt in the background. It fails if the ensemble stays out of reach for a moment.
   */
  <T> CompletableFuture<T> ask(Attempt<T> attempt) {
    var result = new CompletableFuture<T>();
    queue(() -> {
      try {
        result.complete(once(attempt));
      } catch (KeeperException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /**
   * As {@link #retry}, for work that a shard waits on. While the session is slow to answer, the
   * same attempt is also made by the {@link SpareSession}, so it must be safe to run twice at once.
   */
  <T> T hurry(Attempt<T> attempt) throws InterruptedException {
    if (!spare.exists()) {
      return retry(attempt);
    }
    var results = new ArrayBlockingQueue<T>(1);
    Thread direct = aside(() -> results.offer(retry(attempt)));
    spare.enter();
    try {
      T result = results.poll(SpareSession.HEAD_START.toNanos(), TimeUnit.NANOSECONDS);
      for (int tries = 0; result == null; tries++) {
        List<Thread> spares =
            IntStream.range(0, SpareSession.breadth(tries))
                .mapToObj(offset -> aside(() -> trySpare(offset, attempt, results)))
                .toList();
        try {
          result = results.poll(spare.timeout(tries).toNanos(), TimeUnit.NANOSECONDS);
        } finally {
          spares.forEach(Thread::interrupt);
        }
      }
      return result;
    } finally {
      direct.interrupt();
      spare.leave();
    }
  }

  private <T> void trySpare(int offset, Attempt<T> attempt, Queue<T> results)
      throws InterruptedException {
    try {
      results.offer(attempt.run(spare.session(offset)));
    } catch (KeeperException e) {
      LOG.debug("No answer on the spare session either", e);
    }
  }

  private <T> T once(Attempt<T> attempt) throws KeeperException, InterruptedException {
    if (!curator.blockUntilConnected((int) TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new KeeperException.ConnectionLossException();
    }
    return attempt.run(session());
  }

  /** Repeats an attempt until it succeeds, or the thread is interrupted. */
  <T> T retry(Attempt<T> attempt) throws InterruptedException {
    while (true) {
      try {
        return once(attempt);
      } catch (KeeperException e) {
        pauseAfter(e);
      }
    }
  }

  /** Waits for {@code path} to exist. */
  void await(String path) throws InterruptedException {
    var watch = new PathWatch();
    retry(znodes -> {
      while (!znodes.exists(path, watch)) {
        watch.await();
      }
      return path;
    });
  }

  /** Runs a duty in the background, and from its start again whenever it is cut short. */
  void keep(Duty duty) {
    var watch = new PathWatch();
    spawn(() ->
        retry(znodes -> {
          duty.run(znodes, watch);
          return duty;
        }));
  }

  /** Runs a task in the background, until it ends or this connection is closed. */
  void spawn(Task task) {
    runOn(threads, task);
  }

  /** As {@link #spawn}, for a task that ends soon, and of which each shard may have one. */
  void queue(Task task) {
    runOn(questions, task);
  }

  private static void runOn(ExecutorService pool, Task task) {
    try {
      pool.execute(() -> runUntilInterrupted(task));
    } catch (RejectedExecutionException _) {
      LOG.debug("Not started, because the connection is closed");
    }
  }

  /** Runs a task on a thread that the caller must interrupt. */
  private static Thread aside(Task task) {
    return Errands.start("coordinator", () -> runUntilInterrupted(task));
  }

  private static void runUntilInterrupted(Task task) {
    try {
      task.run();
    } catch (InterruptedException _) {
      LOG.debug("Stopped, as it is no longer wanted");
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    questions.shutdownNow();
    // Ending the session waits for the ensemble, which must not hold up a node that is stopping.
    Duration patience = isConnected() ? TIMEOUT : Duration.ZERO;
    try {
      Errands.start("coordinator", curator::close).join(patience);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Znodes session() throws KeeperException, InterruptedException {
    try {
      return new Znodes(curator.getZookeeperClient().getZooKeeper());
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOG.debug("No session with {}", servers, e);
      throw new KeeperException.ConnectionLossException();
    }
  }

  private void pauseAfter(KeeperException failure) throws InterruptedException {
    switch (failure.code()) {
      case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED, OPERATIONTIMEOUT, THROTTLEDOP ->
          Thread.sleep(RETRY_MILLIS + ThreadLocalRandom.current().nextInt(RETRY_MILLIS));
      default -> {
        LOG.error("The coordinator at {} is not as it should be: {}", servers, failure.toString());
        Thread.sleep(TIMEOUT);
      }
    }
  }
}
