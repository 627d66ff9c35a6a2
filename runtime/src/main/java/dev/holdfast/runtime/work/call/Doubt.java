package dev.holdfast.runtime.work.call;

/**
 * Why a service may have answered a call without the caller's having handled that answer (A2).
 * Stored by position.
 */
enum Doubt {
  INHERITED("an earlier owner made it"),
  STALLED("the node stood still, or its clock jumped, during an attempt"),
  BROKEN("an attempt broke off"),
  UNHANDLED("an answer came and could not be handled"),
  UNFINISHED("an answer had begun, and not ended, when its timer could wait no longer");

  private final String words;

  Doubt(String words) {
    this.words = words;
  }

  String words() {
    return words;
  }
}
