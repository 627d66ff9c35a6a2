package dev.holdfast.sandbox;

import static dev.holdfast.sandbox.ProcessWide.callersLoad;
import static java.util.Objects.requireNonNull;

import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.ResponseCache;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Locale.Category;
import java.util.TimeZone;
import java.util.function.Function;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * As {@link ProcessWide}, for the JDK's defaults. A load reads what it would if it were the only
 * one. Otherwise one that sets a default only if it differs would rely on the last load's, and lose
 * it when that ends.
 */
public final class Defaults {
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
  private static final Place<Locales> LOCALES =
      new Place<>(Locales.shown(), it -> requireNonNull(it).show());

  static {
    JdkDefaults.answer(ProxySelector.class, PROXIES, it -> it);
    JdkDefaults.answer(TimeZone.class, ZONE, it -> it);
    JdkDefaults.answer(Locale.class, LOCALES, it -> requireNonNull(it).general);
    JdkDefaults.answer(Category.DISPLAY, LOCALES, it -> requireNonNull(it).display);
    JdkDefaults.answer(Category.FORMAT, LOCALES, it -> requireNonNull(it).format);
  }

  /** Asking for these has the JDK read its trust store, so only a load that sets one does. */
  private static final class Tls {
    static final Place<SSLContext> CONTEXT = new Place<>(context(), SSLContext::setDefault);
    static final Place<HostnameVerifier> NAMES =
        new Place<>(
            HttpsURLConnection.getDefaultHostnameVerifier(),
            HttpsURLConnection::setDefaultHostnameVerifier);
    static final Place<SSLSocketFactory> SOCKETS =
        new Place<>(context().getSocketFactory(), HttpsURLConnection::setDefaultSSLSocketFactory);

    static {
      JdkDefaults.answer(SSLContext.class, CONTEXT, it -> it);
    }

