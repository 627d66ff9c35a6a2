package dev.holdfast.faults.load;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The outside parties of one application, at work on a cluster, as the nemesis needs them. */
public interface Load extends AutoCloseable {
  /** The object whose replicas an episode strikes. */
  record Target(String type, String name) {}

  /** Returns how many operations have had a definite answer. */
  long answered();

  /** Chooses the object that the next faults are aimed at, and keeps some of the load on it. */
  Target aim(RandomGenerator random);

  /** Aims at the object that has the most writes. */
  Target aimAtHottest();

  /** Makes a show for a rush, if the application sells seats. */
  Optional<Rush> openRush();

  /** Returns the shows whose holds are brief enough to expire in a run. */
  default List<Target> showsWithBriefHolds() {
    return List.of();
  }

  /** Returns whether an object answers a request for a change through any of these nodes. */
  boolean isServed(Target target, List<String> nodes);

  /** Returns an object and a node through which it does not answer, if there is such a pair. */
  Optional<String> missingService();

  /** Stops the load, lets all come to rest, and records the final state. */
  void finish();

  @Override
  void close();
}
