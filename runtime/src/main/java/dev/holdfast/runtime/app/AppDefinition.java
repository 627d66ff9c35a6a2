package dev.holdfast.runtime.app;

import dev.holdfast.api.Application;
import dev.holdfast.api.Authenticator;
import dev.holdfast.api.Context;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Rehearsal;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.guard.ContextLoader;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All that an application has declared. Immutable, so any thread may use it. */
public final class AppDefinition {
  private final Map<String, Function<Context, ?>> constructors;
  private final Set<String> types;
  private final Map<String, Destination> destinations;
  private final Set<String> retired;
  private final Set<String> settingsRead;
  private final List<StateMove> moves;
  private final Predicate<String> checkedState;
  private final Router router;
  private final @Nullable Rehearsal rehearsal;
  private final @Nullable CallerCheck callerCheck;
  private final ClassLoader classLoader;
  private final long build;

  /** Gives the load that serves now, if another jar or other settings may replace this one. */
  private final @Nullable Supplier<AppDefinition> serving;

  /** It is null where there is only ever one load of the application. */
  private final @Nullable Loads loads;

  private AppDefinition(Declarations declared, ClassLoader classLoader, long build) {
    constructors = new TreeMap<>(declared.constructors);
    types = new TreeSet<>(constructors.keySet());
    destinations = new TreeMap<>(declared.destinations);
    retired = Set.copyOf(declared.retired);
    settingsRead = declared.complete();
    moves = List.copyOf(declared.moves);
    checkedState = _ -> true;
    router = new Router(declared.bindings);
    rehearsal = declared.rehearsal;
    callerCheck = declared.authenticator == null ? null : new CallerCheck(declared.authenticator);
    this.classLoader = classLoader;
    this.build = build;
    serving = null;
    loads = null;
  }

  private AppDefinition(
      AppDefinition original,
      Map<String, Destination> destinations,
      @Nullable CallerCheck callerCheck,
      Predicate<String> checkedState,
      @Nullable Loads loads,
      @Nullable Supplier<AppDefinition> serving) {
    this.loads = loads;
    // One that follows reloads must not keep the first load, and all that its static fields hold.
    boolean follows = loads != null;
    types = original.types;
    constructors = follows ? Map.of() : original.constructors;
    this.destinations = destinations;
    retired = original.retired;
    settingsRead = original.settingsRead;
    moves = original.moves;
    router = follows ? original.router.withoutCode() : original.router;
    rehearsal = follows ? null : original.rehearsal;
    this.callerCheck = callerCheck;
    this.checkedState = checkedState;
    classLoader = follows ? Application.class.getClassLoader() : original.classLoader;
    build = original.build;
    this.serving = serving;
  }

  /**
   * Has an application declare itself.
   *
   * @throws IllegalArgumentException if what it declares makes no sense, saying why
   */
  public static AppDefinition of(Application application, Map<String, String> settings) {
    return of(application, settings, application.getClass().getName());
  }

  /** The same, for an application whose {@code code} is named so that two builds differ. */
  public static AppDefinition of(
      Application application, Map<String, String> settings, String code) {
    try (var _ = ContextLoader.enter(application.getClass().getClassLoader())) {
      var declared = new Declarations(application.getClass(), settings);
      application.define(declared);
      return new AppDefinition(
          declared, application.getClass().getClassLoader(), fingerprint(code, settings));
    }
  }

  private static long fingerprint(String code, Map<String, String> settings) {
    var all = new Encoder().text(code);
    new TreeMap<>(settings).forEach((name, value) -> all.text(name).text(value));
    return UUID.nameUUIDFromBytes(all.toBytes()).getMostSignificantBits() >>> 1;
  }

  /**
   * Returns the same application for a rehearsal: each outside service is replaced by another of
   * its name, and its authenticator, if it has one, by {@code authenticator}.
   */
  public AppDefinition forRehearsal(
      UnaryOperator<Destination> replacement, Authenticator authenticator) {
    var replaced = new TreeMap<>(destinations);
    replaced.replaceAll((_, destination) -> replacement.apply(destination));
    return new AppDefinition(
        this,
        replaced,
        callerCheck == null ? null : new CallerCheck(authenticator),
        checkedState,
        loads,
        serving);
  }

