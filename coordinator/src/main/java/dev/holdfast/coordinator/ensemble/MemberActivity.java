package dev.holdfast.coordinator.ensemble;

/** What a member is doing, as far as a recovering fellow cares. */
final class MemberActivity {
  enum State {
    /** It has no leader, is not one, and leaves its disk alone. */
    IDLE,
    /** Its disk may be changing. */
    BUSY,
    /** It leads a quorum. */
    LEADING
  }

  /** One unbroken stretch in a state: two are equal only if nothing came between them. */
  record Spell(long number, State state) {}

  private Spell spell = new Spell(0, State.BUSY);

  synchronized void enter(State state) {
    if (state != spell.state()) {
      spell = new Spell(spell.number() + 1, state);
    }
  }

  synchronized Spell now() {
    return spell;
  }
}
