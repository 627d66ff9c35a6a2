package dev.holdfast.runtime.app;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Arrays;

/** A path of literal segments and {@code {parameters}}. */
public final class PathPattern {
  private final String text;
  private final Segment[] segments;

  private record Segment(String text, boolean parameter) {
    static Segment parse(String text) {
      return text.startsWith("{") && text.endsWith("}")
          ? new Segment(ObjectAddress.requireName(text.substring(1, text.length() - 1)), true)
          : new Segment(text.isEmpty() ? text : ObjectAddress.requireName(text), false);
    }
  }

  PathPattern(String text) {
    if (!text.startsWith("/")) {
      throw new IllegalArgumentException("the path " + text + " must start with a slash");
    }
    this.text = text;
    segments =
        Arrays.stream(text.substring(1).split("/", -1)).map(Segment::parse).toArray(Segment[]::new);
  }

  int segmentCount() {
    return segments.length;
  }

  boolean matches(Target target) {
    if (target.segmentCount() != segments.length) {
      return false;
    }
    for (int i = 0; i < segments.length; i++) {
      Segment segment = segments[i];
      if (segment.parameter ? target.segmentIs(i, "") : !target.segmentIs(i, segment.text)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether some path could be read by both patterns, with neither the more specific. */
  boolean sameShapeAs(PathPattern other) {
    return shape().equals(other.shape());
  }

  /** Returns text that sorts a literal before a parameter in the same place. */
  String shape() {
    return text.replaceAll("\\{[^}]*}", "{}");
  }

  boolean hasParameter() {
    return Arrays.stream(segments).anyMatch(Segment::parameter);
  }

  /** Returns the object that a matching target names with its first parameter. */
  ObjectAddress object(String type, Target target) {
    String id = target.segment(idIndex());
    if (!ObjectAddress.isName(id)) {
      throw new BadRequest("An id must be " + ObjectAddress.NAME_RULE);
    }
    return new ObjectAddress(type, id);
  }

  /** Returns whether a matching target has that id. Only an id with escapes is decoded. */
  boolean names(String id, Target target) {
    int index = idIndex();
    return target.segmentIs(index, id) || target.segment(index).equals(id);
  }

  private int idIndex() {
    int index = 0;
    while (!segments[index].parameter) {
      index++;
    }
    return index;
  }

  String parameter(String name, Target target) {
    for (int i = 0; i < segments.length; i++) {
      if (segments[i].parameter && segments[i].text.equals(name)) {
        return target.segment(i);
      }
    }
    throw new IllegalArgumentException("the path " + text + " has no parameter " + name);
  }

  @Override
  public String toString() {
    return text;
  }
}
