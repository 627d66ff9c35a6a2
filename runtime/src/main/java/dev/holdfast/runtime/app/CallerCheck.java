package dev.holdfast.runtime.app;

import dev.holdfast.api.Authenticator;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the application who is calling, and turns away those whom it does not know. */
public record CallerCheck(Authenticator authenticator) {
  private static final Logger LOG = LoggerFactory.getLogger(CallerCheck.class);
  private static final Routed STRANGER =
      new Routed.Refused(Problems.of(401, "unauthorized", "The caller is not known."));

  /**
   * Returns what to do with a routed request, now that its caller has been asked for.
   *
   * @param headers gives null for one that was not sent
   */
  public Routed admit(
      Routed routed, String method, String target, Function<String, @Nullable String> headers) {
    if (routed instanceof Routed.Asset || routed instanceof Routed.Refused) {
      return routed;
    }
    var knock = new Knock(routed, method, target, headers);
    try {
      return Guard.call(() -> authenticate(routed, knock));
    } catch (ApplicationException failure) {
      // The query is left out, because it may hold the caller's credentials.
      LOG.error("The authenticator failed on {} {}", method, knock.path(), failure);
      return new Routed.Refused(Problems.NODE_FAILED);
    }
  }

  private Routed authenticate(Routed routed, Knock knock) {
    Optional<String> caller;
    try {
      caller = authenticator.callerOf(knock);
    } catch (BadRequest e) {
      return new Routed.Refused(Problems.badRequest(e.detail()));
    }
    if (caller.isEmpty()) {
      return STRANGER;
    }
    return switch (routed) {
      case Routed.ToObject(ObjectRequest it) -> new Routed.ToObject(sign(it, caller.get()));
      case Routed.ToSocket(ObjectRequest it) -> new Routed.ToSocket(sign(it, caller.get()));
      default -> routed;
    };
  }

  private static ObjectRequest sign(ObjectRequest request, String caller) {
    if (caller.length() > Authenticator.CALLER_LENGTH_MAX) {
      throw new IllegalStateException("the authenticator gave a caller too long a name");
    }
    return request.withCaller(caller);
  }

  private record Knock(
      Routed routed, String method, String target, Function<String, @Nullable String> headers)
      implements Authenticator.Knock {
    @Override
    public String path() {
      int mark = target.indexOf('?');
      return mark < 0 ? target : target.substring(0, mark);
    }

    @Override
    public Optional<String> objectId() {
      return switch (routed) {
        case Routed.ToObject(ObjectRequest request) when !request.isListing() ->
            Optional.of(request.object().id());
        case Routed.Upgrade upgrade -> Optional.of(upgrade.object().id());
        default -> Optional.empty();
      };
    }

    @Override
    public Optional<String> header(String name) {
      return Optional.ofNullable(headers.apply(name));
    }

    @Override
    public Optional<String> query(String name) {
      return new Target(target).query(name);
    }
  }
}
