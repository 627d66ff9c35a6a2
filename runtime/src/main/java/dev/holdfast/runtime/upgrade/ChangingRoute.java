package dev.holdfast.runtime.upgrade;

import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A route other than a GET, and the rule that a request keeps its object from one jar to the next.
 * An idempotency key is remembered by the object that answered. A repeat that a newer jar sends to
 * another object would find no key there, and would run again.
 *
 * @param shape the method and the path without its parameters' names: {@code POST /shows/{}/holds}
 */
record ChangingRoute(String type, String shape) {
  private static final String PARAMETER = "{}";

  static List<Declaration> declaredBy(Router router) {
    return router.typesByRoute().entrySet().stream()
        .filter(route -> !route.getKey().startsWith("GET "))
        .map(route -> new ChangingRoute(route.getValue(), route.getKey()))
        .map(route -> new Declaration(Kind.ROUTE, route.name(), List.of()))
        .toList();
  }

  /**
   * Returns a reason for each pair of routes that would take one request to different objects.
   * Nothing excuses one, since either jar may run again at any time. So all earlier jars agree on
   * each request's object, and their routes can be taken together.
   */
  static List<String> conflicts(Collection<Declaration> earlier, Collection<Declaration> present) {
    List<ChangingRoute> before = among(earlier);
    List<ChangingRoute> now = among(present);
    var conflicts = new ArrayList<String>();
    for (ChangingRoute was : before) {
      for (ChangingRoute is : now) {
        if (!is.hasSameObjectAs(was)) {
          List<String> request = was.narrowedBy(is);
          if (was.winsAmong(before, request) && is.winsAmong(now, request)) {
            conflicts.add(is.conflictFollowing(was));
          }
        }
      }
    }
    return conflicts;
  }

  private static List<ChangingRoute> among(Collection<Declaration> declarations) {
    return declarations.stream()
        .filter(it -> it.kind() == Kind.ROUTE)
        .map(it -> new ChangingRoute(it.type(), it.name().substring(it.type().length() + 1)))
        .toList();
  }

  private String name() {
    return type + "/" + shape;
  }

  /** The method comes first, and is compared like a literal segment. */
  private List<String> parts() {
    return List.of(shape.split("/", -1));
  }

  private boolean hasSameObjectAs(ChangingRoute other) {
    return type.equals(other.type)
        && parts().indexOf(PARAMETER) == other.parts().indexOf(PARAMETER);
  }

  /** Returns the most general request that matches both routes, if any request does. */
  private List<String> narrowedBy(ChangingRoute other) {
    List<String> mine = parts();
    List<String> theirs = other.parts();
    return IntStream.range(0, Math.min(mine.size(), theirs.size()))
        .mapToObj(i -> (mine.get(i).equals(PARAMETER) ? theirs : mine).get(i))
        .toList();
  }

  /** Like the {@link Router}, this prefers the matching route whose shape sorts first. */
  private boolean winsAmong(List<ChangingRoute> routes, List<String> request) {
    return matches(request)
        && routes.stream().noneMatch(it -> it.shape.compareTo(shape) < 0 && it.matches(request));
  }

  private boolean matches(List<String> request) {
    List<String> parts = parts();
    return parts.size() == request.size()
        && IntStream.range(0, parts.size())
            .allMatch(i ->
                parts.get(i).equals(PARAMETER)
                    ? !request.get(i).isEmpty()
                    : parts.get(i).equals(request.get(i)));
  }

  private String conflictFollowing(ChangingRoute was) {
    return ("Its route %s of the type %s takes requests that %s of the type %s took to another"
            + " object, so a repeat would run twice. Use a new path.")
        .formatted(shape, type, was.shape, was.type);
  }
}
