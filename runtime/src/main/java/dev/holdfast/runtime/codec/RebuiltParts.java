package dev.holdfast.runtime.codec;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link Sources} to the records that a constructor makes in place of the decoded ones that
 * it was given. To the author those too were read, and may be passed on without their parent.
 */
final class RebuiltParts {
  private RebuiltParts() {}

  /**
   * {@code record} has just been constructed of {@code arguments}, which came of {@code stored}.
   */
  static void note(RecordType type, Object record, @Nullable Object[] arguments, Fields stored) {
    if (keepsItsArguments(type, record, arguments)) {
      return;
    }
    Object tree = Trees.fromJava(type, record, 0);
    Map<Fields, RecordType> rebuilt = partsWithoutSource(type, tree);
    if (rebuilt.isEmpty()) {
      return;
    }
    // What a second construction holds too is shared between values, and belongs to none of them.
    Set<Object> shared = Collections.newSetFromMap(new IdentityHashMap<>());
    partsWithoutSource(type, Trees.fromJava(type, type.construct(arguments), 0))
        .forEach((part, _) -> shared.add(part.instance));
    boolean isCertain = Merge.pairParts(type, (Fields) tree, stored);
    rebuilt.forEach((part, partType) -> {
      if (!shared.contains(part.instance)) {
        Fields source = isCertain && part.source != null ? part.source : empty(partType, isCertain);
        partType.javaClass().sources().put(Objects.requireNonNull(part.instance), source);
      }
    });
    stored.hasUntrackedParts = !partsWithoutSource(type, Trees.fromJava(type, record, 0)).isEmpty();
  }

  private static boolean keepsItsArguments(
      RecordType type, Object record, @Nullable Object[] arguments) {
    Set<Object> given = Collections.newSetFromMap(new IdentityHashMap<>());
    Collections.addAll(given, arguments);
    for (int i = 0; i < arguments.length; i++) {
      if (!(type.components().get(i).type() instanceof Scalar)
          && !given.contains(type.javaClass().component(record, i))) {
        return false;
      }
    }
    return true;
  }

  private static Map<Fields, RecordType> partsWithoutSource(RecordType type, Object tree) {
    var parts = new LinkedHashMap<Fields, RecordType>();
    Trees.forEachRecord(
        type,
        tree,
        (partType, part) -> {
          if (part.source == null && !part.equals(tree)) {
            parts.put(part, partType);
          }
        });
    return parts;
  }

  private static Fields empty(RecordType type, boolean isCertain) {
    var source = new Fields(type, new Object[0]);
    source.isInDoubt = !isCertain;
    return source;
  }
}
