package dev.holdfast.runtime.app;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Destination;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** All that an application has declared. Immutable, so any thread may use it. */
public final class Blueprint {
  private final Map<String, Function<Context, ?>> constructors;
  private final Map<String, Destination> destinations;
  private final Router router;

  private Blueprint(Declarations declared) {
    constructors = new TreeMap<>(declared.constructors);
    destinations = new TreeMap<>(declared.destinations);
    router = new Router(declared.bindings);
  }

  /**
   * Has an application declare itself.
   *
   * @throws IllegalArgumentException if what it declares makes no sense, saying why
   */
  public static Blueprint of(Application application, Map<String, String> settings) {
    var declared = new Declarations(application.getClass(), settings);
    application.define(declared);
    return new Blueprint(declared);
  }

  /** Returns the application's routes and assets. */
  public Router router() {
    return router;
  }

  /** Returns whether the application has a type of object called {@code name}. */
  public boolean hasType(String name) {
    return constructors.containsKey(name);
  }

  /** Returns the outside services that the application calls, by name. */
  public List<Destination> destinations() {
    return List.copyOf(destinations.values());
  }

  /** Runs the constructor of a type. */
  public Object construct(String type, Context context) {
    Function<Context, ?> constructor = constructors.get(type);
    if (constructor == null) {
      throw new IllegalArgumentException("the application has no type called " + type);
    }
    return constructor.apply(context);
  }
}
