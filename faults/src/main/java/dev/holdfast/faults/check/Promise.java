package dev.holdfast.faults.check;

/** What a record can show to be broken. {@code faults/promises.md} gives the source of each. */
public enum Promise {
  SAVED("a write whose result was released is never lost"),
  NO_LOST_EFFECT("nobody sees the effect of a write that is later lost"),
  ONE_ORDER("each object has one order of writes, and every answer agrees with it"),
  FRESH("a request sees every write that anyone saw before it began"),
  MAJORITY("without a trusted majority, nothing is answered"),
  AT_MOST_ONCE("a request takes effect at most once, and a repeat gets the first answer"),
  PAYMENTS("every charge and refund arrives, under one key, and the provider's word decides"),
  TICKETS("an account gets each ticket once, and one show's tickets in order"),
  TIMERS("a hold expires no earlier than its time, and at most a second later unless in doubt"),
  WATCHERS("a watcher's map is the show's, never goes back, and reaches the newest version"),
  OUTCOMES("a client's Refused, NotRun and OutcomeUnknown mean what they say"),
  DELETED_MEANS_GONE("nothing of a deleted object is seen again, or reaches its successor"),
  LISTINGS("a listing has each lasting object once, and none that was never made"),
  MESSAGES("every message arrives"),
  QUESTIONS("each question is handled and answered exactly once, in order"),
  CALLS("every call arrives under a key of its own, and its answer is handled exactly once"),
  VALUES("a value reads back as it was written, across takeovers and an upgrade"),
  UNKNOWN_FIELDS("no saved component is lost or moved, whichever jar writes the value next"),
  VIEWS("a watcher's view is true and fresh, and is neither withdrawn nor the old code's"),
  SOCKETS("a socket's writes and what they send happen once and in order, as does its close"),
  WAITING_REPLIES(
      "every repeat gets one final reply, and no call that took effect is said to fail"),
  CREDENTIALS("each attempt has the token that its file holds, and no token is anywhere else"),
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
