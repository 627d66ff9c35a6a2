package dev.holdfast.runtime.state;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object's tables, in order. No table's prefix begins another's. */
final class TableList {
  private static final int HINT_BITS = 7;

  /** Each change replaces the array whole, so a list that was taken earlier stays as it was. */
  private Table[] tables = {};

  /** By a hash of a table's prefix: where among the tables it was last found. */
  private final byte[] hints = new byte[1 << HINT_BITS];

  int size() {
    return tables.length;
  }

  List<Table> all() {
    return Arrays.asList(tables);
  }

  /** Returns the tables that have keys from {@code from} up to but not {@code to}. */
  List<Table> between(Key from, Key to) {
    int index = indexOf(from);
    int first = index < 0 ? ~index : index;
    int end = first;
    while (end < tables.length && tables[end].prefix.isBelow(to)) {
      end++;
    }
    return all().subList(first, end);
  }

  /** Returns the table that a key belongs in, if there is one. */
  @Nullable Table find(Key key) {
    int hint = Layout.tableHashOf(key) >>> (Integer.SIZE - HINT_BITS);
    int index = hints[hint];
    if (index >= tables.length || !key.startsWith(tables[index].prefix)) {
      index = indexOf(key);
      if (index < 0) {
        return null;
      }
      hints[hint] = (byte) (index & Byte.MAX_VALUE);
    }
    return tables[index];
  }

  void add(Table table) {
    int index = ~indexOf(table.prefix);
    Table[] more = Arrays.copyOf(tables, tables.length + 1);
    System.arraycopy(tables, index, more, index + 1, tables.length - index);
    more[index] = table;
    tables = more;
  }

  void remove(Table table) {
    tables = Arrays.stream(tables).filter(it -> it != table).toArray(Table[]::new);
  }

  /** Returns the index of a key's table, or else the complement of where that belongs. */
  private int indexOf(Key key) {
    int first = 0;
    int last = tables.length - 1;
    while (first <= last) {
      int middle = (first + last) >>> 1;
      int order = key.compareToPrefix(tables[middle].prefix);
      if (order == 0) {
        return middle;
      } else if (order > 0) {
        first = middle + 1;
      } else {
        last = middle - 1;
      }
    }
    return ~first;
  }
}
