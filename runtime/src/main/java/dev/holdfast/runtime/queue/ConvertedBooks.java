package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.migration.Conversion;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.Storage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets a migration add to an object's books. All that it adds counts as an earlier owner's. */
public final class ConvertedBooks {
  /** No owner has had it. */
  private static final long OWNERSHIP = 0;

  private ConvertedBooks() {}

  /** Runs {@code change}, which may only add rows, as part of a conversion. */
  public static void change(ObjectAddress object, Conversion into, Consumer<Books> change) {
    Books books = Books.read(new Converted(object, into), OWNERSHIP);
    change.accept(books);
    books.saveNow();
  }

  private record Converted(ObjectAddress object, Conversion into) implements Storage {
    @Override
    public byte @Nullable [] get(Key key) {
      return into.get(object, key);
    }

    @Override
    public Rows scan(Key from, Key to, int limit) {
      throw new UnsupportedOperationException("a conversion only adds rows");
    }

    @Override
    public void write(Key key, byte @Nullable [] value) {
      into.write(object, key, value);
    }

    @Override
    public void deleteAll(Key prefix) {
      throw new UnsupportedOperationException("a conversion only adds rows");
    }
  }
}
