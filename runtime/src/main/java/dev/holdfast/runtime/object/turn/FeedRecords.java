package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.guard.ApplicationException;

/**
 * Stores the changes that a batch's turns have published, in one row for all, so that a new owner
 * can push them. If it fails, a takeover costs each watcher a whole view, and nothing worse.
 */
enum FeedRecords implements Event {
  STORE;

  @Override
  public void run(Turn turn) {
    turn.recordFeeds();
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {}
}
