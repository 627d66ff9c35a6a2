package dev.holdfast.suite;

import java.util.Collection;
import java.util.List;

/** Some tests of a class, written as {@code Class}, {@code Class#only} or {@code Class!not!nor}. */
record Selection(String type, List<String> methods, boolean inverted) {
  static String only(String type, String method) {
    return type + "#" + method;
  }

  static String allBut(String type, Collection<String> methods) {
    return methods.isEmpty() ? type : type + "!" + String.join("!", methods);
  }

  static Selection parse(String text) {
    List<String> parts = List.of(text.split("[#!]"));
    return new Selection(parts.getFirst(), parts.subList(1, parts.size()), !text.contains("#"));
  }

  /** A selection rules on its class and the classes nested in it, and on no other. */
  boolean excludes(String className, String method) {
    return (className + "$").startsWith(type + "$") && methods.contains(method) == inverted;
  }
}
