package dev.holdfast.sandbox;

import java.lang.StackWalker.Option;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.security.Provider;
import java.security.Security;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * What an application's rewritten classes call in place of the JDK's methods that register
 * something for the whole process. Each load sees its own, which ends with it. So none is kept in
 * memory by the JDK, or gets in the way of the next. Each method has the name of the one that it
 * replaces, and takes any receiver first.
 */
public final class ProcessWide {
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  private static volatile boolean isAnyTableGiven;

  private ProcessWide() {}

  public static int addProvider(Provider provider) {
    return SharedProvider.insert(callersLoad(), provider, 0);
  }

  public static int insertProviderAt(Provider provider, int position) {
    return SharedProvider.insert(callersLoad(), provider, position);
  }

  public static void removeProvider(String name) {
    SharedProvider.remove(callersLoad(), name);
  }

  public static @Nullable Provider getProvider(String name) {
    return SharedProvider.seenBy(callersLoad(), Security.getProvider(name));
  }

  public static Provider[] getProviders() {
    ApplicationLoader load = callersLoad();
    return Stream.of(Security.getProviders())
        .map(it -> SharedProvider.seenBy(load, it))
        .filter(Objects::nonNull)
        .toArray(Provider[]::new);
  }

  public static ObjectInstance registerMBean(
      MBeanServer server, Object bean, @Nullable ObjectName name) throws JMException {
    return SharedBeans.register(callersLoad(), server, bean, name);
  }

  public static void unregisterMBean(MBeanServer server, ObjectName name) throws JMException {
    SharedBeans.unregister(callersLoad(), server, name);
  }

  public static boolean isRegistered(MBeanServer server, ObjectName name) {
    return SharedBeans.isRegistered(callersLoad(), server, name);
  }

  /** The hook goes with its load, and is not run then: it may clear away what all loads share. */
  public static void addShutdownHook(Runtime runtime, Thread hook) {
    runtime.addShutdownHook(hook);
    callersLoad().holdings().add(hook, () -> drop(hook));
  }

  public static boolean removeShutdownHook(Runtime runtime, Thread hook) {
    callersLoad().holdings().forget(hook);
    return runtime.removeShutdownHook(hook);
  }

  public static void addHandler(Logger logger, Handler handler) {
    logger.addHandler(handler);
    if (logger.getName() != null) {
      Holdings holdings = callersLoad().holdings();
      holdings.add(Map.entry(logger, handler), () -> logger.removeHandler(handler));
    }
  }

  public static void removeHandler(Logger logger, @Nullable Handler handler) {
    logger.removeHandler(handler);
    if (handler != null) {
      callersLoad().holdings().forget(Map.entry(logger, handler));
    }
  }

  public static @Nullable String setProperty(String key, String value) {
    return putProperty(key, Objects.requireNonNull(value));
  }

  public static @Nullable String clearProperty(String key) {
    return putProperty(key, null);
  }

  public static Properties getProperties() {
    OwnProperties own = callersLoad().properties();
    Properties given = own.given();
    if (given != null) {
      own.follow(given);
      return given;
    }
    own.refresh();
    return own;
  }

  /** The JDK sees a later change to that table only once the load has read it. */
  public static void setProperties(@Nullable Properties table) {
    ApplicationLoader load = callersLoad();
    isAnyTableGiven = true;
    load.properties().follow(table);
    if (table == null) {
      SharedProperties.forget(load);
      load.properties().refresh();
    }
  }

  private static @Nullable String putProperty(String key, @Nullable String value) {
    ApplicationLoader load = callersLoad();
    String before = getProperty(key);
    var _ = SharedProperties.put(load, key, value);
    load.properties().refresh(key);
    Properties given = load.properties().given();
    if (given != null) {
      given.compute(key, (_, _) -> value);
    }
    return before;
  }

  public static @Nullable String getProperty(String key) {
    return isAnyTableGiven && callersLoad().properties().given() != null
        ? getProperties().getProperty(key)
        : SharedProperties.get(ProcessWide::callersLoad, key);
  }

  public static @Nullable String getProperty(String key, @Nullable String otherwise) {
    String value = getProperty(key);
    return value != null ? value : otherwise;
  }

  /** Takes each method that is about to be invoked by reflection, and returns the one to invoke. */
  public static Method standInFor(Method method) throws NoSuchMethodException {
    Class<?> owner = method.getDeclaringClass();
    Rewriter.StandIn standIn =
        Modifier.isStatic(method.getModifiers()) && owner.getClassLoader() == null
            ? Rewriter.standInFor(owner.getName(), method.getName(), method.getParameterCount())
            : null;
    return standIn == null
        ? method
        : standIn.owner().getMethod(standIn.name(), method.getParameterTypes());
  }

  /** Comes before {@link System#load}, which goes by its caller and so cannot be replaced. */
  public static String nativeFileFor(String file) {
    return callersLoad().natives().of(file);
  }

  /** Comes after a call that has made a pool or a timer, or scheduled a task to repeat. */
  public static void afterStarting(Object poolOrTask) {
    callersLoad().started().add(poolOrTask);
  }

  private static void drop(Thread hook) {
    try {
      var _ = Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is ending, and runs it.
    }
  }

  static ApplicationLoader callersLoad() {
    return callersLoadIfAny().orElseThrow();
  }

  /** The caller may be the JDK's reflection, or a method reference, whose frame is hidden. */
  static Optional<ApplicationLoader> callersLoadIfAny() {
    return STACK.walk(frames ->
        frames
            .map(it -> it.getDeclaringClass().getClassLoader())
            .filter(ApplicationLoader.class::isInstance)
            .map(ApplicationLoader.class::cast)
            .findFirst());
  }
}
