package dev.holdfast.sandbox;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedList;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Has the JDK fill the heap with small objects, through no loop or lambda of its own. */
public final class Hoarder implements Consumer<String> {
  @Override
  @SuppressWarnings("JdkObsolete")
  public void accept(String kind) {
    var _ =
        switch (kind) {
          case "list" -> fill(LinkedList::new);
          case "tree" -> fill(TreeSet::new);
          case "queue" -> fill(ConcurrentLinkedQueue::new);
          default -> Collections.nCopies(100_000, 10_000).stream().map("x"::repeat).toList();
        };
  }

  private static Object fill(Supplier<Collection<Integer>> empty) {
    return IntStream.range(0, 1 << 30).boxed().collect(Collectors.toCollection(empty));
  }
}
