package dev.holdfast.runtime.work.call;

/** A kind of call that an instance has declared, as its lane sees it. */
interface AnswerHandler {
  LaneName name();

  /** Reads a call and its answer, and returns what runs the handler. */
  Runnable prepare(CallLane lane, PendingCall call, byte[] answer) throws UnreadableAnswerException;
}
