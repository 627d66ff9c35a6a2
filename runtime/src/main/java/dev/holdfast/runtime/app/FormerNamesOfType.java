package dev.holdfast.runtime.app;

import java.util.List;
import java.util.function.Predicate;

/** Answers for one type of an application, whose own names all begin with {@code type/}. */
record FormerNamesOfType(AppDefinition application, Predicate<String> checkedState, String type)
    implements FormerNames {
  @Override
  public boolean isRetired(String name) {
    return application.retired().contains(type + "/" + name);
  }

  @Override
  public List<String> movedTo(String name) {
    // Each load asks this about each name, and most jars have moved nothing.
    if (application.moves().isEmpty()) {
      return List.of();
    }
    return application.moves().stream()
        .filter(move -> move.type().equals(type) && move.to().equals(name))
        .map(StateMove::from)
        .toList();
  }

  @Override
  public boolean isChecked(String name) {
    return checkedState.test(type + "/" + name);
  }
}
