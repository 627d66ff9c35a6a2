package dev.holdfast.server.node;

import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import dev.holdfast.sandbox.Fixtures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** All of a jar that decides whether a running node can put another in its place. */
public record JarOutline(Fixtures fixtures, List<Declaration> declarations) {
  /**
   * Says what {@code next} changes that only a restart can, in a sentence that lacks its subject.
   */
  public Optional<String> whyRestartsFor(JarOutline next) {
    var changed = new ArrayList<>(fixtures.changedIn(next.fixtures));
    if (!only(Kind.FEED).equals(next.only(Kind.FEED))) {
      changed.add("the feeds' views or changes");
    }
    return changed.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "changes %s, which needs the nodes to be restarted in turn on it"
                .formatted(String.join(" and ", changed)));
  }

  /** Returns the types whose constructors throw in {@code next}, and not in this jar. */
  public List<String> constructorsBrokenBy(JarOutline next) {
    List<String> broken = only(Kind.UNFINISHED).stream().map(Declaration::name).toList();
    return next.only(Kind.UNFINISHED).stream()
        .map(Declaration::name)
        .filter(it -> !broken.contains(it))
        .toList();
  }

  private List<Declaration> only(Kind kind) {
    return declarations.stream().filter(it -> it.kind() == kind).toList();
  }
}
