package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import java.lang.reflect.Executable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Jackson 3.3.0 forgets that a creator's parameter is {@code WRITE_ONLY} if the same annotation
 * renames it, and would send a password back.
 */
final class WriteOnlyParameters extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    Set<String> hidden = writeOnlyNamesOf(bean.getBeanClass());
    writers.removeIf(it -> hidden.contains(it.getName()) && !statesItsOwnAccess(it));
    return writers;
  }

  private static Set<String> writeOnlyNamesOf(Class<?> type) {
    return Stream.<Executable>concat(
            Stream.of(type.getDeclaredConstructors()), Stream.of(type.getDeclaredMethods()))
        .flatMap(it -> Stream.of(it.getParameters()))
        .flatMap(it -> Stream.of(it.getAnnotationsByType(JsonProperty.class)))
        .filter(it -> it.access() == Access.WRITE_ONLY)
        .map(JsonProperty::value)
        .collect(Collectors.toSet());
  }

  private static boolean statesItsOwnAccess(BeanPropertyWriter writer) {
    JsonProperty own = writer.getMember().getAnnotated().getAnnotation(JsonProperty.class);
    return own != null && own.access() != Access.AUTO;
  }
}
