package dev.holdfast.sandbox;

import java.util.HashMap;
import java.util.Map;
import javax.management.InstanceAlreadyExistsException;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** Lets each load register an MBean under the same name. JMX shows the latest load's. */
final class SharedBeans {
  private static final Map<Name, Place<Object>> PLACES = new HashMap<>();

  private record Name(MBeanServer server, ObjectName name) {
    void show(@Nullable Object bean) {
      try {
        if (server.isRegistered(name)) {
          server.unregisterMBean(name);
        }
        if (bean != null) {
          server.registerMBean(bean, name);
        }
      } catch (JMException e) {
        throw new Refused(e);
      }
    }
  }

  private static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final JMException why;

    Refused(JMException why) {
      super(why);
      this.why = why;
    }
  }

  private SharedBeans() {}

  static synchronized ObjectInstance register(
      ApplicationLoader load, MBeanServer server, Object bean, @Nullable ObjectName name)
      throws JMException {
    if (name == null) {
      return server.registerMBean(bean, null); // It names itself.
    }
    if (isRegistered(load, server, name)) {
      throw new InstanceAlreadyExistsException(name.toString());
    }
    PLACES.values().removeIf(Place::isEmpty);
    try {
      PLACES
          .computeIfAbsent(new Name(server, name), it -> new Place<>(null, it::show))
          .put(load, bean);
    } catch (Refused refusal) {
      throw refusal.why;
    }
    return server.getObjectInstance(name);
  }

  static synchronized void unregister(ApplicationLoader load, MBeanServer server, ObjectName name)
      throws JMException {
    Place<Object> place = PLACES.get(new Name(server, name));
    if (place == null || place.isEmpty()) {
      server.unregisterMBean(name);
    } else {
      place.remove(load);
    }
  }

  static synchronized boolean isRegistered(
      ApplicationLoader load, MBeanServer server, ObjectName name) {
    Place<Object> place = PLACES.get(new Name(server, name));
    return (place == null || place.isEmpty()) ? server.isRegistered(name) : place.of(load) != null;
  }
}
