package dev.holdfast.faults.check.notebooks;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a notebook must hold after some number of changes. This is the check's model of the
 * application, and is worked out from the requests alone.
 *
 * @param position how many changes there have been, deletions included
 * @param life how many of them were deletions
 * @param notes by title
 * @param signatures the token that each jar last wrote into each value, which no other may lose
 */
record State(
    int position,
    int life,
    Cover cover,
    Map<String, Note> notes,
    Map<Signature, String> signatures) {
  /**
   * A component that only one jar fills.
   *
   * @param title the note that it is in, or nothing for the cover
   */
  record Signature(Optional<String> title, long jar) {
    String component() {
      return "writtenByV" + jar;
    }
  }

  static final State UNMADE = new State(0, 0, new Cover("", false, 0, 0), Map.of(), Map.of());

  private static final int NOTES_MAX = 6;

  boolean exists() {
    return !notes.isEmpty();
  }

  boolean offersView() {
    return exists() && !cover.hidden();
  }

  boolean hasRoomFor(String title) {
    return notes.size() < NOTES_MAX || notes.containsKey(title);
  }

  long revisionOf(String title) {
    Note note = notes.get(title);
    return note == null ? 0 : note.revision();
  }

  /** Returns the note that the last change wrote, if it wrote one. */
  Optional<Note> written() {
    return notes.values().stream().filter(note -> note.token().equals(cover.token())).findAny();
  }

  State write(Note note, OptionalLong signer) {
    var more = new HashMap<>(notes);
    more.put(note.title(), note);
    var signed = new HashMap<>(signatures);
    signer.ifPresent(
        jar -> signed.put(new Signature(Optional.of(note.title()), jar), note.token()));
    return new State(position, life, cover, more, signed)
        .cover(note.token(), cover.hidden(), signer);
  }

  State cover(String token, boolean hidden, OptionalLong signer) {
    var signed = new HashMap<>(signatures);
    signer.ifPresent(jar -> signed.put(new Signature(Optional.empty(), jar), token));
    var next = new Cover(token, hidden, notes.size(), cover.changes() + 1);
    return new State(position + 1, life, next, notes, Map.copyOf(signed));
  }

  State delete(String token) {
    return new State(position + 1, life + 1, new Cover(token, false, 0, 0), Map.of(), Map.of());
  }
}
