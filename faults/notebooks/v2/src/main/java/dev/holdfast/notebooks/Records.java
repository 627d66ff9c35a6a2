package dev.holdfast.notebooks;

import dev.holdfast.api.Retired;
import dev.holdfast.notebooks.Archive.Kind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The records of the second jar. Each has its components in another order than the first jar's, and
 * most have gained one. Those of messages and calls have also lost one, so that such work waits at
 * every old node. Components of the same type trade places, so that a value which is read by
 * position is wrong, and not merely unreadable.
 */
final class Records {
  static final int VERSION = 2;

  private Records() {}

  record Note(
      String token,
      String text,
      String title,
      long revision,
      long amount,
      @Nullable String writtenByV2,
      @Nullable String writtenByV1) {
    static Note of(
        String token,
        String title,
        String text,
        long amount,
        long revision,
        Optional<Note> old,
        boolean fillsNew) {
      String byV1 = old.map(Note::writtenByV1).orElse(null);
      return new Note(token, text, title, revision, amount, fillsNew ? token : null, byV1);
    }
  }

  record Cover(
      @Nullable String writtenByV2,
      boolean hidden,
      long changes,
      long notes,
      @Nullable String writtenByV1,
      String token) {
    static Cover of(
        String token,
        boolean hidden,
        long notes,
        long changes,
        Optional<Cover> old,
        boolean fillsNew) {
      String byV1 = old.map(Cover::writtenByV1).orElse(null);
      return new Cover(fillsNew ? token : null, hidden, changes, notes, byV1, token);
    }
  }

  record Page(List<Note> notes, long total, Cover cover, int madeBy) {
    static Page of(int madeBy, Cover cover, List<Note> notes) {
      return new Page(notes, notes.stream().mapToLong(Note::amount).sum(), cover, madeBy);
    }
  }

  record Change(@Nullable Note note, Cover cover) {
    static Change of(Cover cover, @Nullable Note note) {
      return new Change(note, cover);
    }
  }

  @Retired("removed")
  record Entry(Kind kind, String token, long madeBy, long serial, List<Note> notes, int added) {
    static Entry of(Kind kind, String token, long serial, List<Note> notes) {
      return new Entry(kind, token, VERSION, serial, notes, -2);
    }
  }

  @Retired("removed")
  record Receipt(long added, long serial, Note note) {
    static Receipt of(long serial, Note note) {
      return new Receipt(-2, serial, note);
    }
  }

  @Retired("removed")
  record PrintJob(long added, Note note, String notebook) {
    static PrintJob of(String notebook, Note note) {
      return new PrintJob(-2, note, notebook);
    }
  }
}
