package dev.holdfast.runtime.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Finds the element of a stored list that each element of its successor continues.
 *
 * <p>An element that looks unchanged continues its like, wherever it has moved. A changed element
 * continues the one at its index if the two share a <em>mark</em>: a value of a component, such as
 * an id, that no other stored element has. An element at a new index that shares no mark is new. In
 * any other case a guess could lose a component or give it to the wrong element, so the write is
 * refused.
 */
final class ListMatch {
  private static final int SHARED = -1;

  private final ValueType type;
  private final List<?> next;
  private final List<?> previous;
  private final String place;
  private final List<Object> visibleNext;
  private final List<Object> visiblePrevious;

  /** The indexes that have no partner yet. */
  private final SortedSet<Integer> looseNext = new TreeSet<>();

  private final SortedSet<Integer> loosePrevious = new TreeSet<>();

  /** The elements are trees, and {@code type} is the writer's type of them. */
  ListMatch(ValueType type, List<?> next, List<?> previous, String place) {
    this.type = type;
    this.next = next;
    this.previous = previous;
    this.place = place;
    visibleNext = visible(next, looseNext);
    visiblePrevious = visible(previous, loosePrevious);
  }

  /** Gives {@code pair} each element that continues a stored one, and that one. */
  void forEachPair(BiConsumer<Object, Object> pair) {
    pairEquals(
        i -> List.of(visibleNext.get(i), unknownIn(next.get(i))),
        i -> List.of(visiblePrevious.get(i), unknownIn(previous.get(i))),
        ListMatch::wasRead,
        pair);
    requireUnambiguous();
    pairEquals(visibleNext::get, visiblePrevious::get, _ -> true, pair);
    if (!looseNext.isEmpty() && loosePrevious.stream().anyMatch(this::hasSomethingToKeep)) {
      pairChanged(pair);
    }
  }

  private void pairEquals(
      IntFunction<Object> keyOfNext,
      IntFunction<Object> keyOfPrevious,
      Predicate<Object> eligible,
      BiConsumer<Object, Object> pair) {
    var waiting = new HashMap<Object, ArrayDeque<Integer>>();
    for (int was : loosePrevious) {
      waiting.computeIfAbsent(keyOfPrevious.apply(was), _ -> new ArrayDeque<>()).add(was);
    }
    for (int is : List.copyOf(looseNext)) {
      var alike = eligible.test(next.get(is)) ? waiting.get(keyOfNext.apply(is)) : null;
      if (alike != null && !alike.isEmpty()) {
        int was = alike.remove();
        looseNext.remove(is);
        loosePrevious.remove(was);
        pair.accept(next.get(is), previous.get(was));
      }
    }
  }

  /** Of several elements that look alike, nothing tells which ones the author has dropped. */
  private void requireUnambiguous() {
    var successors = new HashMap<Object, Integer>();
    looseNext.forEach(is -> successors.merge(visibleNext.get(is), 1, Integer::sum));
    var alike = new HashMap<Object, List<Integer>>();
    for (int was : loosePrevious) {
      alike.computeIfAbsent(visiblePrevious.get(was), _ -> new ArrayList<>()).add(was);
    }
    for (int is : looseNext) {
      List<Integer> stored = alike.remove(visibleNext.get(is));
      if (stored != null
          && stored.size() > successors.getOrDefault(visibleNext.get(is), 0)
          && stored.stream().anyMatch(this::hasSomethingToKeep)
          && stored.stream().map(was -> unknownIn(previous.get(was))).distinct().count() > 1) {
        throw refusal(is);
      }
    }
  }

  private void pairChanged(BiConsumer<Object, Object> pair) {
    var bearers = new HashMap<Object, Integer>();
    for (int was = 0; was < previous.size(); was++) {
      for (Object mark : partsOf(visiblePrevious.get(was))) {
        bearers.merge(mark, was, (_, _) -> SHARED);
      }
    }
    for (int is : looseNext) {
      if (wasRead(next.get(is))) {
        continue;
      }
      var marksShared = new HashMap<Integer, Integer>();
      partsOf(visibleNext.get(is)).stream()
          .map(mark -> bearers.getOrDefault(mark, SHARED))
          .filter(loosePrevious::contains)
          .forEach(was -> marksShared.merge(was, 1, Integer::sum));
      int inPlace = marksShared.getOrDefault(is, 0);
      marksShared.remove(is);
      if (inPlace > 0 && marksShared.values().stream().allMatch(rival -> rival < inPlace)) {
        pair.accept(next.get(is), previous.get(is));
      } else if (!marksShared.isEmpty() || loosePrevious.contains(is)) {
        throw refusal(is);
      }
    }
  }

  /** Returns the named parts of a record or a map, or the elements of a list. */
  private static List<?> partsOf(Object visible) {
    return switch (visible) {
      case Map<?, ?> components -> List.copyOf(components.entrySet());
      case List<?> elements -> elements.stream().distinct().toList();
      default -> List.of();
    };
  }

  private static boolean wasRead(Object element) {
    return element instanceof Fields fields && fields.kept != null;
  }

  /** The author has given up the components that are retired, so those never cause a refusal. */
  private boolean hasSomethingToKeep(int was) {
    var names = new ArrayList<String>();
    Trees.forEachRecord(
        type,
        previous.get(was),
        (known, fields) ->
            fields.unknownTo(known).values.keySet().stream()
                .filter(name -> !known.retired().contains(name))
                .forEach(names::add));
    return !names.isEmpty();
  }

  /** Returns all in an element that the writer cannot see, in a form that compares by content. */
  private List<Object> unknownIn(Object element) {
    var unknown = new ArrayList<>();
    Trees.forEachRecord(
        type,
        element,
        (known, fields) -> {
          Fields rest = fields.kept == null ? fields.unknownTo(known) : fields.kept;
          unknown.add(Trees.visible(rest.type, rest));
        });
    return unknown;
  }

  private List<Object> visible(List<?> elements, SortedSet<Integer> indexes) {
    var visible = new ArrayList<>(elements.size());
    for (Object element : elements) {
      indexes.add(visible.size());
      visible.add(Trees.visible(type, element));
    }
    return visible;
  }

  private SchemaConflictException refusal(int index) {
    return new SchemaConflictException(
        """
        the elements of %s have components that this jar does not know, and nothing shows which \
        of them element %d continues. Nothing was written, so that none is lost. If they were \
        removed on purpose, name them in @Retired\
        """
            .formatted(place, index));
  }
}
