package dev.holdfast.runtime.object.turn;

/** Something that one turn has {@linkplain Turn#enlist enlisted}. An undo drops it unheard. */
public interface Participant {
  /** Makes its last writes and outputs, after the handler's. The turn may yet be undone. */
  void prepare();

  /** E3: the turn's writes stand, so fields may now follow them. */
  void committed();
}
