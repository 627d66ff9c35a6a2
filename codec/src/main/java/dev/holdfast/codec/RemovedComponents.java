package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Earlier releases let a jar remove a component without {@code @Retired}. This has such a jar's
 * records behave as if they said it, so that the jar can still use the values that hold the
 * component. Like the annotation, that holds for the whole JVM. Any thread may use this.
 */
public final class RemovedComponents {
  /** By the name of the class, which is the same if the application is loaded afresh. */
  private static final Map<String, List<String>> RETIRED = new ConcurrentHashMap<>();

  private RemovedComponents() {}

  /**
   * Returns {@code later} with all that it has lost of {@code earlier} retired, except for the
   * components that {@code latest} has taken back.
   */
  public static Schema retiredIn(Schema later, Schema earlier, Schema latest) {
    if (later.equals(earlier)) {
      return later;
    }
    ValueType amended = later.copyOfType();
    var takenBack = new HashMap<RecordType, RecordType>();
    Counterparts.visitRecords(latest.type(), amended, (last, is) -> takenBack.put(is, last));
    Counterparts.visitRecords(
        earlier.type(),
        amended,
        (was, is) ->
            Stream.concat(was.components().stream().map(Component::name), was.retired().stream())
                .filter(name -> is.component(name) == null)
                .filter(name -> takenBack.getOrDefault(is, is).component(name) == null)
                .forEach(is::retire));
    return Schema.of(amended);
  }

  /**
   * Has the classes from which {@code declared} was derived retire all that {@code amended} does. A
   * node calls this before it loads an object, since a codec that is in use does not change.
   */
  public static synchronized void retireInClasses(Schema declared, Schema amended) {
    Counterparts.visitRecords(
        amended.type(),
        declared.source(),
        (wanted, is) ->
            RETIRED.merge(is.javaClass().binaryName(), wanted.retired(), RecordType::union));
    Codec.forgetAll();
    AnswerSchema.forgetAll();
  }

  static List<String> of(Class<?> record) {
    return RETIRED.getOrDefault(record.getName(), List.of());
  }
}
