package dev.holdfast.sandbox;

import java.security.Provider;
import java.security.Security;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands in the JDK's list for the security providers that loads have added under one name. Each
 * thread gets that of its own load, since one load's keys are of no use to another's ciphers.
 */
// A provider is a map, but is known by its identity. This one has no entries to guard.
@SuppressWarnings({"serial", "ReferenceEquality", "UnsynchronizedOverridesSynchronized"})
final class SharedProvider extends Provider {
  private final transient Place<Provider> providers = new Place<>(null, _ -> {});

  private SharedProvider(Provider first) {
    super(first.getName(), first.getVersionStr(), first.getInfo());
    // The JDK looks for a default generator only among the names that were put here.
    first.getServices().stream()
        .filter(it -> it.getType().equals("SecureRandom"))
        .forEach(it -> put("SecureRandom." + it.getAlgorithm(), it.getClassName()));
  }

  /** As {@link Security#insertProviderAt}, for one load. */
  static synchronized int insert(ApplicationLoader load, Provider provider, int position) {
    String name = provider.getName();
    if (Security.getProvider(name) == null) {
      Security.insertProviderAt(new SharedProvider(provider), position);
    }
    if (!(Security.getProvider(name) instanceof SharedProvider shared) || shared.of(load) != null) {
      return -1;
    }
    shared.providers.put(load, provider);
    load.holdings().add(shared.providers, () -> remove(load, name, shared));
    Provider[] all = Security.getProviders();
    for (int i = 0; i < all.length; i++) {
      if (all[i] == shared) {
        return i + 1;
      }
    }
    return -1;
  }

  /** As {@link Security#removeProvider}, for one load. */
  static synchronized void remove(ApplicationLoader load, String name) {
    if (Security.getProvider(name) instanceof SharedProvider shared) {
      remove(load, name, shared);
    } else {
      Security.removeProvider(name);
    }
  }

  private static synchronized void remove(
      ApplicationLoader load, String name, SharedProvider from) {
    from.providers.remove(load);
    if (from.providers.isEmpty() && Security.getProvider(name) == from) {
      Security.removeProvider(name);
    }
  }

  /** Returns what a load is to see in the place of a provider from the JDK's list. */
  static @Nullable Provider seenBy(ApplicationLoader load, @Nullable Provider listed) {
    return listed instanceof SharedProvider shared ? shared.of(load) : listed;
  }

  @Override
  public @Nullable Service getService(String type, String algorithm) {
    Provider own = own();
    return own == null ? null : own.getService(type, algorithm);
  }

  @Override
  public Set<Service> getServices() {
    Provider own = own();
    return own == null ? Set.of() : own.getServices();
  }

  @Override
  public @Nullable String getProperty(String key) {
    Provider own = own();
    return own == null ? null : own.getProperty(key);
  }

  @Override
  public Enumeration<Object> keys() {
    Provider own = own();
    return own == null ? Collections.emptyEnumeration() : own.keys();
  }

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    Provider own = own();
    return own == null ? Set.of() : own.entrySet();
  }

  private @Nullable Provider of(ApplicationLoader load) {
    return providers.of(load);
  }

  private @Nullable Provider own() {
    return Thread.currentThread().getContextClassLoader() instanceof ApplicationLoader load
            && !load.holdings().isReleased()
        ? of(load)
        : providers.oldest();
  }
}
