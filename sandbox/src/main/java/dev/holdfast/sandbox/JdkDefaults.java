package dev.holdfast.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has the JDK's own code find the defaults of the load that it works for. It builds them into a
 * formatter, a clock or an HTTP client, which a new jar makes while its forerunner serves, and then
 * keeps. {@link JdkCheckpoints} has these getters pass their results through {@link #resultOf}.
 */
final class JdkDefaults {
  /** The classes, with the method by which the JDK reads the default of each. */
  static final Map<String, String> GETTERS =
      Map.of(
          "java.util.Locale", "getDefault",
          "java.util.TimeZone", "getDefaultRef",
          "java.net.ProxySelector", "getDefault",
          "javax.net.ssl.SSLContext", "getDefault");

  private static final Map<Object, Source<?>> SOURCES = new ConcurrentHashMap<>();

  private record Source<V>(Place<V> place, Function<@Nullable V, @Nullable Object> part) {
    @Nullable Object resultOr(@Nullable Object shown) {
      // Whoever changes what the JDK shows must see just that.
      ApplicationLoader load = place.isEmpty() || Thread.holdsLock(place) ? null : presentLoad();
      return load == null ? shown : part.apply(place.seenBy(load));
    }
  }

  private JdkDefaults() {}

  /** {@code getter} is the getter's argument, or its class if it takes none. */
  static <V> void answer(
      Object getter, Place<V> place, Function<@Nullable V, @Nullable Object> part) {
    SOURCES.put(getter, new Source<>(place, part));
  }

  /** Writes the code that puts what {@link #answer} knows a getter by on the stack. */
  static void identify(ClassDesc owner, MethodModel getter, CodeBuilder out) {
    if (getter.methodTypeSymbol().parameterCount() == 0) {
      out.loadConstant(owner);
    } else {
      out.aload(0);
    }
  }

  static @Nullable Object resultOf(@Nullable Object shown, Object getter) {
    Source<?> source = SOURCES.get(getter);
    return source == null ? shown : source.resultOr(shown);
  }

  /** Turns and a load's own threads have it at hand. A pool of the JDK's needs its stack walked. */
  private static @Nullable ApplicationLoader presentLoad() {
    ApplicationLoader load =
        Thread.currentThread().getContextClassLoader() instanceof ApplicationLoader own
                && !own.holdings().isReleased()
            ? own
            : ProcessWide.callersLoadIfAny().orElse(null);
    return load == null || load.holdings().isReleased() ? null : load;
  }
}
