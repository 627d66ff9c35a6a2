package dev.holdfast.notebooks;

import dev.holdfast.notebooks.Archive.Kind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The records of the first jar. Each {@code writtenByV1} holds the token of the last request that
 * this version handled, so it needs nothing of the value before.
 */
final class Records {
  static final int VERSION = 1;

  private Records() {}

  record Note(
      String token, String title, String text, long amount, long revision, String writtenByV1) {
    static Note of(
        String token,
        String title,
        String text,
        long amount,
        long revision,
        Optional<Note> old,
        boolean fillsNew) {
      return new Note(token, title, text, amount, revision, token);
    }
  }

  record Cover(String token, boolean hidden, long notes, long changes, String writtenByV1) {
    static Cover of(
        String token,
        boolean hidden,
        long notes,
        long changes,
        Optional<Cover> old,
        boolean fillsNew) {
      return new Cover(token, hidden, notes, changes, token);
    }
  }

  record Page(int madeBy, Cover cover, List<Note> notes) {
    static Page of(int madeBy, Cover cover, List<Note> notes) {
      return new Page(madeBy, cover, notes);
    }
  }

  record Change(Cover cover, @Nullable Note note) {
    static Change of(Cover cover, @Nullable Note note) {
      return new Change(cover, note);
    }
  }

  record Entry(Kind kind, String token, long serial, long madeBy, List<Note> notes, int removed) {
    static Entry of(Kind kind, String token, long serial, List<Note> notes) {
      return new Entry(kind, token, serial, VERSION, notes, -1);
    }
  }

  record Receipt(long serial, long removed, Note note) {
    static Receipt of(long serial, Note note) {
      return new Receipt(serial, -1, note);
    }
  }

  record PrintJob(String notebook, Note note, long removed) {
    static PrintJob of(String notebook, Note note) {
      return new PrintJob(notebook, note, -1);
    }
  }
}
