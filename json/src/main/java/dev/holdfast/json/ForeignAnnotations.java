package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import java.lang.annotation.Annotation;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Refuses a type that has annotations for another Jackson than the node's: one that the jar has
 * relocated, or the databind of version 2. Ignoring them would lose fields, and send hidden ones.
 * Only types that the node puts into JSON count, so a library may still use its own Jackson.
 */
class ForeignAnnotations extends JacksonAnnotationIntrospector {
  static final class Found extends IllegalStateException {
    Found(Annotated where, Class<?> annotation) {
      super(
          """
          %s has @%s, which the node's Jackson would ignore. Depend on \
          com.fasterxml.jackson.core:jackson-annotations, and if need be on \
          tools.jackson.core:jackson-databind, with the scope provided, and relocate neither\
          """
              .formatted(where, annotation.getName()));
    }
  }

  ForeignAnnotations() {}

  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated where, Class<A> wanted) {
    A found = super._findAnnotation(where, wanted);
    if (found == null) {
      where
          .annotations()
          .map(Annotation::annotationType)
          .filter(it -> standsFor(it, wanted))
          .findFirst()
          .ifPresent(it -> {
            throw new Found(where, it);
          });
    }
    return found;
  }

  /** A bundle of foreign annotations stands for any. */
  private static boolean standsFor(Class<?> annotation, Class<?> wanted) {
    return Stream.of(annotation.getAnnotations())
        .map(Annotation::annotationType)
        .anyMatch(mark ->
            switch (mark.getSimpleName()) {
              case "JacksonAnnotation" -> annotation.getSimpleName().equals(wanted.getSimpleName());
              case "JacksonAnnotationsInside" -> mark != JacksonAnnotationsInside.class;
              default -> false;
            });
  }
}
