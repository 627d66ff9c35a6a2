package dev.holdfast.runtime.queue;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.LoggedRows;
import org.jspecify.annotations.Nullable;

/**
 * The two rows that a {@link Schedule} would have for a young timer, or their deletions if it has
 * no value.
 */
record TimerRows(Key byName, Key byTime, Key name, long dueMillis, byte @Nullable [] value)
    implements LoggedRows {

  int sizeBytes() {
    return value == null
        ? Changes.sizeOfDelete(entryLength()) + Changes.sizeOfDelete(placeLength())
        : Changes.sizeOfPut(entryLength(), value.length) + Changes.sizeOfPut(placeLength(), 0);
  }

  @Override
  public void addTo(Changes section) {
    if (value == null) {
      writeEntryKey(section.beginDelete(entryLength()));
      writePlace(section.beginDelete(placeLength()));
    } else {
      writeEntryKey(section.beginPut(entryLength())).bytes(value);
      writePlace(section.beginPut(placeLength())).number(0);
    }
  }

  private Encoder writeEntryKey(Encoder out) {
    return name.writeTo(byName.writeTo(out));
  }

  private Encoder writePlace(Encoder out) {
    return name.writeTo(byTime.number(dueMillis).writeTo(out));
  }

  private int entryLength() {
    return byName.length() + name.length();
  }

  private int placeLength() {
    return byTime.length() + Key.sizeOf(dueMillis) + name.length();
  }
}