    static SSLContext context() {
      try {
        return SSLContext.getDefault();
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static volatile boolean isTlsSet;

  private record Locales(Locale general, Locale display, Locale format) {
    static Locales shown() {
      return new Locales(
          Locale.getDefault(),
          Locale.getDefault(Category.DISPLAY),
          Locale.getDefault(Category.FORMAT));
    }

    /** Setting the general one sets the others too, which other threads would see. */
    void show() {
      if (!general.equals(Locale.getDefault())) {
        Locale.setDefault(general);
      }
      Locale.setDefault(Category.DISPLAY, display);
      Locale.setDefault(Category.FORMAT, format);
    }
  }

  private Defaults() {}

  public static void set(@Nullable Authenticator value) {
    AUTHENTICATOR.put(callersLoad(), value);
  }

  public static @Nullable Authenticator authenticator() {
    return AUTHENTICATOR.seenByCaller(Authenticator::getDefault);
  }

  public static void set(@Nullable ProxySelector value) {
    PROXIES.put(callersLoad(), value);
  }

  public static @Nullable ProxySelector proxySelector() {
    return PROXIES.seenByCaller(ProxySelector::getDefault);
  }

  public static void set(@Nullable CookieHandler value) {
    COOKIES.put(callersLoad(), value);
  }

  public static @Nullable CookieHandler cookieHandler() {
    return COOKIES.seenByCaller(CookieHandler::getDefault);
  }

  public static void set(@Nullable ResponseCache value) {
    RESPONSES.put(callersLoad(), value);
  }

  public static @Nullable ResponseCache responseCache() {
    return RESPONSES.seenByCaller(ResponseCache::getDefault);
  }

  public static void setUncaught(Thread.@Nullable UncaughtExceptionHandler value) {
    UNCAUGHT.put(callersLoad(), value);
  }

  public static Thread.@Nullable UncaughtExceptionHandler uncaughtExceptionHandler() {
    return UNCAUGHT.seenByCaller(Thread::getDefaultUncaughtExceptionHandler);
  }

  public static void set(SSLContext value) {
    isTlsSet = true;
    Tls.CONTEXT.put(callersLoad(), value);
  }

  public static @Nullable SSLContext sslContext() throws NoSuchAlgorithmException {
    return isTlsSet ? Tls.CONTEXT.seenByCaller(Tls::context) : SSLContext.getDefault();
  }

  public static void set(SSLSocketFactory value) {
    isTlsSet = true;
    Tls.SOCKETS.put(callersLoad(), value);
  }

  public static @Nullable SSLSocketFactory sslSockets() {
    return isTlsSet
        ? Tls.SOCKETS.seenByCaller(HttpsURLConnection::getDefaultSSLSocketFactory)
        : HttpsURLConnection.getDefaultSSLSocketFactory();
  }

  public static void set(HostnameVerifier value) {
    isTlsSet = true;
    Tls.NAMES.put(callersLoad(), value);
  }

  public static @Nullable HostnameVerifier hostnameVerifier() {
    return isTlsSet
        ? Tls.NAMES.seenByCaller(HttpsURLConnection::getDefaultHostnameVerifier)
        : HttpsURLConnection.getDefaultHostnameVerifier();
  }

  /** A null has the JDK choose again, by a property that the load may have set. */
  public static void set(@Nullable TimeZone value) {
    ZONE.put(
        callersLoad(),
        value == null ? ZONE.askJdk(Defaults::chosenZone) : (TimeZone) value.clone());
  }

  public static TimeZone timeZone() {
    return (TimeZone) requireNonNull(ZONE.seenByCaller(TimeZone::getDefault)).clone();
  }

  public static ZoneId zoneId() {
    return ZONE.isEmpty() ? ZoneId.systemDefault() : timeZone().toZoneId();
  }

  public static void set(Locale value) {
    LOCALES.put(callersLoad(), new Locales(requireNonNull(value), value, value));
  }

  public static void set(Category category, Locale value) {
    Locales own = locales();
    LOCALES.put(
        callersLoad(),
        switch (category) {
          case DISPLAY -> new Locales(own.general, requireNonNull(value), own.format);
          case FORMAT -> new Locales(own.general, own.display, requireNonNull(value));
        });
  }

  public static Locale locale() {
    return locales().general;
  }

  public static Locale locale(Category category) {
    return switch (category) {
      case DISPLAY -> locales().display;
      case FORMAT -> locales().format;
    };
  }

  public static boolean booleanProperty(@Nullable String key) {
    return requireNonNull(parsed(key, Boolean::valueOf, false));
  }

  public static @Nullable Integer integerProperty(@Nullable String key) {
    return parsed(key, Integer::decode, null);
  }

  public static @Nullable Integer integerProperty(@Nullable String key, int otherwise) {
    return parsed(key, Integer::decode, otherwise);
  }

  public static @Nullable Integer integerProperty(
      @Nullable String key, @Nullable Integer otherwise) {
    return parsed(key, Integer::decode, otherwise);
  }

  public static @Nullable Long longProperty(@Nullable String key) {
    return parsed(key, Long::decode, null);
  }

  public static @Nullable Long longProperty(@Nullable String key, long otherwise) {
    return parsed(key, Long::decode, otherwise);
  }

  public static @Nullable Long longProperty(@Nullable String key, @Nullable Long otherwise) {
    return parsed(key, Long::decode, otherwise);
  }

  private static TimeZone chosenZone() {
    TimeZone.setDefault(null);
    return TimeZone.getDefault();
  }

  private static Locales locales() {
    return requireNonNull(LOCALES.seenByCaller(Locales::shown));
  }

  private static <T> @Nullable T parsed(
      @Nullable String key, Function<String, T> parser, @Nullable T otherwise) {
    String text = key == null || key.isEmpty() ? null : ProcessWide.getProperty(key);
    try {
      return text == null ? otherwise : parser.apply(text);
    } catch (NumberFormatException _) {
      return otherwise;
    }
  }
}
