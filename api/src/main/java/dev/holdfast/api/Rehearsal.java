package dev.holdfast.api;

import java.util.random.RandomGenerator;

/**
 * Sample traffic, which a starting node plays against a throw-away cluster inside its own process.
 * The JVM compiles only what it has seen run, so without one the first real clients wait for it.
 *
 * <p>The throw-away cluster has its own state, and its calls go to {@link #answer}: nothing that a
 * handler does through this API can reach real objects, clients or services. Static fields and raw
 * I/O are another matter, as the handlers are the real ones. Play what real clients do most,
 * refusals included. The {@link Authenticator} is not asked: in its place, only these visits are
 * let in, and their caller is {@code rehearsal}. Many threads call both methods at once.
 *
 * <p>The node adds what is the same for every application: keys and repeated requests, calls that
 * fail, queues, checkpoints, eviction and changes of owner. So a visit need only use each route
 * that will be busy, with small and large inputs, on both busy and untouched objects.
 */
public interface Rehearsal {
  /** Plays one client's visit, of up to a few hundred requests. It is called again and again. */
  void visit(Client client);

  /** Stands in for an outside service, and returns the JSON body of its 200. */
  String answer(String destination, String path, String body);

  /** A connection to the throw-away cluster. Its methods throw when the rehearsal is over. */
  interface Client {
    /** Returns an id that the visits of the moment share, so that they meet at one busy object. */
    String busyId();

    /** Returns random numbers for this thread. */
    RandomGenerator random();

    /** Sends a request whose body is JSON or empty, and waits for the response. */
    Response send(String method, String path, String body);

    /** Watches a feed until the visit ends, and ignores what it says. */
    void watch(String path);
  }

  /** What a request was answered with. */
  record Response(int status, String body) {}
}