  /**
   * Returns the same application, for a cluster whose check at start has seen the cells and maps
   * that pass a test. Any thread may apply it, and its answers change as other jars start.
   */
  public AppDefinition withCheckedState(Predicate<String> isChecked) {
    return new AppDefinition(this, destinations, callerCheck, isChecked, loads, serving);
  }

  /**
   * Returns the same application, for a node that may load it afresh. If the application has an
   * authenticator, {@code authenticator} takes its place.
   */
  public AppDefinition withReloads(Loads loads, Authenticator authenticator) {
    CallerCheck keeper = callerCheck == null ? null : new CallerCheck(authenticator);
    return new AppDefinition(this, destinations, keeper, checkedState, loads, serving);
  }

  /**
   * Returns the same application, for a node whose jar or settings may change while it runs. Its
   * routes, its build and the names that it has retired or moved are those of {@code serving}.
   */
  public AppDefinition following(Supplier<AppDefinition> serving) {
    return new AppDefinition(this, destinations, callerCheck, checkedState, loads, serving);
  }

  private AppDefinition serving() {
    return serving == null ? this : serving.get();
  }

  /**
   * Returns the newest load of the application. What its code computes may be used only if it is
   * still the newest afterwards, because an older load's shared state may be half changed.
   */
  public AppDefinition newest() {
    return loads == null ? this : loads.newest();
  }

  /** Runs work that reloads keep overtaking, as {@link Loads#aside} does. */
  public <R> R aside(Supplier<R> work) {
    return loads == null ? work.get() : loads.aside(work);
  }

  /** Returns the application's sample traffic, if it has any. */
  public Optional<Rehearsal> rehearsal() {
    return Optional.ofNullable(newest().rehearsal);
  }

  /** Returns who checks the callers, unless the application is open to anybody. */
  public Optional<CallerCheck> callerCheck() {
    return Optional.ofNullable(callerCheck);
  }

  /** Returns a fingerprint of the code and the settings. It is never negative. */
  public long build() {
    return serving().build;
  }

  /** Returns the loader of the application's classes. */
  public ClassLoader classLoader() {
    return newest().classLoader;
  }

  /**
   * Returns the application's routes and assets. A deploy replaces them, so ask for each request.
   * Only {@link #newest} is sure to have their code.
   */
  public Router router() {
    return serving().router;
  }

  /** Returns whether the application has a type of object called {@code name}. */
  public boolean hasType(String name) {
    return types.contains(name);
  }

  /** Returns the names of the application's types of object, in order. */
  public List<String> types() {
    return List.copyOf(types);
  }

  /** Returns the names that the application says it has given up. */
  public Set<String> retired() {
    return serving().retired;
  }

  /** Returns whether it asked for this setting as it declared itself. */
  public boolean hasRead(String setting) {
    return serving().settingsRead.contains(setting);
  }

  /** Returns the state that the application says has moved, in the order in which it said so. */
  public List<StateMove> moves() {
    return serving().moves;
  }

  /** Returns what is known of the names that a type once declared, to the code of {@code load}. */
  public FormerNames formerNamesOf(String type, AppDefinition load) {
    return new FormerNamesOfType(load, checkedState, type);
  }

  /** Returns the outside services that the application calls, by name. */
  public List<Destination> destinations() {
    return List.copyOf(destinations.values());
  }

  /**
   * Returns a destination's URL in the newest load, if that is at the same server, or else its own.
   */
  public URI newestUrlOf(Destination first) {
    URI url = newest().destinations.getOrDefault(first.name(), first).url();
    return url.getScheme().equals(first.url().getScheme())
            && url.getRawAuthority().equals(first.url().getRawAuthority())
        ? url
        : first.url();
  }

  /** Runs the constructor of a type. */
  public Object construct(String type, Context context) {
    Function<Context, ?> constructor = newest().constructors.get(type);
    if (constructor == null) {
      throw new IllegalArgumentException("the application has no type called " + type);
    }
    return constructor.apply(context);
  }
}
