package dev.holdfast.coordinator.ensemble;

import org.apache.zookeeper.server.quorum.Election;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the thread that sends a member's votes, or the one that receives them, if it throws.
 * Both have races with a leader's end, and ZooKeeper would run on without them, never to vote
 * again. They keep no state, and an election repeats the vote that was dropped.
 */
final class ElectionThreads {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionThreads.class);

  private ElectionThreads() {}

  static void guard(Election election) {
    Object messenger = Internals.read(election, "messenger");
    guard(
        (Thread) Internals.read(messenger, "wsThread"), (Runnable) Internals.read(messenger, "ws"));
    guard(
        (Thread) Internals.read(messenger, "wrThread"), (Runnable) Internals.read(messenger, "wr"));
  }

  private static void guard(Thread thread, Runnable work) {
    thread.setUncaughtExceptionHandler((_, cause) -> {
      LOG.warn("Starting {} again", thread.getName(), cause);
      Thread successor = Thread.ofPlatform().name(thread.getName()).daemon().unstarted(work);
      guard(successor, work);
      successor.start();
    });
  }
}
