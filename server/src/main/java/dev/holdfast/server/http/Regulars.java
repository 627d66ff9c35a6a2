package dev.holdfast.server.http;

import dev.holdfast.api.Authenticator.Knock;
import dev.holdfast.runtime.app.BadRequest;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Target;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which credentials the authenticator has lately admitted. A request's credentials are
 * its values of the headers and parameters that the authenticator has ever read.
 *
 * <p>This decides only who waits, and admits nobody. So it keeps nothing but a short hash, and may
 * forget. Any thread may use it.
 */
final class Regulars {
  private static final int NAMES_MAX = 16;
  private static final int PLACES = 1 << 17;

  private final Set<String> headers = new CopyOnWriteArraySet<>();
  private final Set<String> parameters = new CopyOnWriteArraySet<>();
  private final AtomicIntegerArray hashes = new AtomicIntegerArray(PLACES);

  /** Returns a caller check that does the same, and shows this what it reads. */
  CallerCheck observing(CallerCheck callerCheck) {
    return new CallerCheck(knock -> callerCheck.authenticator().callerOf(new Observed(knock)));
  }

  void add(Exchange admitted) {
    int hash = hashOf(admitted);
    if (hashes.get(placeOf(hash)) != hash) {
      hashes.set(placeOf(hash), hash);
    }
  }

  void remove(Exchange request) {
    int hash = hashOf(request);
    hashes.compareAndSet(placeOf(hash), hash, 0);
  }

  boolean contains(Exchange request) {
    int hash = hashOf(request);
    return hashes.get(placeOf(hash)) == hash;
  }

  /** What is absent adds nothing, so a name that is read for the first time forgets few. */
  private int hashOf(Exchange request) {
    int sum = 0;
    for (String name : headers) {
      sum += hashOf(name, request.joinedHeader(name));
    }
    for (String name : parameters) {
      try {
        sum += hashOf(name, new Target(request.target()).query(name).orElse(null));
      } catch (BadRequest unreadable) {
        sum += hashOf(name, request.target());
      }
    }
    return sum == 0 ? 1 : sum;
  }

  private static int hashOf(String name, @Nullable String value) {
    return value == null ? 0 : (name.hashCode() | 1) * (value.hashCode() + 1);
  }

  private static int placeOf(int hash) {
    return (hash ^ (hash >>> 16)) & (PLACES - 1);
  }

  private static String noted(String name, Set<String> names) {
    if (names.size() < NAMES_MAX) {
      names.add(name);
    }
    return name;
  }

  private final class Observed implements Knock {
    private final Knock knock;

    Observed(Knock knock) {
      this.knock = knock;
    }

    @Override
    public String method() {
      return knock.method();
    }

    @Override
    public String path() {
      return knock.path();
    }

    @Override
    public Optional<String> objectId() {
      return knock.objectId();
    }

    @Override
    public Optional<String> header(String name) {
      return knock.header(noted(Objects.requireNonNull(name), headers));
    }

    @Override
    public Optional<String> query(String name) {
      return knock.query(noted(Objects.requireNonNull(name), parameters));
    }
  }
}
