package dev.holdfast.sandbox;

import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.ResponseCache;
import java.security.Provider;
import java.security.Security;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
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
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Place<Authenticator> AUTHENTICATOR =
      new Place<>(Authenticator.getDefault(), Authenticator::setDefault);
  private static final Place<ProxySelector> PROXIES =
      new Place<>(ProxySelector.getDefault(), ProxySelector::setDefault);
  private static final Place<CookieHandler> COOKIES =
      new Place<>(CookieHandler.getDefault(), CookieHandler::setDefault);
  private static final Place<ResponseCache> RESPONSES =
      new Place<>(ResponseCache.getDefault(), ResponseCache::setDefault);
  private static final Place<Thread.UncaughtExceptionHandler> UNCAUGHT =
      new Place<>(
          Thread.getDefaultUncaughtExceptionHandler(), Thread::setDefaultUncaughtExceptionHandler);

  private static final Place<TimeZone> ZONE =
      new Place<>(TimeZone.getDefault(), TimeZone::setDefault);
  private static final Place<Locale> LOCALE = new Place<>(Locale.getDefault(), Locale::setDefault);

  private ProcessWide() {}

  public static int addProvider(Provider provider) {
    return SharedProvider.insert(loadOf(STACK.getCallerClass()), provider, 0);
  }

  public static int insertProviderAt(Provider provider, int position) {
    return SharedProvider.insert(loadOf(STACK.getCallerClass()), provider, position);
  }

  public static void removeProvider(String name) {
    SharedProvider.remove(loadOf(STACK.getCallerClass()), name);
  }

  public static @Nullable Provider getProvider(String name) {
    return SharedProvider.seenBy(loadOf(STACK.getCallerClass()), Security.getProvider(name));
  }

  public static Provider[] getProviders() {
    ApplicationLoader load = loadOf(STACK.getCallerClass());
    return Stream.of(Security.getProviders())
        .map(it -> SharedProvider.seenBy(load, it))
        .filter(Objects::nonNull)
        .toArray(Provider[]::new);
  }

  public static ObjectInstance registerMBean(
      MBeanServer server, Object bean, @Nullable ObjectName name) throws JMException {
    return SharedBeans.register(loadOf(STACK.getCallerClass()), server, bean, name);
  }

  public static void unregisterMBean(MBeanServer server, ObjectName name) throws JMException {
    SharedBeans.unregister(loadOf(STACK.getCallerClass()), server, name);
  }

  public static boolean isRegistered(MBeanServer server, ObjectName name) {
    return SharedBeans.isRegistered(loadOf(STACK.getCallerClass()), server, name);
  }

  /** The hook goes with its load, and is not run then: it may clear away what all loads share. */
  public static void addShutdownHook(Runtime runtime, Thread hook) {
    runtime.addShutdownHook(hook);
    loadOf(STACK.getCallerClass()).holdings().add(hook, () -> drop(hook));
  }

  public static boolean removeShutdownHook(Runtime runtime, Thread hook) {
    loadOf(STACK.getCallerClass()).holdings().forget(hook);
    return runtime.removeShutdownHook(hook);
  }

  public static void addHandler(Logger logger, Handler handler) {
    logger.addHandler(handler);
    if (logger.getName() != null) {
      Holdings holdings = loadOf(STACK.getCallerClass()).holdings();
      holdings.add(Map.entry(logger, handler), () -> logger.removeHandler(handler));
    }
  }

  public static void removeHandler(Logger logger, @Nullable Handler handler) {
    logger.removeHandler(handler);
    if (handler != null) {
      loadOf(STACK.getCallerClass()).holdings().forget(Map.entry(logger, handler));
    }
  }

  public static void setDefault(@Nullable Authenticator value) {
    AUTHENTICATOR.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(@Nullable ProxySelector value) {
    PROXIES.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(@Nullable CookieHandler value) {
    COOKIES.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(@Nullable ResponseCache value) {
    RESPONSES.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(@Nullable TimeZone value) {
    ZONE.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(Locale value) {
    LOCALE.put(loadOf(STACK.getCallerClass()), value);
  }

  public static void setDefault(Locale.Category category, Locale value) {
    // The end of the load then puts every category back.
    Locale other = Locale.getDefault(otherThan(category));
    LOCALE.put(loadOf(STACK.getCallerClass()), Locale.getDefault());
    Locale.setDefault(otherThan(category), other);
    Locale.setDefault(category, value);
  }

  private static Locale.Category otherThan(Locale.Category category) {
    return category == Locale.Category.FORMAT ? Locale.Category.DISPLAY : Locale.Category.FORMAT;
  }

  public static void setDefaultUncaughtExceptionHandler(
      Thread.@Nullable UncaughtExceptionHandler value) {
    UNCAUGHT.put(loadOf(STACK.getCallerClass()), value);
  }

  /** Comes before {@link System#load}, which goes by its caller and so cannot be replaced. */
  public static String nativeFileFor(String file) {
    return loadOf(STACK.getCallerClass()).natives().of(file);
  }

  /** Comes after a call that has made a pool, or scheduled a task to repeat. */
  public static void afterStarting(Object poolOrTask) {
    loadOf(STACK.getCallerClass()).started().add(poolOrTask);
  }

  private static void drop(Thread hook) {
    try {
      var _ = Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is ending, and runs it.
    }
  }

  private static ApplicationLoader loadOf(Class<?> caller) {
    return (ApplicationLoader) caller.getClassLoader();
  }
}
