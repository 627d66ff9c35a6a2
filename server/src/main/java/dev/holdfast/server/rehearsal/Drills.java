package dev.holdfast.server.rehearsal;

import dev.holdfast.runtime.app.AppDefinition;
import io.netty.util.collection.IntObjectHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes branches that a throw-away cluster never does, and that a rush takes in its first moment.
 * They are compiled into the largest methods of the loops, which would all be thrown away then. See
 * journal/what-undoes-a-rehearsal.md.
 */
public final class Drills {
  /** The compiler counts a method's branches only after its first few hundred calls. */
  private static final int ROUNDS = 2_000;

  private static final int SOCKETS = 64;

  private Drills() {}

  /** Call it before the traffic: code that is compiled already learns nothing from it. */
  public static void run(AppDefinition application) {
    for (int round = 0; round < ROUNDS; round++) {
      collideDescriptors();
      // A rehearsal's calls are the only ones that do not go where the application says.
      application.destinations().forEach(application::newestUrlOf);
    }
  }

  /** A loop finds its sockets in such a map, where only thousands of them collide. */
  private static void collideDescriptors() {
    var sockets = new IntObjectHashMap<Boolean>();
    var random = ThreadLocalRandom.current();
    for (int i = 0; i < 2 * SOCKETS; i++) {
      int descriptor = random.nextInt(SOCKETS);
      if (sockets.containsKey(descriptor)) {
        sockets.remove(descriptor);
      } else {
        sockets.put(descriptor, Boolean.TRUE);
      }
    }
  }
}
