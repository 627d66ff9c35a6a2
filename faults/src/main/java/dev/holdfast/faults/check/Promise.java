package dev.holdfast.faults.check;

/** What a record can show to be broken. {@code docs/promises.md} gives the source of each. */
public enum Promise {
  SAVED("a write whose result was released is never lost"),
  NO_LOST_EFFECT("nobody sees the effect of a write that is later lost"),
  ONE_ORDER("each show has one order of writes, and every answer agrees with it"),
  FRESH("a request sees every write that anyone saw before it began"),
  MAJORITY("without a trusted majority, nothing is answered"),
  AT_MOST_ONCE("a request takes effect at most once, and a repeat gets the first answer"),
  PAYMENTS("every charge and refund arrives, under one key, and the provider's word decides"),
  TICKETS("an account gets each ticket once, and one show's tickets in order"),
  TIMERS("a hold expires no earlier than its time, and at most a second later"),
  WATCHERS("a watcher's map is the show's, never goes back, and reaches the newest version"),
  CONTRACT("answers have the statuses and the shapes of the contract"),
  SERVICE("service returns after each fault, and processes stop only when they must");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }
}
