package dev.holdfast.json;

import dev.holdfast.api.StoredAs;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategy;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.util.ClassUtil;

/**
 * Names a record's components in a call's JSON as if none had ever been renamed, so that a service
 * notices nothing of a rename. A {@link StoredAs} takes the place of the Java name: the author's
 * own naming strategy still applies to it, and a {@code JsonProperty} still overrides it.
 */
final class StoredNames extends PropertyNamingStrategy {
  private static final long serialVersionUID = 1;

  private final transient Map<String, String> byJavaName;
  private final PropertyNamingStrategy authors;

  private StoredNames(Map<String, String> byJavaName, PropertyNamingStrategy authors) {
    this.byJavaName = byJavaName;
    this.authors = authors;
  }

  /** {@code declared} is the author's strategy, or its class, as Jackson has found it. */
  static @Nullable Object of(Class<?> type, @Nullable Object declared) {
    if (!type.isRecord()) {
      return declared;
    }
    var byJavaName = new HashMap<String, String>();
    for (RecordComponent component : type.getRecordComponents()) {
      StoredAs stored = component.getAnnotation(StoredAs.class);
      if (stored != null) {
        byJavaName.put(component.getName(), stored.value());
      }
    }
    Object authors =
        declared instanceof Class<?> named ? ClassUtil.createInstance(named, true) : declared;
    return new StoredNames(
        byJavaName,
        authors == null ? new PropertyNamingStrategy() : (PropertyNamingStrategy) authors);
  }

  @Override
  public String nameForField(MapperConfig<?> config, AnnotatedField field, String name) {
    return authors.nameForField(config, field, stored(name));
  }

  @Override
  public String nameForGetterMethod(MapperConfig<?> config, AnnotatedMethod getter, String name) {
    return authors.nameForGetterMethod(config, getter, stored(name));
  }

  @Override
  public String nameForConstructorParameter(
      MapperConfig<?> config, AnnotatedParameter parameter, String name) {
    return authors.nameForConstructorParameter(config, parameter, stored(name));
  }

  private String stored(String javaName) {
    return byJavaName.getOrDefault(javaName, javaName);
  }
}
