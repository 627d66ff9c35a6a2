package dev.holdfast.runtime.app;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.List;

/** A jar's word that one cell, map or feed of a type has taken the place of another. */
public record StateMove(String type, String from, String to) {
  /** Takes the arguments of {@link dev.holdfast.api.Definition#moved}. */
  static StateMove parse(String from, String to) {
    List<String> was = partsOf(from);
    List<String> is = partsOf(to);
    if (!was.getFirst().equals(is.getFirst()) || was.equals(is)) {
      throw new IllegalArgumentException(
          "%s can move only to another name of the same type, and not to %s".formatted(from, to));
    }
    return new StateMove(was.getFirst(), was.getLast(), is.getLast());
  }

  private static List<String> partsOf(String name) {
    List<String> parts = List.of(name.split("/", -1));
    if (parts.size() != 2 || !parts.stream().allMatch(ObjectAddress::isName)) {
      throw new IllegalArgumentException("what has moved is named as type/name, not as " + name);
    }
    return parts;
  }
}
