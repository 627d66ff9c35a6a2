package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Visits the records and enums that are at the same place in two versions of a type. */
final class Counterparts {
  private final BiConsumer<RecordType, RecordType> records;
  private final BiConsumer<EnumType, EnumType> enums;

  /** A record may contain itself. */
  private final Set<List<RecordType>> visited = new HashSet<>();

  Counterparts(BiConsumer<RecordType, RecordType> records, BiConsumer<EnumType, EnumType> enums) {
    this.records = records;
    this.enums = enums;
  }

  static void visitRecords(
      ValueType earlier, ValueType later, BiConsumer<RecordType, RecordType> visitor) {
    new Counterparts(visitor, (_, _) -> {}).visit(earlier, later);
  }

  void visit(ValueType earlier, ValueType later) {
    if (earlier instanceof RecordType was && later instanceof RecordType is) {
      if (visited.add(List.of(was, is))) {
        records.accept(was, is);
        visitComponents(was, is);
      }
    } else if (earlier instanceof OptionalOf was && later instanceof OptionalOf is) {
      visit(was.element(), is.element());
    } else if (earlier instanceof ListOf was && later instanceof ListOf is) {
      visit(was.element(), is.element());
    } else if (earlier instanceof MapOf was && later instanceof MapOf is) {
      visit(was.key(), is.key());
      visit(was.value(), is.value());
    } else if (earlier instanceof EnumType was && later instanceof EnumType is) {
      enums.accept(was, is);
    }
  }

  private void visitComponents(RecordType was, RecordType is) {
    for (Component component : is.components()) {
      Component known = was.component(component.name());
      if (known != null) {
        visit(known.type(), component.type());
      }
    }
  }
}
