package dev.holdfast.server.node;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.sandbox.HelperThread;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Asks one jar's authenticator, and later another's, about the same made-up request. That has no
 * credentials, is for the object 0, and never runs. No client chooses any of it, so none can make a
 * sound authenticator seem broken. For the {@link Deployer}'s thread.
 */
final class Stranger {
  private static final Routed FAILED = new Routed.Refused(Problems.NODE_FAILED);

  /** It follows each switch of jars. */
  private final AppDefinition application;

  /** On which a jar to go back to has admitted or refused the request. */
  private @Nullable String answeredRoute;

  Stranger(AppDefinition application) {
    this.application = application;
  }

  /** Call it before a switch. An unproved jar that fails leaves its forerunner as the measure. */
  void tryPresentJar(boolean isUnproved) {
    SortedMap<String, String> routes = application.router().typesByRoute();
    if (!routes.isEmpty() && !failsOn(routes.firstKey())) {
      answeredRoute = routes.firstKey();
    } else if (!isUnproved) {
      answeredRoute = null;
    }
  }

  /** Whether the serving jar throws or hangs at the very request that the earlier one answered. */
  boolean isNowFailed() {
    String route = answeredRoute;
    return route != null
        && application.router().typesByRoute().containsKey(route)
        && failsOn(route);
  }

  private boolean failsOn(String route) {
    CallerCheck check = application.callerCheck().orElse(null);
    if (check == null) {
      return false;
    }
    String method = route.substring(0, route.indexOf(' '));
    String path = route.substring(method.length() + 1).replace("{}", "0");
    Routed request = application.router().route(method, path, new byte[0], null);
    var isAnswered = new AtomicBoolean();
    var _ =
        HelperThread.run(
            () -> isAnswered.set(!check.admit(request, method, path, _ -> null).equals(FAILED)));
    return !isAnswered.get();
  }
}
