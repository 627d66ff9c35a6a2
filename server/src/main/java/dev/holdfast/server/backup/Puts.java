package dev.holdfast.server.backup;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.state.Key;
import java.util.function.BiConsumer;

/** Reads a chunk of a backup, which holds only puts. */
public final class Puts {
  private Puts() {}

  public static void forEach(byte[] chunk, BiConsumer<Key, byte[]> row) {
    Changes.read(
        chunk,
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            if (key.length == 0) {
              throw new MalformedException("an empty key");
            }
            row.accept(new Key(key), value);
          }

          @Override
          public void delete(byte[] key) {
            throw new MalformedException("a backup deletes nothing");
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            delete(from);
          }
        });
  }
}
