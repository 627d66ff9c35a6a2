package dev.holdfast.runtime.json;

import dev.holdfast.api.StoredAs;
import java.lang.reflect.RecordComponent;

/** What components and enum constants are called in JSON. */
public enum Naming {
  /** A component has its Java name, and a constant is what its {@code toString} returns. */
  JAVA,
  /** Both have the names under which they are stored, which no refactoring changes. */
  STORED;

  String of(RecordComponent component) {
    StoredAs stored = this == STORED ? component.getAnnotation(StoredAs.class) : null;
    return stored == null ? component.getName() : stored.value();
  }

  String of(Enum<?> constant) {
    return this == STORED ? constant.name() : constant.toString();
  }
}
