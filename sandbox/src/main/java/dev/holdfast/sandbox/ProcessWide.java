package dev.holdfast.sandbox;

import java.lang.StackWalker.Option;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.ResponseCache;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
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

  /** Asking for these has the JDK read its trust store, so only a load that sets one does. */
  private static final class Tls {
    static final Place<SSLContext> CONTEXT = new Place<>(ownContext(), SSLContext::setDefault);
    static final Place<HostnameVerifier> NAMES =
        new Place<>(
            HttpsURLConnection.getDefaultHostnameVerifier(),
            HttpsURLConnection::setDefaultHostnameVerifier);
    static final Place<SSLSocketFactory> SOCKETS =
        new Place<>(
            ownContext().getSocketFactory(), HttpsURLConnection::setDefaultSSLSocketFactory);

    private static SSLContext ownContext() {
      try {
        return SSLContext.getDefault();
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
  }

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

  public static void setDefault(@Nullable Authenticator value) {
    AUTHENTICATOR.put(callersLoad(), value);
  }

  public static void setDefault(@Nullable ProxySelector value) {
    PROXIES.put(callersLoad(), value);
  }

  public static void setDefault(@Nullable CookieHandler value) {
    COOKIES.put(callersLoad(), value);
  }

  public static void setDefault(@Nullable ResponseCache value) {
    RESPONSES.put(callersLoad(), value);
  }

  public static void setDefault(@Nullable TimeZone value) {
    ZONE.put(callersLoad(), value);
  }

  public static void setDefault(Locale value) {
    LOCALE.put(callersLoad(), value);
  }

  public static void setDefault(Locale.Category category, Locale value) {
    // The end of the load then puts every category back.
    Locale other = Locale.getDefault(otherThan(category));
    LOCALE.put(callersLoad(), Locale.getDefault());
    Locale.setDefault(otherThan(category), other);
    Locale.setDefault(category, value);
  }

  private static Locale.Category otherThan(Locale.Category category) {
    return category == Locale.Category.FORMAT ? Locale.Category.DISPLAY : Locale.Category.FORMAT;
  }

  public static void setDefaultUncaughtExceptionHandler(
      Thread.@Nullable UncaughtExceptionHandler value) {
    UNCAUGHT.put(callersLoad(), value);
  }

  public static void setDefault(SSLContext value) {
    Tls.CONTEXT.put(callersLoad(), value);
  }

  public static void setDefaultSSLSocketFactory(SSLSocketFactory value) {
    Tls.SOCKETS.put(callersLoad(), value);
  }

  public static void setDefaultHostnameVerifier(HostnameVerifier value) {
    Tls.NAMES.put(callersLoad(), value);
  }

  public static @Nullable String setProperty(String key, String value) {
    return SharedProperties.put(callersLoad(), key, Objects.requireNonNull(value));
  }

  public static @Nullable String clearProperty(String key) {
    return SharedProperties.put(callersLoad(), key, null);
  }

  public static @Nullable String getProperty(String key) {
    return SharedProperties.get(ProcessWide::callersLoad, key);
  }

  public static @Nullable String getProperty(String key, @Nullable String otherwise) {
    String value = getProperty(key);
    return value != null ? value : otherwise;
  }

  /** Takes each method that is about to be invoked by reflection, and returns the one to invoke. */
  public static Method standInFor(Method method) throws NoSuchMethodException {
    Class<?> owner = method.getDeclaringClass();
    return Modifier.isStatic(method.getModifiers())
            && owner.getClassLoader() == null
            && Rewriter.registers(owner.getName(), method.getName(), method.getParameterCount())
        ? ProcessWide.class.getMethod(method.getName(), method.getParameterTypes())
        : method;
  }

  /** Comes before {@link System#load}, which goes by its caller and so cannot be replaced. */
  public static String nativeFileFor(String file) {
    return callersLoad().natives().of(file);
  }

  /** Comes after a call that has made a pool, or scheduled a task to repeat. */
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

  /** The caller may be the JDK's reflection, or a method reference, whose frame is hidden. */
  private static ApplicationLoader callersLoad() {
    return STACK.walk(frames ->
        frames
            .map(it -> it.getDeclaringClass().getClassLoader())
            .filter(ApplicationLoader.class::isInstance)
            .map(ApplicationLoader.class::cast)
            .findFirst()
            .orElseThrow());
  }
}
