package dev.holdfast.server.node;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.sandbox.HelperThread;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Asks the serving jar's authenticator about a made-up request without credentials, for the object
 * 0 on one of the jar's routes. The request never runs. No client chooses any of it, so none can
 * make a sound authenticator seem broken.
 */
record Stranger(AppDefinition application) {
  private static final Routed FAILED = new Routed.Refused(Problems.NODE_FAILED);

  /** Whether the authenticator admits or refuses it, and neither throws nor hangs. */
  boolean getsAnAnswer() {
    CallerCheck check = application.callerCheck().orElse(null);
    SortedMap<String, String> routes = application.router().typesByRoute();
    if (check == null || routes.isEmpty()) {
      return true;
    }
    String[] route = routes.firstKey().split(" ", 2);
    String path = route[1].replace("{}", "0");
    Routed request = application.router().route(route[0], path, new byte[0], null);
    var isAnswered = new AtomicBoolean();
    var _ =
        HelperThread.run(
            () -> isAnswered.set(!check.admit(request, route[0], path, _ -> null).equals(FAILED)));
    return isAnswered.get();
  }
}
