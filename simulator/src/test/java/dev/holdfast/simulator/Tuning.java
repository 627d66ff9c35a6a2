package dev.holdfast.simulator;

import dev.holdfast.replication.Settings;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;

/** Lets a story change the one setting that it is about, and keep what is shipped for the rest. */
final class Tuning {
  private Tuning() {}

  @SuppressWarnings("unchecked") // A record's constructor makes that same record.
  static <R extends Record> R with(R settings, String name, Object value) {
    RecordComponent[] components = settings.getClass().getRecordComponents();
    if (Stream.of(components).noneMatch(component -> component.getName().equals(name))) {
      throw new IllegalArgumentException("there is no setting called " + name);
    }
    try {
      Object[] values = new Object[components.length];
      for (int i = 0; i < values.length; i++) {
        boolean changed = components[i].getName().equals(name);
        values[i] = changed ? value : components[i].getAccessor().invoke(settings);
      }
      Class<?>[] types =
          Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return (R) settings.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Sets what a node may hold of unapplied entries, and what it may retain of applied ones. */
  static Settings withBounds(Settings settings, long unappliedBytes, long retainedBytes) {
    return with(settings.withMemory(unappliedBytes), "retainedBytesMax", retainedBytes);
  }
}
